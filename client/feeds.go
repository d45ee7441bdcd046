package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// Feed keeps every change to the keys under a prefix, for consumers to read.
type Feed struct {
	Name   string `json:"name,omitempty"`
	Prefix string `json:"prefix"`
	// Changes are kept for KeepSeconds, in at most MaxBytes of each proxy's disk.
	// 0 leaves a limit as it is, which in a new feed is a day and 1 GiB.
	KeepSeconds int64 `json:"keep_seconds,omitempty"`
	MaxBytes    int64 `json:"max_bytes,omitempty"`
}

// Where a consumer can start, beside a time in the form of RFC 3339.
const (
	FromSnapshot = "snapshot" // all objects as they are at one moment, and then the changes since. It takes an admin's token
	FromOldest   = "oldest"   // the oldest changes that are kept
	FromNow      = "now"
)

// FeedStart is where a consumer without a cursor starts, and which keys it gets. Its cursors remember all of that.
type FeedStart struct {
	From string `json:"from,omitempty"`
	// Prefix or Key narrows the feed.
	Prefix string `json:"prefix,omitempty"`
	Key    string `json:"key,omitempty"`
	// Shares deals the keys out to so many consumers, of which this is number Share, from 0.
	Share  int `json:"share,omitempty"`
	Shares int `json:"shares,omitempty"`
}

// FeedRead asks for a page of a feed. FeedStart counts only without a cursor.
type FeedRead struct {
	Cursor string `json:"cursor,omitempty"`
	FeedStart
	// WaitMs is how long to wait for a change, if there is none.
	WaitMs int64 `json:"wait_ms,omitempty"`
	// MaxBytes is about the most bytes of keys and values in a page. Unless it is set, that is 4 MiB, or what the consumer reads in a second if that is more.
	MaxBytes       int  `json:"max_bytes,omitempty"`
	PreviousValues bool `json:"previous_values,omitempty"`
	// FromLeaders lets only each shelf's holder say that there is no more, so that CaughtUp covers all that
	// was acknowledged before the request. A nearer replica may be a moment behind.
	FromLeaders bool `json:"from_leaders,omitempty"`
	// ByFeedTime says that a time in From is by the cluster's clock, as FeedTime and FeedChange.At are.
	// Otherwise the start is earlier by as much as this machine's clock is ahead of that one.
	ByFeedTime bool `json:"-"`
}

func (r *FeedRead) startsAtATime() bool {
	return !r.ByFeedTime && !slices.Contains([]string{"", FromSnapshot, FromOldest, FromNow}, r.From)
}

// FeedPage is some changes of a feed. Those of one operation are together, in one page.
// A key's changes may come out of order if it has moved, so go by their versions.
type FeedPage struct {
	// Cursor is where to go on. Save it together with what the page has changed, or after that.
	Cursor string `json:"cursor"`
	// Snapshot says that the changes are objects of a snapshot. That is whole at the first page without this.
	Snapshot bool `json:"snapshot"`
	// CaughtUp says that no shelf had more.
	CaughtUp bool      `json:"caught_up"`
	Gaps     []FeedGap `json:"gaps,omitempty"`
	// UnreachedShelves could not be read. Their changes come in later pages.
	UnreachedShelves []uint32     `json:"unreached_shelves,omitempty"`
	Changes          []FeedChange `json:"changes,omitempty"`
	// Asked is when this client first asked for the page. CaughtUp tells of some moment after that.
	Asked time.Time `json:"-"`
}

// FeedChange is a write or a delete. An object of a snapshot has only Key, Version and Value.
type FeedChange struct {
	Key string `json:"key"`
	// Version grows with each change to the key, deletes included. Previous is the one that it replaces, or 0 if the key was absent.
	Version  uint64 `json:"version"`
	Previous uint64 `json:"previous"`
	// Value is nil if the key was Deleted, or if the value has been Erased since.
	Value   json.RawMessage `json:"value,omitzero"`
	Deleted bool            `json:"deleted,omitzero"`
	Erased  bool            `json:"erased,omitzero"`
	// PreviousValue is there if it was asked for, unless the key was absent or that value has been erased.
	PreviousValue json.RawMessage `json:"previous_value,omitzero"`
	// Operation is the ID of what made the change, and Parts counts its changes that this consumer gets.
	Operation string    `json:"operation,omitzero"`
	Parts     int       `json:"parts,omitzero"`
	At        time.Time `json:"at,omitzero"`
	// Procedure and ModuleVersion are set if the operation was a call.
	Procedure     string `json:"procedure,omitzero"`
	ModuleVersion uint64 `json:"module_version,omitzero"`
}

// FeedGap stands for changes that a consumer will not get.
type FeedGap struct {
	// Shelf is 0 if the consumer has started at a time from before the feed, or from before the clocks were set right.
	Shelf uint32 `json:"shelf"`
	// Reason is "dropped", "recovered" or "rewound".
	Reason string `json:"reason"`
	// Operations is 0 if their number is not known.
	Operations uint64 `json:"operations,omitempty"`
}

// GapError comes with a page that has gaps.
type GapError struct{ Gaps []FeedGap }

func (e *GapError) Error() string {
	if e.Gaps[0].Shelf == 0 {
		return "the feed does not reach back to that time, or the cluster's clocks have been set since"
	}
	return fmt.Sprintf("the feed lacks some changes of shelf %d (%s)", e.Gaps[0].Shelf, e.Gaps[0].Reason)
}

func feedPath(name string) string { return "/v1/feeds/" + url.PathEscape(name) }

// PutFeed creates a feed, or changes its limits. Every operation that begins after its answer is in the feed.
func (c *Client) PutFeed(ctx context.Context, f Feed) (Feed, error) {
	path := feedPath(f.Name)
	f.Name = ""
	body, err := encode(f)
	if err != nil {
		return Feed{}, failure(Refused, err)
	}
	err = c.do(ctx, &request{method: http.MethodPut, path: path, body: body, serial: true}, &f)
	return f, err
}

// Feeds lists the feeds that have keys which the token may read.
func (c *Client) Feeds(ctx context.Context) ([]Feed, error) {
	var answer struct{ Feeds []Feed }
	err := c.get(ctx, "/v1/feeds", &answer)
	return answer.Feeds, err
}

// FeedTime returns the date that a change gets now. This machine's clock may differ from it.
func (c *Client) FeedTime(ctx context.Context) (time.Time, error) {
	var answer struct{ Now time.Time }
	err := c.get(ctx, "/v1/feed-time", &answer)
	return answer.Now, err
}

// RemoveFeed removes a feed, and all that it has kept.
func (c *Client) RemoveFeed(ctx context.Context, name string) error {
	return c.do(ctx, &request{method: http.MethodDelete, path: feedPath(name), serial: true}, &Change{})
}

// ReadFeed reads one page.
func (c *Client) ReadFeed(ctx context.Context, name string, read FeedRead) (FeedPage, error) {
	_, whole := c.fetchPage(ctx, name, read)
	return whole()
}

// fetchPage returns a page's cursor as soon as it has come, and decodes the rest in the background, which takes longer.
// There is no cursor after an error, or in a snapshot: to ask for what follows one ends it, so its last page could not be read again.
func (c *Client) fetchPage(ctx context.Context, name string, read FeedRead) (cursor string, whole func() (FeedPage, error)) {
	if read.Cursor != "" {
		read.FeedStart = FeedStart{}
	}
	body, err := encode(read)
	if err != nil {
		return "", func() (FeedPage, error) { return FeedPage{}, failure(Refused, err) }
	}
	var text []byte
	asked := time.Now()
	err = c.haulAnswer(ctx, &request{method: http.MethodPost, path: feedPath(name) + "/read", body: body, serial: true, readOnly: true, tellsClock: read.startsAtATime()}, (*verbatim)(&text))
	whole = sync.OnceValues(func() (page FeedPage, _ error) {
		if err != nil {
			return page, err
		}
		if err := json.Unmarshal(text, &page); err != nil || page.Cursor == "" {
			return FeedPage{}, failure(Refused, errors.Join(errors.New("the answer is no page of a feed"), err))
		}
		page.Asked = asked
		return page, nil
	})
	go func() { _, _ = whole() }()
	var head FeedPage
	if before, _, _ := bytes.Cut(text, []byte(`,"changes":[`)); json.Unmarshal(append(slices.Clip(before), '}'), &head) != nil || head.Snapshot {
		return "", whole
	}
	return head.Cursor, whole
}

// FollowFeed yields a feed's pages for ever, and at least an empty one every few seconds. It reads up to two ahead of its caller.
//
// A page with gaps comes with a *GapError, and the caller may go on after that. Any other error is the last thing yielded.
func (c *Client) FollowFeed(ctx context.Context, name string, read FeedRead) iter.Seq2[FeedPage, error] {
	read.WaitMs = cmp.Or(read.WaitMs, 2000)
	return func(yield func(FeedPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for read := read; ctx.Err() == nil; {
			for whole := range c.readAhead(ctx, name, read) {
				page, err := whole()
				if err != nil {
					yield(page, err)
					return
				}
				if len(page.Gaps) > 0 {
					err = &GapError{page.Gaps}
				}
				if !yield(page, err) {
					return
				}
				read.Cursor = page.Cursor
			}
		}
		yield(FeedPage{}, failure(Refused, ctx.Err()))
	}
}

// readAhead fetches pages for as long as fetchPage has a cursor.
func (c *Client) readAhead(ctx context.Context, name string, read FeedRead) <-chan func() (FeedPage, error) {
	pages := make(chan func() (FeedPage, error), 1)
	go func() {
		defer close(pages)
		for more := true; more; more = read.Cursor != "" {
			var whole func() (FeedPage, error)
			read.Cursor, whole = c.fetchPage(ctx, name, read)
			select {
			case pages <- whole:
			case <-ctx.Done():
				return
			}
		}
	}()
	return pages
}
