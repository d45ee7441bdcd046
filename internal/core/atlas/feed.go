package atlas

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// MaxFeeds bounds the work of one write, which every replica records once for each feed that has its key.
	MaxFeeds = 16
)

// Feed is a change feed. Package changefeed says how it works.
type Feed struct {
	// ID is the version that created it. Salt is random, and tells its cursors from those of another cluster.
	ID   Version
	Salt uint64
	Name string
	// Prefix never changes.
	Prefix string
	// A proxy keeps its changes for Keep, in at most MaxBytes of disk.
	Keep     time.Duration
	MaxBytes int64
	// LostBefore are the shelves that had been lost when it was created, and so leave no gap in it.
	LostBefore []object.ShelfID
	// Birth is nil if it is older than cluster version 3.
	Birth *FeedBirth `since:"3"`
}

// FeedBirth says from when a feed has every change.
type FeedBirth struct {
	// It was Asked for at one time, and every shelf had it At another.
	Asked, At object.Millis
	// In is the version that says so, and 0 until then.
	In Version
}

// FeedReport is how far a shelf has come with the feeds.
type FeedReport struct {
	// Atlas is the version whose feeds its log has.
	Atlas   Version
	Lengths []FeedLength
}

// FeedLength counts the records that a shelf has added to a feed.
type FeedLength struct {
	Feed    Version
	Records uint64
	// Sum is their digest, unless they are older than cluster version 3.
	Sum uint32 `since:"3"`
}

// FeedRemains is what a retired shelf has left in the feeds, and who voted in it at the end.
type FeedRemains struct {
	Lengths []FeedLength
	Voters  []object.ProxyID
}

// Length is 0 for a feed that the shelf added nothing to. The remains may be nil.
func (r *FeedRemains) Length(feed Version) uint64 { return r.Of(feed).Records }

// Of is Length, with the digest.
func (r *FeedRemains) Of(feed Version) FeedLength {
	if r != nil {
		for _, l := range r.Lengths {
			if l.Feed == feed {
				return l
			}
		}
	}
	return FeedLength{}
}

// Feed finds a feed, or returns nil.
func (a *Atlas) Feed(id Version) *Feed {
	return find(a.Feeds, func(f *Feed) bool { return f.ID == id })
}

// FeedNamed finds a feed, or returns nil.
func (a *Atlas) FeedNamed(name string) *Feed {
	return find(a.Feeds, func(f *Feed) bool { return f.Name == name })
}

// putFeed creates a feed, or changes the limits of the one with that name.
func (a editor) putFeed(f Feed) error {
	switch known := a.FeedNamed(f.Name); {
	case known != nil && known.Prefix != f.Prefix:
		return fmt.Errorf("the feed %s has the prefix %q, which cannot change: remove it, or choose another name", f.Name, known.Prefix)
	case known != nil:
		known.Keep, known.MaxBytes = f.Keep, f.MaxBytes
		return nil
	case len(a.Feeds) >= MaxFeeds:
		return fmt.Errorf("a cluster has at most %d feeds", MaxFeeds)
	case a.Restore.UnderWay():
		return errors.New("a restore is under way, whose objects a feed would miss: wait until it has finished")
	}
	f.ID, f.LostBefore, f.Birth = a.Version, nil, &FeedBirth{Asked: a.now}
	for i := range a.Shelves {
		if s := &a.Shelves[i]; s.State == Lost && !s.Recovering() {
			f.LostBefore = append(f.LostBefore, s.ID)
		}
	}
	a.Feeds = append(a.Feeds, f)
	return nil
}

func (a editor) removeFeed(name string) {
	a.Feeds = slices.DeleteFunc(a.Feeds, func(f Feed) bool { return f.Name == name })
}
