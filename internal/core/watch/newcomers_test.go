package watch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
	"github.com/halden-market/fletch/internal/watchcursor"
)

func TestWatchersWhoKeepComingShareTheRootsReads(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		watchEverywhere(s, key)
		s.Advance(3 * time.Second)
		reads := story.Watch(s, farRead)
		var streams []*sim.Stream
		for i := range 100 {
			s.MustPut("osaka-2", key, fmt.Sprint(i))
			for j := i % 4; j < len(s.Machines()); j += 4 {
				streams = append(streams, s.Machines()[j].Watch(key))
			}
			s.Advance(time.Duration(i*i%97) * time.Millisecond)
		}
		shows(s, time.Second, key, "99", streams...)
		for _, w := range streams {
			if count(w, watchcursor.Stale) > 0 || reads.Any() {
				t.Fatalf("there were %d reads from afar, and a watcher was told %+v", len(reads.Seen), w.Events[0])
			}
		}
	})
}

func TestANewWatcherWhomTheTreeFailsIsServedBeforeSheIsStale(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, proxy := s.Create("osaka-2"), s.Machine("virginia-2")
		shows(s, time.Second, key, "0", proxy.Watch(key))
		story.Intercept(s, func(l story.Sent[*wire.Subscribe]) bool { return l.From == proxy })
		w := proxy.Watch(key)
		if shows(s, 2*time.Second, key, "0", w); count(w, watchcursor.Stale) > 0 {
			t.Errorf("she was told %+v", w.Events)
		}
	})
}

// Each proxy on the way may be a little behind the next, so the root's check of the permit does not do for the watcher's proxy.
func TestAPublishedStateIsNoFirstOneOnceItsPermitHasEnded(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, proxy := s.Create("osaka-2"), s.Machine("virginia-2")
		answers := story.Intercept(s, func(l story.Sent[*wire.WatchAnswer]) bool { return l.To == proxy })
		published := story.Watch(s, func(l story.Sent[*wire.Publish]) bool {
			if l.To == proxy {
				l.Message.States[0].Permitted = 1
			}
			return l.To == proxy
		})
		w := proxy.Watch(key)
		s.Advance(1500 * time.Millisecond)
		if !published.Any() || len(w.Events) > 0 {
			t.Errorf("after %d published states she was told %+v", len(published.Seen), w.Events)
		}
		answers.End()
		shows(s, 2*time.Second, key, "0", w)
	})
}

func TestFeedsLeaveANewHolderToTheTree(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		streams := watchEverywhere(s, key)
		s.Advance(3 * time.Second)
		votes := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(s.Shelf("osaka-2"))
		})
		s.Machine("osaka-2").Crash()
		s.Advance(1500 * time.Millisecond)
		votes.End()
		s.MustPut("tokyo-2", key, "1")
		reads := story.Watch(s, farRead)
		shows(s, time.Second, key, "1", slices.DeleteFunc(streams, func(w *sim.Stream) bool { return w.Ended })...)
		if reads.Any() {
			t.Errorf("it got %d reads from afar", len(reads.Seen))
		}
	})
}
