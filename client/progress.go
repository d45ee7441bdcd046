package client

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// An attempt without an answer may be at a silent proxy, in a busy cluster, or on a slow link. A copy cures
// the first, and makes the others worse. So the client asks the proxy, with a probe. docs/clients.md has the rules.

const (
	progressPath = "/v1/progress"
	// largeBody is the size above which a proxy tells how much of a body it has.
	largeBody = 8 << 10
	// tlsRecord is how much may have crossed the link and not be counted yet.
	tlsRecord = 16 << 10
)

// probe reports whether a proxy answers, and how much it has of the body with some ID. The ID may be empty.
func (c *Client) probe(ctx context.Context, proxy int, id string) (received int64, failed *Error) {
	r := &request{method: http.MethodGet, path: progressPath, probes: true}
	if id != "" {
		r.path += "?id=" + url.QueryEscape(id)
	}
	end := c.attemptWith(ctx, proxy, r, "")
	if end.err != nil && end.err.Status == 0 {
		return -1, end.err
	}
	answer := struct{ Received int64 }{-1} // an earlier release does not say
	_ = json.Unmarshal(end.body, &answer)
	return answer.Received, nil
}

// transfer knows when an operation's bytes were last seen to cross the link fast enough.
type transfer struct {
	mu      sync.Mutex
	movedAt time.Time
}

// note takes an attempt's new count of bytes. A pace at which they would not all cross in time is no progress.
func (t *transfer) note(done, total int64, began, deadline time.Time) {
	if float64(done+tlsRecord)*deadline.Sub(began).Seconds() >= float64(total)*time.Since(began).Seconds() {
		t.move()
	}
}

func (t *transfer) move() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.movedAt = time.Now()
}

// holdsUntil is the time before which no copy should share the link.
func (t *transfer) holdsUntil(hedgeAfter time.Duration) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.movedAt.Add(2 * hedgeAfter)
}

// download notes an answer's bytes as they come.
type download struct {
	io.Reader
	transfer        *transfer
	done, total     int64
	began, deadline time.Time
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.Reader.Read(p)
	d.done += int64(n)
	if err == nil && d.done != d.total && max(d.done, d.total) > largeBody {
		d.transfer.note(d.done, d.total, d.began, d.deadline)
	}
	return n, err
}

// upload is an attempt with a large body. Unless it is alone, it waits until the link is free.
func (c *Client) upload(ctx context.Context, proxy int, r *request, alone bool) result {
	if !alone {
		if failed := c.awaitLink(ctx, proxy, r.transfer); failed != nil {
			failed.Outcome = Refused
			return result{proxy: proxy, err: failed}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.followUpload(ctx, proxy, r, alone)
	return c.attempt(ctx, proxy, r)
}

// awaitLink sends a probe, since a full link delays the news of another attempt's progress as much as it delays that.
func (c *Client) awaitLink(ctx context.Context, proxy int, t *transfer) *Error {
	for {
		asked := time.Now()
		if _, failed := c.probe(ctx, proxy, ""); failed != nil || t.holdsUntil(c.hedgeAfter).Before(asked) {
			return failed
		}
		sleep(ctx, c.hedgeAfter)
	}
}

func (c *Client) followUpload(ctx context.Context, proxy int, r *request, alone bool) {
	began, deadline := time.Now(), time.Now().Add(attemptTime(ctx))
	var known int64
	if alone {
		known = -1 // it is given time for its first record
	}
	for sleep(ctx, c.hedgeAfter/2) {
		if received, _ := c.probe(ctx, proxy, cmp.Or(r.id, r.commandID)); received > known {
			known = received
			r.transfer.note(received, int64(len(r.body)), began, deadline)
		}
	}
}

// sleep reports false if the context ends first.
func sleep(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}
