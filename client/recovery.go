package client

import (
	"context"
	"fmt"
	"time"
)

// Recovery is the answer of GET /v1/shelves/{id}/recovery. Shelves that are lost at
// the same time are recovered together, and share one.
type Recovery struct {
	Shelves []LostShelf `json:"shelves"`
	// Successor is the new shelf that gets their objects; 0 until there is one.
	Successor uint32 `json:"successor"`
	Done      bool   `json:"done"`
	// AwaitedShelves and AwaitedProxies have kept the successor waiting for some seconds.
	AwaitedShelves []uint32 `json:"awaited_shelves"`
	AwaitedProxies []string `json:"awaited_proxies"`
	// Unfenced shelves may still be serving. The recovery waits until one of their voters
	// is started, or they are recovered again with assumeStopped.
	Unfenced []uint32 `json:"unfenced,omitempty"`

	// Revived objects have the best value that could be found, and Absent names were
	// absent in the best state that could be found. Either may have been written since.
	Revived KeyList `json:"revived"`
	Absent  KeyList `json:"absent"`
	// Lost names had a later state than any that was found, and are now absent.
	Lost KeyList `json:"lost"`
	// Buckets counts the name buckets that were rebuilt. A name that one of them
	// created unknown to every survivor is lost, and in no list.
	Buckets int `json:"rebuilt_buckets"`
	// Incomplete is set if a successor was lost before it had reported. The lists may then have names
	// that lost nothing, and lack names that are absent and of which no record is left.
	Incomplete bool `json:"incomplete,omitempty"`
	// Horizon is the time up to which operation IDs can no longer run on any of these.
	Horizon time.Time `json:"receipt_horizon,omitzero"`
}

// LostShelf is a shelf that was given up and, once it has been recovered, the
// replica whose log stood in for it.
type LostShelf struct {
	ID       uint32 `json:"id"`
	Survivor string `json:"survivor"` // "" if there was none
	Term     uint64 `json:"term"`     // of the survivor's last log entry
	Index    uint64 `json:"index"`
	// InheritedFrom are the retired or lost shelves whose objects and names it had taken over.
	// If its survivor missed that, those are lost and in no list, however old they are.
	InheritedFrom []uint32 `json:"inherited_from,omitempty"`
}

// KeyList counts keys. It names at most 20,000 of them, and none after an hour;
// the log of the successor's holder has them all.
type KeyList struct {
	Count int      `json:"count"`
	Keys  []string `json:"keys"`
}

// Recovery tells how the recovery of a shelf goes, or what it could not prove.
func (c *Client) Recovery(ctx context.Context, shelf uint32) (Recovery, error) {
	var recovery Recovery
	err := c.get(ctx, fmt.Sprintf("/v1/shelves/%d/recovery", shelf), &recovery)
	return recovery, err
}
