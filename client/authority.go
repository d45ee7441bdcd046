package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// Authorities are the cluster's certificate authority and, during a rotation, the next.
type Authorities struct {
	Current Authority  `json:"current"`
	Next    *Authority `json:"next,omitempty"`
	// KeeperNames are the keepers that an admin has named. With none, the cluster chooses.
	KeeperNames []string `json:"keeper_names,omitempty"`
}

// Authority is the public half of a certificate authority.
type Authority struct {
	ID uint64 `json:"id"`
	// Certificate is in PEM, and Fingerprint is its SHA-256. Both are empty until a keeper has made the key.
	Certificate string `json:"certificate"`
	Fingerprint string `json:"fingerprint"`
	// Began is when a rotation asked for it, if one did.
	Began time.Time `json:"began,omitzero"`
	// Keepers are all proxies on whose disks the key may be.
	Keepers []Keeper `json:"keepers"`
	// KeyLost is set if no member of the cluster has the key.
	KeyLost bool `json:"key_lost"`
}

// Keeper is a proxy that may have an authority's key.
type Keeper struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Key is "fetching", "keeping" or "dismissed". A dismissed keeper has yet to erase the key.
	Key string `json:"key"`
	// State is the proxy's: "up", "down", "absent", "leaving" or "removed".
	State string `json:"state"`
}

// TrustFile is what clients should trust, as PEM.
func (a Authorities) TrustFile() string {
	if a.Next == nil {
		return a.Current.Certificate
	}
	return a.Current.Certificate + a.Next.Certificate
}

// Authorities describes the certificate authorities.
func (c *Client) Authorities(ctx context.Context) (Authorities, error) {
	return c.authorities(ctx, http.MethodGet, "", nil)
}

// BeginRotation asks for a next authority, unless there is one. Its certificate appears
// in Authorities a moment later. Nothing changes for clients yet.
func (c *Client) BeginRotation(ctx context.Context) (Authorities, error) {
	return c.authorities(ctx, http.MethodPost, "/rotation", nil)
}

// FinishRotation makes the next authority the only one. Clients must trust it by now.
func (c *Client) FinishRotation(ctx context.Context, next uint64) (Authorities, error) {
	return c.authorities(ctx, http.MethodPost, fmt.Sprintf("/rotation/%d/finish", next), nil)
}

// CancelRotation drops the next authority.
func (c *Client) CancelRotation(ctx context.Context, next uint64) (Authorities, error) {
	return c.authorities(ctx, http.MethodDelete, fmt.Sprintf("/rotation/%d", next), nil)
}

// NameKeepers says which proxies may have the authorities' keys. With none, the cluster chooses.
func (c *Client) NameKeepers(ctx context.Context, proxies ...string) (Authorities, error) {
	body, err := json.Marshal(map[string][]string{"proxies": append([]string{}, proxies...)})
	if err != nil {
		return Authorities{}, failure(Refused, err)
	}
	return c.authorities(ctx, http.MethodPut, "/keepers", body)
}

func (c *Client) authorities(ctx context.Context, method, path string, body []byte) (Authorities, error) {
	var answer Authorities
	err := c.do(ctx, &request{method: method, path: "/v1/authority" + path, body: body, serial: method != http.MethodGet}, &answer)
	return answer, err
}
