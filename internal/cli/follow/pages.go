package follow

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/feedpage"
)

const (
	// commitNews is longer than a leader takes to hear of a commit that its courier has already acknowledged.
	// A proxy of 4fe11fcb does not wait for that by itself.
	commitNews = 500 * time.Millisecond
	// unreachedPatience outlasts a failover, and the time until a dead proxy counts as absent.
	unreachedPatience = 20 * time.Second
	// sampleShares lets a reader that wants only a cursor get few changes.
	sampleShares = 1024
)

// Pages is client.Client.FollowFeed, and also tells of shelves that stay out of reach. With untilCaughtUp those are
// an error, and it ends once it has yielded all that was acknowledged before it began.
func Pages(ctx context.Context, c *client.Client, feed string, read client.FeedRead, untilCaughtUp bool, note func(string, ...any)) iter.Seq2[client.FeedPage, error] {
	if untilCaughtUp {
		read.FromLeaders, read.WaitMs = true, commitNews.Milliseconds()/4
	}
	return func(yield func(client.FeedPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var end goal
		began, reached := time.Now(), time.Now()
		lateEnough := 0 // pages. The first three may have been asked for earlier
		for page, err := range c.FollowFeed(ctx, feed, read) {
			if time.Since(began) > commitNews {
				lateEnough++
			}
			if !yield(page, err) || untilCaughtUp && lateEnough > 3 && (page.CaughtUp || end.reached(page.Cursor)) {
				return
			}
			if untilCaughtUp && lateEnough == 4 {
				go end.find(ctx, c, feed, page.Cursor)
			}
			switch stuck := fmt.Errorf("shelves %v cannot be read, so their changes wait", page.UnreachedShelves); {
			case len(page.UnreachedShelves) == 0:
				reached = time.Now()
			case time.Since(reached) < unreachedPatience:
			case untilCaughtUp:
				yield(client.FeedPage{}, stuck)
				return
			default:
				note("%v", stuck)
				reached = time.Now()
			}
		}
	}
}

// goal is where each shelf's changes had come to at some moment. Under steady writes no one page may find all shelves at their ends.
type goal struct {
	cursor atomic.Pointer[changefeed.Cursor]
}

// find asks the shelves' leaders for their ends, within the keys of some cursor. If it fails, the goal is never reached.
func (g *goal) find(ctx context.Context, c *client.Client, feed, cursor string) {
	own, err := feedpage.DecodeCursor(cursor)
	if err != nil {
		return
	}
	start := client.FeedStart{From: client.FromNow, Prefix: own.Filter.Prefix, Key: own.Filter.Key, Shares: sampleShares}
	for page, err := range c.FollowFeed(ctx, feed, client.FeedRead{FeedStart: start, FromLeaders: true, WaitMs: commitNews.Milliseconds() / 4}) {
		if err != nil || !page.CaughtUp { // a gap is followed by more pages, and any other error by none
			continue
		}
		if end, err := feedpage.DecodeCursor(page.Cursor); err == nil {
			g.cursor.Store(end)
			return
		}
	}
}

func (g *goal) reached(cursor string) bool {
	own, err := feedpage.DecodeCursor(cursor)
	return err == nil && g.cursor.Load() != nil && reaches(own, g.cursor.Load())
}

// reaches reports whether a consumer has come as far as another of the same feed, on every shelf.
func reaches(c, goal *changefeed.Cursor) bool {
	if c.Feed != goal.Feed || c.Snapshot != nil || len(c.Shelves) < len(goal.Shelves) {
		return false
	}
	for i, wanted := range goal.Shelves {
		if p := c.Shelves[i]; !p.Over && (wanted.Over || p.At.Next < wanted.At.Next) {
			return false
		}
	}
	return true
}
