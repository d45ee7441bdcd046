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
	// It also numbers the plan, and may change until the recovery is Done.
	Successor uint32 `json:"successor"`
	Done      bool   `json:"done"`
	// BetterLogs are proxies whose logs the plan cannot use, since it may have the only copy of those of AwaitedProxies.
	// It is held until those return, or either are given up.
	BetterLogs []string `json:"better_logs,omitempty"`
	// AwaitsApproval says that the rest is a plan, which takes effect only after ApproveRecovery.
	AwaitsApproval bool `json:"awaits_approval,omitempty"`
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
	// BlankBuckets counts those of which no copy was left, or all before cluster version 3. Their names may be lost and in no list, however old.
	BlankBuckets int `json:"blank_buckets,omitempty"`
	// Incomplete is set if an earlier plan may have served, and its report is gone. The names that it
	// touched are in these lists, but one that it lost and that has been written since counts as revived.
	Incomplete bool `json:"incomplete,omitempty"`
	// Horizon is the time up to which operation IDs can no longer run on any of these. Nor can those of earlier epochs.
	Horizon time.Time `json:"receipt_horizon,omitzero"`
}

// LostShelf is a shelf that was given up and, once it has been recovered, the
// replica whose log stood in for it.
type LostShelf struct {
	ID       uint32 `json:"id"`
	Survivor string `json:"survivor"` // "" if there was none
	Term     uint64 `json:"term"`     // of the survivor's last log entry
	Index    uint64 `json:"index"`
	// InheritedFrom are the retired or lost shelves whose objects and names it had taken over, or may have.
	// If its survivor missed that, those are lost and in no list, however old they are.
	InheritedFrom []uint32 `json:"inherited_from,omitempty"`
}

// KeyList counts keys. It names at most 20,000 of them, and none after an hour;
// the logs of the successor's voters have them all.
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

// PlanRecovery is RecoverSince, but the recovery publishes nothing until its plan is approved.
// The shelf is given up at once, all the same.
func (c *Client) PlanRecovery(ctx context.Context, shelf uint32, assumeStopped bool, since uint64) (Change, error) {
	return c.change(ctx, recoverPath(shelf, assumeStopped, since)+"&review=true")
}

// ApproveRecovery lets a plan be published. Its number is the Successor of a Recovery that AwaitsApproval.
// It is refused if a newer plan has replaced that one.
func (c *Client) ApproveRecovery(ctx context.Context, plan uint32) (Change, error) {
	return c.change(ctx, fmt.Sprintf("/v1/recoveries/%d/approve", plan))
}

func recoverPath(shelf uint32, assumeStopped bool, since uint64) string {
	return fmt.Sprintf("/v1/shelves/%d/recover?accept_data_loss=true&assume_stopped=%t&since=%d", shelf, assumeStopped, since)
}
