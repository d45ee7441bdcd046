// Package undo is the work of `fletch history`, `fletch revert` and `fletch erase`, which read change feeds while the cluster serves.
//
// It promises that a revert never overwrites a change that it was not asked to undo, and that it
// undoes all of what an operation has done to its keys or nothing, unless it is told to split them.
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
)

// ErrNoFeed says that nothing has kept the changes.
var ErrNoFeed = errors.New("no change feed has those keys")

// Scope is some keys, in some time.
type Scope struct {
	Cluster *client.Client
	// Feed may be empty, for any that have the keys.
	Feed string
	// One of Key and Prefix is empty.
	Key, Prefix string
	// Since is by the cluster's clock. It may be zero, for all that is kept.
	Since time.Time
}

// feeds lists those that have the scope's keys, with the one that keeps them longest first.
func (s *Scope) feeds(ctx context.Context) ([]client.Feed, error) {
	feeds, err := s.Cluster.Feeds(ctx)
	if err != nil {
		return nil, err
	}
	feeds = slices.DeleteFunc(feeds, func(f client.Feed) bool {
		return !strings.HasPrefix(s.Key+s.Prefix, f.Prefix) || s.Feed != "" && f.Name != s.Feed
	})
	if len(feeds) == 0 && s.Feed != "" {
		return nil, fmt.Errorf("%w under the name %s", ErrNoFeed, s.Feed)
	} else if len(feeds) == 0 {
		return nil, ErrNoFeed
	}
	slices.SortStableFunc(feeds, func(a, b client.Feed) int { return cmp.Compare(b.KeepSeconds, a.KeepSeconds) })
	return feeds, nil
}

// each calls a function once with each change up to now, in no order, and returns the gaps among them.
func (s *Scope) each(ctx context.Context, do func(*client.FeedChange)) ([]client.FeedGap, error) {
	r := reading{Scope: s}
	err := r.begin(ctx, do)
	return r.gaps, err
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
