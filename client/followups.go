package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// FollowUp is a call for later, or a message for an endpoint, that a procedure has asked for.
type FollowUp struct {
	ID  string    `json:"id"`
	Due time.Time `json:"due"`

	// These are set in a call. Allowance is the most calls that may descend from it at once.
	Procedure string          `json:"procedure,omitempty"`
	Write     []string        `json:"write,omitempty"`
	Read      []string        `json:"read,omitempty"`
	Args      json.RawMessage `json:"args,omitzero"`
	Allowance int             `json:"allowance,omitempty"`

	// These are set in a message.
	Endpoint string          `json:"endpoint,omitempty"`
	Value    json.RawMessage `json:"value,omitzero"`

	// The rest is set only in a listing. Carrier is the key of the object that it travels with.
	Carrier string    `json:"carrier,omitempty"`
	Failed  bool      `json:"failed,omitempty"`
	Tries   int       `json:"tries,omitempty"`
	Error   string    `json:"error,omitempty"` // of the last try
	RetryAt time.Time `json:"retry_at,omitzero"`
}

// CallContext is what a procedure's ctx told it, and what it made with it. It is empty for a
// call that has not used one, and in the answers to users.
type CallContext struct {
	Now       int64      `json:"now,omitempty"`
	Region    string     `json:"region,omitempty"`
	FollowUps []FollowUp `json:"follow_ups,omitempty"`
}

// FollowUpState picks follow-ups for a listing.
type FollowUpState string

// The states. One that is late is pending too, and has been due for over five seconds.
const (
	Pending FollowUpState = "pending"
	Late    FollowUpState = "late"
	Failed  FollowUpState = "failed"
)

// FollowUpPage is part of a listing of follow-ups, with the counts of the whole cluster.
type FollowUpPage struct {
	Pending   int        `json:"pending"`
	Late      int        `json:"late"`
	Failed    int        `json:"failed"`
	FollowUps []FollowUp `json:"follow_ups"`
	Next      string     `json:"next"` // where to go on; "" at the end
	// Unanswered lists the shelves that the page and its counts leave out.
	Unanswered []uint32 `json:"unanswered"`
}

// FollowUpOutcome is what became of a call that has run.
type FollowUpOutcome struct {
	Rejected bool            `json:"rejected"`
	Detail   string          `json:"detail,omitempty"`
	Result   json.RawMessage `json:"result"`
	Versions []uint64        `json:"versions"` // of its keys afterwards, in their order
	CallContext
}

// Endpoint is where procedures may send messages.
type Endpoint struct {
	Name string `json:"name,omitempty"`
	URL  string `json:"url"`
	// CA, if set, has in PEM the only authorities that may vouch for its certificate.
	CA string `json:"ca,omitempty"`
	// Secret signs its messages. It is "whsec_" and 24 to 64 bytes in base64.
	Secret string `json:"secret,omitempty"`
}

// ListFollowUps returns a page of follow-ups, in the order in which they are due. A limit of 0 gives only the counts.
func (c *Client) ListFollowUps(ctx context.Context, state FollowUpState, after string, limit int) (FollowUpPage, error) {
	return c.ListFollowUpsOf(ctx, "", state, after, limit)
}

// ListFollowUpsOf is ListFollowUps for only the calls that name a key, unless that is empty. The counts are still of all.
func (c *Client) ListFollowUpsOf(ctx context.Context, key string, state FollowUpState, after string, limit int) (FollowUpPage, error) {
	query := url.Values{"state": {string(state)}, "after": {after}, "limit": {strconv.Itoa(limit)}}
	if key != "" {
		query.Set("key", key)
	}
	var page FollowUpPage
	err := c.do(ctx, &request{method: http.MethodGet, path: "/v1/follow-ups?" + query.Encode(), serial: true}, &page)
	return page, err
}

// FollowUps lists all follow-ups of a state, and stops at the first error. It may miss those whose
// carriers are moving, and those of shelves that do not answer.
func (c *Client) FollowUps(ctx context.Context, state FollowUpState) iter.Seq2[FollowUp, error] {
	return paged(func(after string) ([]FollowUp, string, error) {
		page, err := c.ListFollowUps(ctx, state, after, 1000)
		return page.FollowUps, page.Next, err
	})
}

// FollowUpOutcome tells what became of a call, given its first key, for as long as receipts are kept.
// If it has not run, the error's Code is "not_found".
func (c *Client) FollowUpOutcome(ctx context.Context, id, firstKey string) (FollowUpOutcome, error) {
	var outcome FollowUpOutcome
	err := c.get(ctx, "/v1/follow-ups/"+url.PathEscape(id)+"?key="+url.QueryEscape(firstKey), &outcome)
	return outcome, err
}

// RetryFollowUp has one that has failed, or waits for its next try, start afresh. It is Rejected if its carrier no longer has it.
func (c *Client) RetryFollowUp(ctx context.Context, id, carrier string, options ...Option) error {
	path := "/v1/follow-ups/" + url.PathEscape(id) + "/retry?carrier=" + url.QueryEscape(carrier)
	return c.do(ctx, c.newWrite(http.MethodPost, path, nil, options), &struct{}{})
}

// DropFollowUp removes one for good. It is Rejected if its carrier no longer has it.
func (c *Client) DropFollowUp(ctx context.Context, id, carrier string, options ...Option) error {
	path := "/v1/follow-ups/" + url.PathEscape(id) + "?carrier=" + url.QueryEscape(carrier)
	return c.do(ctx, c.newWrite(http.MethodDelete, path, nil, options), &struct{}{})
}

// DroppedFollowUps tells how far DropFollowUps has come.
type DroppedFollowUps struct {
	// Dropped may be too low after a failover.
	Dropped int `json:"dropped"`
	// Unfinished lists the shelves that may have more.
	Unfinished []uint32 `json:"unfinished"`
}

// DropFollowUps removes all follow-ups of a state for good, or with a target those for one procedure or endpoint.
// It stops when the request's time is up: call it again while it names unfinished shelves.
func (c *Client) DropFollowUps(ctx context.Context, state FollowUpState, target string) (DroppedFollowUps, error) {
	query := url.Values{"state": {string(state)}}
	if target != "" {
		query.Set("for", target)
	}
	var dropped DroppedFollowUps
	err := c.do(ctx, &request{method: http.MethodDelete, path: "/v1/follow-ups?" + query.Encode(), commandID: NewID(), serial: true, once: true}, &dropped)
	return dropped, err
}

// PutEndpoint registers or changes an endpoint, and returns it with its secret. Without a secret, a new
// endpoint gets one and an old one keeps its own. A secret that is replaced signs too for another day.
func (c *Client) PutEndpoint(ctx context.Context, e Endpoint) (Endpoint, error) {
	body, err := encode(Endpoint{URL: e.URL, CA: e.CA, Secret: e.Secret})
	if err != nil {
		return Endpoint{}, failure(Refused, err)
	}
	var registered Endpoint
	err = c.do(ctx, &request{method: http.MethodPut, path: "/v1/endpoints/" + url.PathEscape(e.Name), body: body, serial: true}, &registered)
	return registered, err
}

// Endpoints lists the endpoints, without their secrets.
func (c *Client) Endpoints(ctx context.Context) ([]Endpoint, error) {
	var answer struct{ Endpoints []Endpoint }
	err := c.get(ctx, "/v1/endpoints", &answer)
	return answer.Endpoints, err
}

// RemoveEndpoint removes an endpoint. Its messages are still tried, and in the end fail.
func (c *Client) RemoveEndpoint(ctx context.Context, name string) error {
	return c.do(ctx, &request{method: http.MethodDelete, path: "/v1/endpoints/" + url.PathEscape(name), serial: true}, &Change{})
}
