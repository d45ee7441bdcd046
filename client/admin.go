package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Status describes the cluster.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var status Status
	err := c.do(ctx, &request{method: http.MethodGet, path: "/v1/status", serial: true}, &status)
	return status, err
}

// RestartStrands is Status, with all that a restart of the proxy would stop in Status.RestartStrands,
// and without Outages. The proxy asks its fellow voters first, which may take some seconds.
func (c *Client) RestartStrands(ctx context.Context) (Status, error) {
	var status Status
	err := c.do(ctx, &request{method: http.MethodGet, path: "/v1/status?restart=true", serial: true}, &status)
	return status, err
}

// Traffic returns the cluster's operations over the last five minutes, oldest first. It goes back
// no further than the last change of the atlas's leader, and is empty if that is out of reach.
func (c *Client) Traffic(ctx context.Context) ([]TrafficSample, error) {
	var status Status
	err := c.do(ctx, &request{method: http.MethodGet, path: "/v1/status?traffic=true", serial: true}, &status)
	return status.Traffic, err
}

// Leave asks a proxy to hand everything over and exit. Its shelf waits for the next proxy
// that joins its region.
func (c *Client) Leave(ctx context.Context, proxy string) (Change, error) {
	return c.changeAsOfNow(ctx, "/v1/proxies/"+url.PathEscape(proxy)+"/leave")
}

// Retire is Leave for a proxy that will not be replaced. Its objects move to another shelf at once.
func (c *Client) Retire(ctx context.Context, proxy string) (Change, error) {
	return c.changeAsOfNow(ctx, "/v1/proxies/"+url.PathEscape(proxy)+"/leave?retire=true")
}

// Drain asks every proxy of a region to leave.
func (c *Client) Drain(ctx context.Context, region string) (Change, error) {
	return c.changeAsOfNow(ctx, "/v1/regions/"+url.PathEscape(region)+"/drain")
}

// Remove says that a dead proxy will never return, and shuts it out for good.
func (c *Client) Remove(ctx context.Context, proxy string) (Change, error) {
	return c.changeAsOfNow(ctx, "/v1/proxies/"+url.PathEscape(proxy)+"/remove")
}

// ForceRemove is Remove for a proxy that may be up, such as one that has been broken into,
// or whose disk a stranded shelf may need. The latter may lose writes.
func (c *Client) ForceRemove(ctx context.Context, proxy string) (Change, error) {
	return c.changeAsOfNow(ctx, "/v1/proxies/"+url.PathEscape(proxy)+"/remove?force=true")
}

// RaiseVersion ends an upgrade: from now on, no proxy can run a release that lacks this cluster
// version. It is refused unless every proxy is up and supports it. Status shows when it is in use.
func (c *Client) RaiseVersion(ctx context.Context, version int) (Change, error) {
	return c.change(ctx, "/v1/cluster-versions/"+strconv.Itoa(version)+"/raise")
}

// Recover revives a shelf whose majority is gone for good from its best survivor.
// Acknowledged writes may be lost: by calling it, the operator
// accepts this. With assumeStopped they also assert that the missing voters have
// stopped, which is needed only if no voter is left by which to fence them.
func (c *Client) Recover(ctx context.Context, shelf uint32, assumeStopped bool) (Change, error) {
	since, err := c.AtlasVersion(ctx)
	if err != nil {
		return Change{}, err
	}
	return c.RecoverSince(ctx, shelf, assumeStopped, since)
}

// RecoverSince is Recover for a decision that was made earlier, when AtlasVersion returned since.
// It is refused if the shelf may have served after that.
func (c *Client) RecoverSince(ctx context.Context, shelf uint32, assumeStopped bool, since uint64) (Change, error) {
	return c.change(ctx, recoverPath(shelf, assumeStopped, since))
}

// AtlasVersion is the newest version of the atlas, as its leader confirms it.
func (c *Client) AtlasVersion(ctx context.Context) (uint64, error) {
	status, err := c.localStatus(ctx, currentProxy)
	return status.AtlasVersion, err
}

// RecoverAtlas gives an atlas that cannot elect a leader new voters. Stopped must
// name all the proxies that cannot answer, which are removed.
func (c *Client) RecoverAtlas(ctx context.Context, stopped []string) (Change, error) {
	var change Change
	status, err := c.localStatus(ctx, anyProxy)
	if err != nil {
		return change, err
	}
	path := fmt.Sprintf("/v1/atlas/recover?assume_stopped=%s&since=%d&outage=%s",
		url.QueryEscape(strings.Join(stopped, ",")), status.AtlasVersion, url.QueryEscape(status.Outage))
	err = c.do(ctx, &request{method: http.MethodPost, path: path, serial: true, once: true}, &change)
	return change, err
}

// ConfirmDisk tells a proxy that it runs on its own disk, as it last left it. The
// client must have that proxy's URL alone.
func (c *Client) ConfirmDisk(ctx context.Context, proxy string) (Change, error) {
	// It names the run and has one attempt, since it might find the proxy restarted on another disk.
	var change Change
	status, err := c.localStatus(ctx, anyProxy)
	if err != nil {
		return change, err
	}
	path := "/v1/proxies/" + url.PathEscape(proxy) + "/confirm-disk?run=" + url.QueryEscape(status.Run)
	err = c.do(ctx, &request{method: http.MethodPost, path: path, serial: true, once: true}, &change)
	return change, err
}

// CreateToken makes a token, and tells its secret this once. After an Unknown
// outcome, revoke the name and create it again.
func (c *Client) CreateToken(ctx context.Context, spec TokenSpec) (Token, error) {
	return c.mint(ctx, "/v1/tokens", spec)
}

// CreateJoinToken makes a token with which proxies can join until it expires.
func (c *Client) CreateJoinToken(ctx context.Context, ttl time.Duration) (Token, error) {
	return c.mint(ctx, "/v1/join-tokens", map[string]string{"ttl": ttl.String()})
}

// Tokens lists the tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	var answer struct{ Tokens []Token }
	err := c.get(ctx, "/v1/tokens", &answer)
	return answer.Tokens, err
}

// RevokeToken returns once nothing is served with the token any more. While a shelf is stranded, it takes
// effect wherever it can, and the outcome is Unknown: see Error.UnreachedShelves.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.do(ctx, &request{method: http.MethodDelete, path: "/v1/tokens/" + url.PathEscape(name), serial: true}, &Change{})
}

// Which proxies may answer localStatus. A command that only a proxy with a current atlas takes must not be dated by an old one.
const (
	anyProxy     = ""
	currentProxy = "&current=true"
)

// localStatus is what a proxy can tell at once, without asking any other.
func (c *Client) localStatus(ctx context.Context, from string) (Status, error) {
	var status Status
	err := c.do(ctx, &request{method: http.MethodGet, path: "/v1/status?local=true" + from, serial: true}, &status)
	return status, err
}

// changeAsOfNow adds the atlas's version to a command's path. However late the
// request arrives, it then spares a later proxy of the same name.
func (c *Client) changeAsOfNow(ctx context.Context, path string) (Change, error) {
	since, err := c.AtlasVersion(ctx)
	if err != nil {
		return Change{}, err
	}
	separator := "?"
	if strings.Contains(path, "?") {
		separator = "&"
	}
	return c.change(ctx, fmt.Sprintf("%s%ssince=%d", path, separator, since))
}

func (c *Client) change(ctx context.Context, path string) (Change, error) {
	var change Change
	err := c.do(ctx, &request{method: http.MethodPost, path: path, serial: true}, &change)
	return change, err
}

func (c *Client) mint(ctx context.Context, path string, spec any) (Token, error) {
	body, err := encode(spec)
	if err != nil {
		return Token{}, failure(Refused, err)
	}
	var token Token
	err = c.do(ctx, &request{method: http.MethodPost, path: path, body: body, commandID: NewID(), serial: true, once: true}, &token)
	return token, err
}
