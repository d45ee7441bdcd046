package client

import (
	"context"
	"net/http"
	"net/url"
)

// Erasure has all proxies get rid of the values that a key had up to some version.
type Erasure struct {
	ID             uint64 `json:"id,omitempty"`
	Key            string `json:"key"`
	ThroughVersion uint64 `json:"through_version"`
}

// Erasures is how far those have come that some proxy has yet to do.
type Erasures struct {
	// An erasure whose ID is at most AtlasVersion has ended, unless it or a later one of its key is under way.
	AtlasVersion uint64          `json:"atlas_version"`
	UnderWay     []Erasure       `json:"under_way"`
	Proxies      []ProxyErasures `json:"proxies"`
	// LastVersion comes only from ErasuresFor. No value that its key has had is beyond it, and all later ones are.
	LastVersion uint64 `json:"last_version,omitempty"`
}

// ProxyErasures says that a proxy has done the erasures whose IDs are at most Done.
type ProxyErasures struct {
	Name   string `json:"name"`
	Done   uint64 `json:"done"`
	Absent bool   `json:"absent"`
}

// BeginErasure is for a key that has been deleted. In feeds it erases the values up to a version, which should
// be that of the delete, as a feed or ErasuresFor tells it. `fletch erase` does all of that.
func (c *Client) BeginErasure(ctx context.Context, key string, throughVersion uint64) (e Erasure, err error) {
	body, err := encode(Erasure{Key: key, ThroughVersion: throughVersion})
	if err != nil {
		return Erasure{}, failure(Refused, err)
	}
	err = c.do(ctx, &request{method: http.MethodPost, path: "/v1/erasures", body: body, serial: true}, &e)
	return e, err
}

// Erasures asks every proxy how far it has come.
func (c *Client) Erasures(ctx context.Context) (all Erasures, err error) {
	err = c.do(ctx, &request{method: http.MethodGet, path: "/v1/erasures", serial: true}, &all)
	return all, err
}

// ErasuresFor is Erasures, with the last version of a key, which may be absent.
func (c *Client) ErasuresFor(ctx context.Context, key string) (all Erasures, err error) {
	err = c.do(ctx, &request{method: http.MethodGet, path: "/v1/erasures?key=" + url.QueryEscape(key), serial: true}, &all)
	return all, err
}

// Run is one start of a proxy's process. Only a later one is sure to have no erased value in its memory.
type Run struct {
	Proxy string `json:"proxy"`
	// ID is empty if the proxy is Silent, or of a release that cannot restart itself.
	ID     string `json:"run,omitempty"`
	Silent bool   `json:"silent,omitzero"`
	// Obstacle is why it has not restarted when it was last asked to.
	Obstacle string `json:"obstacle,omitempty"`
}

// Runs asks every proxy for its run.
func (c *Client) Runs(ctx context.Context) ([]Run, error) {
	var answer struct{ Runs []Run }
	err := c.do(ctx, &request{method: http.MethodGet, path: "/v1/restarts", serial: true}, &answer)
	return answer.Runs, err
}

// Restart has a proxy try once to end a run, by stepping aside and executing itself anew. It does so only while that is safe. Runs tells what has come of it.
func (c *Client) Restart(ctx context.Context, run Run) error {
	body, err := encode(Run{Proxy: run.Proxy, ID: run.ID})
	if err != nil {
		return failure(Refused, err)
	}
	return c.do(ctx, &request{method: http.MethodPost, path: "/v1/restarts", body: body, serial: true}, &run)
}
