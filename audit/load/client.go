// Package load plays the audit's traffic against a cluster's public API, and records all of it.
package load

import (
	"bytes"
	"context"
	"crypto/tls"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"fletchaudit/record"
)

//go:embed audit.star
var procedures string

const (
	usualTimeout  = 3 * time.Second
	clientTimeout = 4 * time.Second
	pageSize      = 100
)

// A Proxy is a place to send requests to.
type Proxy struct{ Name, Region, URL string }

// A Client makes single attempts. It never retries by itself.
type Client struct {
	token string
	http  *http.Client
	began time.Time
	epoch atomic.Pointer[string] // of the last answer
}

// WithEpoch makes an operation ID of a UUID, as docs/recovery.md says.
func (c *Client) WithEpoch(uuid string) string {
	if epoch := c.epoch.Load(); epoch != nil && *epoch != "0" {
		return uuid + "." + *epoch
	}
	return uuid
}

// NewClient starts the run's clock.
func NewClient(token string, trust *tls.Config) *Client {
	// A dial outlives its request. Without limits of their own, those to a destroyed machine use up the open files.
	dialer := &net.Dialer{Timeout: clientTimeout}
	transport := &http.Transport{DialContext: dialer.DialContext, TLSHandshakeTimeout: clientTimeout, TLSClientConfig: trust, MaxIdleConnsPerHost: 256}
	return &Client{token: token, http: &http.Client{Transport: transport, Timeout: clientTimeout}, began: time.Now()}
}

// Now reads the run's clock.
func (c *Client) Now() time.Duration { return time.Since(c.began) }

// At returns what the run's clock read at a time of day.
func (c *Client) At(t time.Time) time.Duration { return t.Sub(c.began) }

// Send makes one exchange. Headers come as name, value, name, value.
func (c *Client) Send(p Proxy, method, path string, body []byte, headers ...string) record.Attempt {
	a, _ := c.exchange(p, usualTimeout, method, path, body, headers...)
	return a
}

func (c *Client) exchange(p Proxy, timeout time.Duration, method, path string, body []byte, headers ...string) (record.Attempt, http.Header) {
	var wrote atomic.Int64
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { wrote.Store(int64(c.Now())) },
	})
	a := record.Attempt{Proxy: p.Name, Sent: c.Now(), Timeout: timeout, Outcome: record.Unknown}
	headers = append([]string{"Authorization", "Bearer " + c.token, "Fletch-Timeout", timeout.String()}, headers...)
	response, text, err := c.do(ctx, method, p.URL+path, body, headers)
	if at := time.Duration(wrote.Load()); at != 0 {
		a.Waited = c.Now() - at
	}
	a.Done = c.Now()
	if dial := new(net.OpError); errors.As(err, &dial) && dial.Op == "dial" {
		a.Outcome = record.Refused
	}
	if err != nil {
		return a, nil
	}
	if epoch := response.Header.Get("Fletch-Epoch"); epoch != "" {
		c.epoch.Store(&epoch)
	}
	takeAnswer(&a, response, text)
	return a, response.Header
}

func (c *Client) do(ctx context.Context, method, address string, body []byte, headers []string) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header[headers[i]] = []string{headers[i+1]}
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response, text, err
}

func takeAnswer(a *record.Attempt, response *http.Response, text []byte) {
	_, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32)
	a.Status, a.RetryAfter, a.Body = response.StatusCode, err == nil, text
	if !json.Valid(text) {
		a.Body, _ = json.Marshal(string(text))
	}
	var problem struct{ Code, Outcome string }
	if a.Status != http.StatusOK {
		_ = json.Unmarshal(text, &problem) // The checker reports an answer without an outcome.
	}
	a.Outcome = record.Outcome(problem.Outcome)
	if a.Status == http.StatusOK || a.Status == http.StatusNotFound && problem.Code == "absent" {
		a.Outcome = record.OK
	}
}

// idHeader is in lower case, in which net/http does not know it. It would take a request with
// that header to be safe to repeat silently, and a refusal of the repeat would hide the first try.
const idHeader = "idempotency-key"

func (c *Client) attempt(p Proxy, op *record.Op, timeout time.Duration) record.Attempt {
	send := func(method, path string, body []byte, headers ...string) record.Attempt {
		if op.ID != "" {
			headers = append(headers, idHeader, op.ID)
		}
		a, _ := c.exchange(p, timeout, method, path, body, headers...)
		return a
	}
	body, _ := json.Marshal(op.Request)
	object := "/v1/objects/" + op.Name
	switch op.Kind {
	case record.Get:
		return send(http.MethodGet, object, nil)
	case record.Put:
		return send(http.MethodPut, object, op.Request.Put[op.Name], condition(op)...)
	case record.Delete:
		return send(http.MethodDelete, object, nil, condition(op)...)
	case record.Txn:
		return send(http.MethodPost, "/v1/txn", body)
	case record.Call:
		return send(http.MethodPost, "/v1/call/"+op.Name, body)
	case record.Deploy:
		return send(http.MethodPut, "/v1/procedures/"+op.Name, source(op.Code))
	default:
		return c.list(p, op.Name)
	}
}

func source(code int) []byte { return fmt.Appendf(nil, "CODE = %d\n%s", code, procedures) }

func condition(op *record.Op) []string {
	switch version, conditional := op.Request.If[op.Name]; {
	case !conditional:
		return nil
	case version == 0:
		return []string{"If-None-Match", "*"}
	default:
		return []string{"If-Match", fmt.Sprintf(`"%d"`, version)}
	}
}

// list joins the pages of a listing into one attempt.
func (c *Client) list(p Proxy, prefix string) record.Attempt {
	sent, keys, after := c.Now(), []string{}, ""
	for {
		query := url.Values{"prefix": {prefix}, "after": {after}, "limit": {fmt.Sprint(pageSize)}}
		a := c.Send(p, http.MethodGet, "/v1/objects?"+query.Encode(), nil)
		var page struct {
			Keys []string
			Next string
		}
		if a.Outcome != record.OK || json.Unmarshal(a.Body, &page) != nil {
			return a
		}
		keys, after = append(keys, page.Keys...), page.Next
		if after == "" {
			a.Sent = sent
			a.Body, _ = json.Marshal(map[string]any{"keys": keys})
			return a
		}
	}
}

// Status is the part of GET /v1/status that the audit uses.
type Status struct {
	Proxy       string
	Settled     bool
	AtlasLeader string `json:"atlas_leader"`
	Proxies     []struct{ Name, Region, State string }
	Modules     []struct{ Module string }
	Shelves     []struct {
		ID       int
		Holder   string
		Voters   []string
		Stranded bool
	}
}

// Status asks one proxy how it sees the cluster.
func (c *Client) Status(p Proxy) (s Status, err error) {
	a := c.Send(p, http.MethodGet, "/v1/status", nil)
	if a.Outcome != record.OK {
		return s, fmt.Errorf("no status from %s: %d %s", p.URL, a.Status, a.Body)
	}
	return s, json.Unmarshal(a.Body, &s)
}

// Identify asks the proxy at a URL for its name and region. It gives one that is still joining a minute.
func (c *Client) Identify(address string) (Proxy, error) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
		s, err := c.Status(Proxy{URL: address})
		for _, p := range s.Proxies {
			if p.Name == s.Proxy && s.Settled {
				return Proxy{p.Name, p.Region, address}, nil
			}
		}
		if time.Now().After(deadline) {
			return Proxy{}, errors.Join(fmt.Errorf("%s is not a member of a settled cluster", address), err)
		}
	}
}
