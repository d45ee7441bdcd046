package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// These are the steps of `fletch backup` and `fletch restore`, which docs/backup.md describes.
// Over a narrow link, take them WithPatience.

// Cut is a backup under way.
type Cut struct {
	// Number changes if the cut had expired, and has been announced anew.
	Number uint64 `json:"number"`
	// At is when it is taken, and InMs how long it is until then.
	At   time.Time `json:"at"`
	InMs int64     `json:"in_ms"`
	// ClusterVersion is the highest that anything in the cut may be of.
	ClusterVersion int `json:"cluster_version"`
	// Spoiled says why it cannot be completed, if it cannot.
	Spoiled string     `json:"spoiled,omitempty"`
	Shelves []CutShelf `json:"shelves"`
	Setup   Setup      `json:"setup"`
}

// CutShelf is a shelf whose part a cut needs.
type CutShelf struct {
	ID uint32 `json:"id"`
	// URLs are those of its replicas, beginning with the one that its commits need least.
	URLs []string `json:"urls"`
}

// Setup is what operators have put into a cluster, apart from its members.
type Setup struct {
	Modules   []ModuleSource   `json:"modules,omitempty"`
	Tokens    []StoredToken    `json:"tokens,omitempty"`
	Issuers   []Issuer         `json:"issuers,omitempty"`
	Origins   []string         `json:"origins,omitempty"`
	Endpoints []StoredEndpoint `json:"endpoints,omitempty"`
}

// ModuleSource is a module with its code.
type ModuleSource struct {
	Module
	Source string `json:"source"`
}

// StoredToken is a token as a cluster keeps it.
type StoredToken struct {
	Token
	SHA256 []byte `json:"sha256"` // of its secret
}

// StoredEndpoint is an endpoint as a cluster keeps it.
type StoredEndpoint struct {
	Endpoint
	// Former are the secrets that have been replaced, oldest first.
	Former []FormerSecret `json:"former_secrets,omitempty"`
}

// FormerSecret signs an endpoint's messages too, until some time.
type FormerSecret struct {
	Secret string    `json:"secret"`
	Until  time.Time `json:"until"`
}

// Dates is a set of times in operation IDs, in milliseconds since 1970.
type Dates struct {
	Through int64 `json:"through"`
	// Later has further spans, each with its first and last time.
	Later [][2]int64 `json:"later,omitempty"`
	// Epoch is set if a recovery has lost receipts. The IDs of all earlier epochs then count too, whatever their dates.
	Epoch uint64 `json:"epoch,omitempty,string" since:"2"`
}

// RestoreSpec is what a cluster must know of a backup before it gets the objects.
type RestoreSpec struct {
	// ClusterVersion is that of the cluster that was backed up. One at a lower version refuses the restore.
	ClusterVersion int `json:"cluster_version,omitempty"`
	// HighestVersion is the highest that any key has had.
	HighestVersion uint64 `json:"highest_version"`
	// UsedIDs has the dates of the operations whose effects the backup has.
	UsedIDs Dates `json:"used_ids"`
	// Regions are those that keys may name.
	Regions []string `json:"regions,omitempty"`
	Setup   Setup    `json:"setup"`
}

// Restore is how far a restore has got.
type Restore struct {
	ID string `json:"id"`
	// Stage is closing, loading or restored. The cluster serves nothing in the first two.
	Stage string `json:"stage"`
	// Version is the one that every restored object starts with.
	Version uint64 `json:"version"`
	// AbsentRegions are named by keys, and have no proxy.
	AbsentRegions []string `json:"absent_regions,omitempty"`
	// Kept names the records of the backup's setup that give way to the cluster's own, like "token admin".
	Kept []string `json:"kept,omitempty"`
}

// At returns a client of other proxies, which shares this one's token and connections.
func (c *Client) At(urls ...string) (*Client, error) {
	bases, err := baseURLs(urls)
	if err != nil {
		return nil, err
	}
	other := *c
	other.proxies = newRoster(bases)
	return &other, nil
}

// KeepCut announces the cut with some ID, or keeps it for another minute. The answer has the
// endpoints' secrets only if they are asked for.
func (c *Client) KeepCut(ctx context.Context, id string, secrets bool) (Cut, error) {
	var cut Cut
	path := fmt.Sprintf("/v1/cuts/%s?secrets=%t", url.PathEscape(id), secrets)
	err := c.haul(ctx, &request{method: http.MethodPut, path: path, commandID: NewID()}, &cut) // or a late attempt would begin it again
	return cut, err
}

// EndCut frees what the proxies keep for a cut.
func (c *Client) EndCut(ctx context.Context, id string) error {
	return c.do(ctx, &request{method: http.MethodDelete, path: "/v1/cuts/" + url.PathEscape(id)}, &Change{})
}

// PartSummary describes a shelf's part of a cut, in an encoding that may change with each
// release. The client must be one of the shelf's replicas.
func (c *Client) PartSummary(ctx context.Context, cut uint64, shelf uint32) (encoded []byte, err error) {
	err = c.haul(ctx, &request{method: http.MethodGet, path: fmt.Sprintf("/v1/parts?cut=%d&shelf=%d", cut, shelf)}, (*verbatim)(&encoded))
	return encoded, err
}

// PartPage is PartSummary for the part's entries from some position on.
func (c *Client) PartPage(ctx context.Context, cut uint64, shelf uint32, from int) (encoded []byte, err error) {
	err = c.haul(ctx, &request{method: http.MethodGet, path: fmt.Sprintf("/v1/parts?cut=%d&shelf=%d&from=%d", cut, shelf, from)}, (*verbatim)(&encoded))
	return encoded, err
}

// BeginRestore closes a new, empty cluster for the restore of some data, which the ID names. If
// that has begun already, it tells how far it has got.
func (c *Client) BeginRestore(ctx context.Context, id string, spec RestoreSpec) (Restore, error) {
	return c.restore(ctx, http.MethodPut, "/v1/restores/"+url.PathEscape(id), spec)
}

// RestoreObjects loads up to 8 MiB of JSON lines, once the restore's stage is loading. Lines may be sent again.
func (c *Client) RestoreObjects(ctx context.Context, id string, lines []byte) error {
	return c.haul(ctx, &request{
		method: http.MethodPost, path: "/v1/restores/" + url.PathEscape(id) + "/objects", serial: true,
		body: lines, header: http.Header{"Content-Type": {"application/jsonl"}},
	}, &struct{}{})
}

// FinishRestore adds the setup, and opens the cluster with whatever objects it has been sent.
func (c *Client) FinishRestore(ctx context.Context, id string, setup Setup) (Restore, error) {
	return c.restore(ctx, http.MethodPost, "/v1/restores/"+url.PathEscape(id)+"/finish", setup)
}

func (c *Client) restore(ctx context.Context, method, path string, in any) (restore Restore, err error) {
	body, err := json.Marshal(in)
	if err != nil {
		return restore, failure(Refused, err)
	}
	err = c.haul(ctx, &request{method: method, path: path, body: body, serial: true}, &restore)
	return restore, err
}
