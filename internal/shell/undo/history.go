// Package undo is the work of `fletch history`, `fletch revert` and `fletch erase`, which read change feeds while the cluster serves.
//
// It promises that a revert never overwrites a change that it was not asked to undo.
package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/follow"
)

// ErrNoFeed says that nothing has kept the changes.
var ErrNoFeed = errors.New("no change feed has those keys")

// Scope is some keys, in some time.
type Scope struct {
	Cluster *client.Client
	// Feed may be empty, for the one that has the keys and keeps them longest.
	Feed string
	// One of Key and Prefix is empty.
	Key, Prefix string
	// Since may be zero, for all that is kept.
	Since time.Time
}

func (s *Scope) chooseFeed(ctx context.Context) (string, error) {
	feeds, err := s.Cluster.Feeds(ctx)
	if err != nil {
		return "", err
	}
	feeds = slices.DeleteFunc(feeds, func(f client.Feed) bool {
		return !strings.HasPrefix(s.Key+s.Prefix, f.Prefix) || s.Feed != "" && f.Name != s.Feed
	})
	if len(feeds) == 0 && s.Feed != "" {
		return "", fmt.Errorf("%w under the name %s", ErrNoFeed, s.Feed)
	} else if len(feeds) == 0 {
		return "", ErrNoFeed
	}
	return slices.MaxFunc(feeds, func(a, b client.Feed) int { return cmp.Compare(a.KeepSeconds, b.KeepSeconds) }).Name, nil
}

// each calls a function with the changes up to now, in no order, and returns the gaps among them.
func (s *Scope) each(ctx context.Context, do func(*client.FeedChange)) (gaps []client.FeedGap, err error) {
	feed, err := s.chooseFeed(ctx)
	if err != nil {
		return nil, err
	}
	read := client.FeedRead{FeedStart: client.FeedStart{From: client.FromOldest, Key: s.Key, Prefix: s.Prefix}, PreviousValues: true}
	if !s.Since.IsZero() {
		read.From = s.Since.Format(time.RFC3339Nano)
	}
	since := s.Since.Truncate(time.Millisecond)
	for page, err := range follow.Pages(ctx, s.Cluster, feed, read, true, nil) {
		if err != nil && len(page.Gaps) == 0 {
			return nil, err
		}
		gaps = append(gaps, page.Gaps...)
		for i := range page.Changes {
			if c := &page.Changes[i]; !c.At.Before(since) {
				do(c)
			}
		}
	}
	return gaps, nil
}

// History returns the last changes to the scope's key, oldest first, and how many there are in all.
func (s *Scope) History(ctx context.Context, limit int) (last []client.FeedChange, count int, gaps []client.FeedGap, err error) {
	shorten := func() {
		slices.SortFunc(last, func(a, b client.FeedChange) int { return cmp.Compare(a.Version, b.Version) })
		last = slices.Delete(last, 0, max(len(last)-limit, 0))
	}
	gaps, err = s.each(ctx, func(c *client.FeedChange) {
		count++
		if last = append(last, *c); len(last)/2 > limit {
			shorten()
		}
	})
	shorten()
	return last, count, gaps, err
}
