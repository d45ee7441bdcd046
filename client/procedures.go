package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// ModuleInfo describes a module of procedures.
type ModuleInfo struct {
	Name string `json:"module"`
	ModuleVersion
	// Removed is set if this version is the module's removal.
	Removed    bool     `json:"removed,omitempty"`
	Procedures []string `json:"procedures"`
	// Priorities has those that the module declares, by procedure.
	Priorities map[string]Priority `json:"priorities,omitempty"`
	// Earlier has the versions that it can be rolled back to, newest first.
	Earlier []ModuleVersion `json:"earlier"`
	// Source is left out of a listing.
	Source string `json:"source,omitempty"`
}

// ModuleVersion is one deploy, rollback or removal.
type ModuleVersion struct {
	Version uint64    `json:"version"`
	Bytes   int       `json:"bytes"`        // of its source
	By      string    `json:"by,omitempty"` // the name of an admin's token
	At      time.Time `json:"at,omitzero"`
}

// FailingProcedure counts a procedure's calls in the last half minute to a minute, since its
// module last changed, at the holders where it has had errors.
type FailingProcedure struct {
	Procedure string `json:"procedure"`
	Calls     uint64 `json:"calls"`
	Errors    uint64 `json:"errors"`
}

// BusyProcedure counts a procedure's runs in the same time, at the proxies where they have taken 30 ms or more.
type BusyProcedure struct {
	Procedure string `json:"procedure"`
	Runs      uint64 `json:"runs"`
	// Costly counts those so long that they share a quarter of their proxy's thread.
	Costly uint64 `json:"costly"`
	// Microseconds is the processor time of all.
	Microseconds int64 `json:"microseconds"`
}

func modulePath(module string) string { return "/v1/procedures/" + url.PathEscape(module) }

// Deploy installs a module of procedures from its Starlark source. Calls that
// start after it returns run the new code, on every proxy that was reachable.
func (c *Client) Deploy(ctx context.Context, module, source string) (Module, error) {
	var deployed Module
	err := c.do(ctx, &request{
		method: http.MethodPut, path: modulePath(module), serial: true,
		body: []byte(source), header: http.Header{"Content-Type": {"text/plain"}},
	}, &deployed)
	return deployed, err
}

// Modules lists the modules, if wished with those that have been removed.
func (c *Client) Modules(ctx context.Context, withRemoved bool) ([]ModuleInfo, error) {
	var answer struct{ Modules []ModuleInfo }
	err := c.get(ctx, fmt.Sprintf("/v1/procedures?removed=%t", withRemoved), &answer)
	return answer.Modules, err
}

// Module gets a version of a module with its source. Version 0 means the one that is deployed.
func (c *Client) Module(ctx context.Context, module string, version uint64) (ModuleInfo, error) {
	path := modulePath(module)
	if version != 0 {
		path += fmt.Sprintf("?version=%d", version)
	}
	var info ModuleInfo
	err := c.get(ctx, path, &info)
	return info, err
}

// RollBack deploys the source of an earlier version again, as a new version.
func (c *Client) RollBack(ctx context.Context, module string, version uint64) (Module, error) {
	return c.RollBackFrom(ctx, module, 0, version)
}

// RollBackFrom is RollBack, but is refused unless the module is at version from. From 0 means any.
func (c *Client) RollBackFrom(ctx context.Context, module string, from, to uint64) (Module, error) {
	var deployed Module
	path := fmt.Sprintf("%s/rollback?to=%d", modulePath(module), to)
	if from != 0 {
		path += fmt.Sprintf("&from=%d", from)
	}
	err := c.do(ctx, &request{method: http.MethodPost, path: path, serial: true}, &deployed)
	return deployed, err
}

// RemoveModule removes a module's procedures, and its rules for users. RollBack undoes that.
func (c *Client) RemoveModule(ctx context.Context, module string) (Module, error) {
	var removed Module
	err := c.do(ctx, &request{method: http.MethodDelete, path: modulePath(module), serial: true}, &removed)
	return removed, err
}
