package undo

import (
	"context"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
)

// reading gets a scope's changes from its feeds. Their limits do not tell which reaches furthest back, since
// any may be young, or have filled its room. So they are read in turn, until one has all since the scope's start.
type reading struct {
	*Scope
	// gaps is empty if one feed has had all, and otherwise has those of every feed.
	gaps    []client.FeedGap
	sources []*source
	seen    map[version]bool // nil if there is only one feed
}

// source is a feed, and where to go on in it.
type source struct {
	feed string
	read client.FeedRead
}

type version struct {
	key    string
	number uint64
}

// begin calls a function with the changes up to now.
func (r *reading) begin(ctx context.Context, do func(*client.FeedChange)) error {
	feeds, err := r.feeds(ctx)
	if len(feeds) > 1 {
		r.seen = map[version]bool{}
	}
	start := client.FeedStart{From: client.FromOldest, Key: r.Key, Prefix: r.Prefix}
	if !r.Since.IsZero() {
		start.From = r.Since.Format(time.RFC3339Nano)
	}
	for _, f := range feeds {
		from, earlier := &source{f.Name, client.FeedRead{FeedStart: start, PreviousValues: true, ByFeedTime: true}}, len(r.gaps)
		if err := r.catchUp(ctx, from, do); err != nil {
			return err
		}
		if len(r.gaps) == earlier && !r.Since.IsZero() {
			r.sources, r.gaps = []*source{from}, nil
			break
		}
		r.sources = append(r.sources, from)
	}
	return err
}

// goOn calls a function with the changes that have come since begin.
func (r *reading) goOn(ctx context.Context, do func(*client.FeedChange)) error {
	for _, from := range r.sources {
		if err := r.catchUp(ctx, from, do); err != nil {
			return err
		}
	}
	return nil
}

func (r *reading) catchUp(ctx context.Context, from *source, do func(*client.FeedChange)) error {
	since := r.Since.Truncate(time.Millisecond)
	for page, err := range follow.Pages(ctx, r.Cluster, from.feed, from.read, true, nil) {
		if err != nil && len(page.Gaps) == 0 {
			return err
		}
		r.gaps, from.read.Cursor = append(r.gaps, page.Gaps...), page.Cursor
		for i := range page.Changes {
			c := &page.Changes[i]
			if c.At.Before(since) || r.seen[version{c.Key, c.Version}] {
				continue
			}
			if r.seen != nil {
				r.seen[version{c.Key, c.Version}] = true
			}
			do(c)
		}
	}
	return nil
}
