package api

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/feeds"
)

const (
	// maxFeedRead has room for the cursor of a cluster that has had 50,000 shelves.
	maxFeedRead = 1 << 20
	maxShares   = 1024
)

// FeedPager is feeds.Service.
type FeedPager interface {
	Page(context.Context, feeds.Request) (_ *feedpage.Page, release func(), _ error)
	Date() object.Millis
	Sizes() map[atlas.Version]int64
}

// feedTime tells the date that a change gets now.
func (s *Server) feedTime(x *exchange) *problem.Problem {
	if !s.backend.KnowsTime() {
		return problem.Unavailable.Because("this proxy has just started, and has yet to be told the cluster's time")
	}
	return x.AnswerWith(map[string]time.Time{"now": time.UnixMilli(int64(s.config.Feeds.Date())).UTC()})
}

func (s *Server) readFeed(x *exchange) *problem.Problem {
	x.ReadOnly = true
	body, p := x.Body(maxFeedRead)
	if p != nil {
		return p
	}
	var spec client.FeedRead
	if err := json.Unmarshal(body, &spec, json.RejectUnknownMembers(true)); err != nil {
		return problem.Invalid.Because("malformed request: %v", err)
	}
	feed := s.backend.Atlas().FeedNamed(x.Name())
	if feed == nil {
		return problem.NotFound.Because("there is no feed named %.80q", x.Name())
	}
	request, p := parseFeedRead(feed, &spec)
	if p = cmp.Or(p, x.mayReadFeed(&request), x.readClock(&request)); p != nil {
		return p
	}
	request.Wait = min(request.Wait, x.Timeout/2)
	ctx, cancel := context.WithTimeout(context.Background(), x.Timeout)
	defer cancel()
	wanted, stop := x.conn.WhileWanted(x.Timeout)
	defer stop()
	request.Token, request.Wanted = x.Token.Name, wanted
	x.conn.Socket.Rest()
	page, release, err := s.config.Feeds.Page(ctx, request)
	defer release()
	switch {
	case errors.Is(err, feedpage.ErrExpired):
		return problem.SnapshotExpired.Because("%v: start again from a new one", err)
	case errors.Is(err, feeds.ErrBusy):
		return problem.Overloaded.Because("%v", err)
	case err != nil:
		return problem.Unavailable.Because("%v", err)
	}
	return s.answerPage(x, page, spec.PreviousValues)
}

func (s *Server) answerPage(x *exchange, page *feedpage.Page, previousValues bool) *problem.Problem {
	encoded, err := feeds.EncodePage(page, previousValues, func(bytes int) bool {
		return bytes <= admit.SmallAnswer || s.answers.Admit(x.Connection, x.audience(), bytes, time.Now())
	})
	if errors.Is(err, feeds.ErrBusy) {
		return problem.Overloaded.Because(admit.LargeAnswers)
	} else if err != nil {
		return problem.Broken.Because("%v", err)
	}
	x.answer(encoded)
	return nil
}

func parseFeedRead(feed *atlas.Feed, spec *client.FeedRead) (r feeds.Request, _ *problem.Problem) {
	r = feeds.Request{
		Feed: feed, Bytes: spec.MaxBytes, FromLeaders: spec.FromLeaders,
		Wait: time.Duration(min(spec.WaitMs, 60_000)) * time.Millisecond,
	}
	var err error
	switch {
	case r.Bytes < 0 || r.Bytes > changefeed.MaxPageBytes || spec.WaitMs < 0:
		return r, problem.Invalid.Because("max_bytes is from 1 to %d, and wait_ms is not negative", changefeed.MaxPageBytes)
	case spec.Cursor == "":
		return r, parseFeedStart(&r, &spec.FeedStart)
	case spec.FeedStart != client.FeedStart{}:
		return r, problem.Invalid.Because("a cursor remembers from, prefix, key, share and shares, so give those only without one")
	}
	if r.Cursor, err = feedpage.ParseCursor(spec.Cursor, feed); err != nil {
		return r, problem.Invalid.Because("%v", err)
	}
	r.Filter, r.Snapshot = r.Cursor.Filter, r.Cursor.Snapshot != nil
	return r, nil
}

func parseFeedStart(r *feeds.Request, start *client.FeedStart) *problem.Problem {
	_, badKey := object.ParseKey(cmp.Or(start.Key, "k"))
	narrowest := cmp.Or(start.Key, start.Prefix)
	switch {
	case badKey != nil || !operations.IsPrefix(start.Prefix) || start.Key != "" && start.Prefix != "":
		return problem.Invalid.Because("give either a key or the prefix of one, or neither")
	case !strings.HasPrefix(narrowest, r.Feed.Prefix) && (start.Key != "" || !strings.HasPrefix(r.Feed.Prefix, narrowest)):
		return problem.Invalid.Because("the feed has only keys that start with %q", r.Feed.Prefix)
	case start.Shares < 0 || start.Shares > maxShares || start.Share < 0 || start.Share >= max(start.Shares, 1):
		return problem.Invalid.Because("there are up to %d shares, and they are numbered from 0", maxShares)
	}
	r.Filter = changefeed.Filter{Prefix: start.Prefix, Key: start.Key, Share: uint16(start.Share), Shares: uint16(start.Shares)}
	switch since, err := time.Parse(time.RFC3339, start.From); {
	case start.From == client.FromSnapshot:
		r.Snapshot = true
	case start.From == client.FromOldest:
		r.Since = changefeed.Oldest
	case start.From == client.FromNow:
		r.Since = changefeed.Now
	case err == nil:
		r.Since = max(object.Millis(since.UnixMilli()), 1)
	default:
		return problem.Invalid.Because(`give a cursor, or else from: "snapshot", "oldest", "now", or a time like 2027-01-31T12:00:00Z`)
	}
	return nil
}

func (x *exchange) readClock(r *feeds.Request) *problem.Problem {
	text := x.header("Fletch-Clock")
	clock, err := strconv.ParseUint(string(text), 10, 53)
	if len(text) > 0 && err != nil {
		return problem.Invalid.Because("Fletch-Clock is a time in milliseconds since 1970, not %.40q", text)
	}
	r.Clock = object.Millis(clock)
	return nil
}

func (x *exchange) mayReadFeed(r *feeds.Request) *problem.Problem {
	if !x.Covers(r.Feed.Prefix) && !x.Covers(cmp.Or(r.Filter.Key, r.Filter.Prefix)) {
		return problem.Forbidden.Because("the token may read only within %q: ask for such a prefix", x.Token.Prefixes)
	}
	if r.Snapshot && x.Needs(atlas.ScopeAdmin) != nil {
		return problem.Forbidden.Because("a snapshot halts all shelves for a moment, as a backup does, and so takes an admin's token")
	}
	return nil
}
