package admin

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// The limits of a feed, and what they are unless they are given.
const (
	shortestKeep, usualKeep, longestKeep = 10, 24 * 60 * 60, 366 * 24 * 60 * 60 // seconds
	leastFeedBytes, usualFeedBytes       = 1 << 20, 1 << 30
	mostFeedBytes                        = 1 << 40
)

// ListFeeds is also for readers, who see the feeds that have any key of theirs.
func (s *Handlers) ListFeeds(x *Request) *problem.Problem {
	feeds := []client.Feed{}
	for _, f := range s.backend.Atlas().Feeds {
		if x.Overlaps(f.Prefix) {
			feeds = append(feeds, describeFeed(&f))
		}
	}
	return x.AnswerWith(map[string]any{"feeds": feeds})
}

func describeFeed(f *atlas.Feed) client.Feed {
	return client.Feed{Name: f.Name, Prefix: f.Prefix, KeepSeconds: int64(f.Keep / time.Second), MaxBytes: f.MaxBytes}
}

func (s *Handlers) PutFeed(x *Request) *problem.Problem {
	var spec client.Feed
	if p := s.readSpec(x, &spec); p != nil {
		return p
	}
	was := client.Feed{KeepSeconds: usualKeep, MaxBytes: usualFeedBytes}
	if known := s.backend.Atlas().FeedNamed(x.Name()); known != nil {
		was = describeFeed(known)
	}
	keep, bytes := cmp.Or(spec.KeepSeconds, was.KeepSeconds), cmp.Or(spec.MaxBytes, was.MaxBytes)
	switch {
	case !operations.IsName(x.Name()) || spec.Name != "":
		return problem.Invalid.Because("a feed's name is in the path, and has up to 64 of A-Z a-z 0-9 _ -")
	case !operations.IsPrefix(spec.Prefix):
		return problem.Invalid.Because("no key starts with %.300q", spec.Prefix)
	case keep < shortestKeep || keep > longestKeep:
		return problem.Invalid.Because("a feed keeps its changes for between %d seconds and 366 days", shortestKeep)
	case bytes < leastFeedBytes || bytes > mostFeedBytes:
		return problem.Invalid.Because("a feed may take between 1 MiB and 1 TiB of each proxy's disk")
	}
	feed := &atlas.Feed{Name: x.Name(), Salt: rand.Uint64(), Prefix: spec.Prefix, Keep: time.Duration(keep) * time.Second, MaxBytes: bytes}
	if _, p := s.command(x, atlas.Command{PutFeed: feed}, "put feed", feed.Name); p != nil {
		return p
	}
	return x.AnswerWith(describeFeed(feed))
}

func (s *Handlers) RemoveFeed(x *Request) *problem.Problem {
	return s.change(x, atlas.Command{RemoveFeed: x.Name()}, "remove feed", x.Name(), "there is now no feed named %s")
}
