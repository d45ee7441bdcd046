package watch_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
	"github.com/halden-market/fletch/internal/watchcursor"
)

// watchAnEvent has a far proxy watch 40 keys of osaka-2's shelf.
func watchAnEvent(s *story.Stage) (keys []object.Key, w *sim.Stream) {
	for range 40 {
		keys = append(keys, s.Create("osaka-2"))
	}
	w = s.Machine("virginia-2").Watch(keys...)
	s.Advance(4 * time.Second)
	return keys, w
}

func TestAShelfWithoutAHolderGetsOnlyProbes(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys, w := watchAnEvent(s)
		votes := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(s.Shelf("osaka-2"))
		})
		reads := story.Watch(s, func(l story.Sent[*wire.Read]) bool { return farRead(l) && l.From.Name == "virginia-2" })
		s.Machine("osaka-2").Crash()
		s.Advance(2 * time.Second)
		votes.End()
		s.MustPut("tokyo-2", keys[39], "1")
		shows(s, time.Second, keys[39], "1", w)
		if n := len(reads.Seen); n == 0 || n > 12 {
			t.Errorf("one proxy sent %d reads", n)
		}
	})
}

func TestManyKeysStayLiveWithoutTheTree(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys, w := watchAnEvent(s)
		story.Intercept(s, func(l story.Sent[*wire.Publish]) bool { return l.To.Name == "virginia-2" })
		for _, key := range keys {
			s.MustPut("osaka-2", key, "1")
			s.Advance(100 * time.Millisecond)
		}
		for _, key := range keys {
			shows(s, time.Second, key, "1", w)
		}
		if n := count(w, watchcursor.Stale); n > 0 {
			t.Errorf("%d keys went stale", n)
		}
	})
}

func TestSubscriptionsPassByAHubThatHasLostTheirShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, hub := s.Create("osaka-1"), s.Machine("osaka-1")
		w := s.Machine("virginia-2").Watch(key)
		s.Advance(4 * time.Second)
		// It still answers pings, so the tree keeps it.
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.From == hub })
		story.Intercept(s, func(l story.Sent[*wire.Publish]) bool { return l.From == hub })
		story.Intercept(s, farRead)
		s.MustPut("tokyo-2", key, "1")
		shows(s, soon, key, "1", w)
	})
}
