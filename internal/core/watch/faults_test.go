package watch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
	"github.com/halden-market/fletch/internal/watchcursor"
)

func TestAHolderThatWasPausedShowsNoOldState(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		streams := watchEverywhere(s, key)
		holder.Pause()
		s.Advance(3 * time.Second)
		s.MustPut("tokyo-2", key, "1")
		streams = append(streams, holder.Watch(key)) // which waits in its socket
		heal := s.Isolate(holder)
		holder.Resume()
		s.Advance(3 * time.Second)
		heal()
		late := streams[len(streams)-1]
		if late.Ended {
			streams = streams[:len(streams)-1]
		}
		shows(s, 10*time.Second, key, "1", streams...)
	})
}

func TestAHolderOnAnOldDiskShowsNoOldState(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		far := s.Machine("virginia-2").Watch(key)
		restore := holder.Backup()
		s.MustPut("osaka-2", key, "1")
		holder.Crash()
		restore()
		holder.Restart()
		var streams []*sim.Stream
		for range 100 { // from before it is ready until it leads again
			streams = append(streams, holder.Watch(key))
			s.Advance(200 * time.Millisecond)
		}
		shows(s, 5*time.Second, key, "1", far, streams[len(streams)-1])
	})
}

// The giver's committed state still has the object, long after the taker has answered a write of it.
func TestAWatchDoesNotBeginBehindAnExpressParcel(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, giver := s.Create("osaka-2"), s.Machine("osaka-2")
		s.MustPut("osaka-3", key, "0") // the two are now partners
		s.MustPut("osaka-2", key, "0")
		streams := []*sim.Stream{giver.Watch(key), s.Machine("virginia-2").Watch(key)}
		shows(s, 2*time.Second, key, "0", streams...)
		s.Advance(2 * time.Second) // the root is at the giver
		resume := s.Stall("osaka-2")
		s.MustPut("osaka-3", key, "1")
		streams = append(streams, giver.Watch(key), s.Machine("virginia-2").Watch(key))
		s.Advance(300 * time.Millisecond)
		resume()
		shows(s, 3*time.Second, key, "1", streams...)
		if count(streams[2], watchcursor.Object) != 1 {
			t.Errorf("the stream has %+v", streams[2].Events)
		}
	}, story.Pull)
}

func TestAWatchOutlivesItsKeysRegion(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, unused := s.Create("frankfurt-2"), s.UnusedKey("frankfurt-3")
		streams := []*sim.Stream{s.Machine("virginia-2").Watch(key, unused), s.Machine("tokyo-1").Watch(key, unused)}
		if v := s.Command("seoul-1", atlas.Command{Drain: "frankfurt"}); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		stays := func(m *sim.Machine) bool { return s.Atlas().Proxy(m.ID()).State != atlas.Removed }
		for i := 1; slices.ContainsFunc(s.In("frankfurt"), stays); i++ {
			if i > 200 {
				t.Fatal("the region stays")
			}
			s.MustPut("osaka-2", key, fmt.Sprint(i))
			shows(s, 2*time.Second, key, fmt.Sprint(i), streams...)
			s.Advance(500 * time.Millisecond)
		}
		shows(s, 2*time.Second, unused, "", streams...)
		s.MustPut("osaka-2", unused, "1")
		shows(s, 2*time.Second, unused, "1", streams...)
	})
}

// A neighbour with a newer atlas may know of a region, or a shelf, that this proxy does not.
func TestASubscriptionToAnUnknownPlaceDoesNoHarm(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, hub := s.Create("osaka-2"), s.Machine("virginia-1")
		streams := []*sim.Stream{hub.Watch(key), s.Machine("virginia-2").Watch(key)}
		shows(s, time.Second, key, "0", streams...)
		s.Inject(s.Machine("virginia-3"), hub, &wire.Subscribe{Keys: []wire.Interest{
			{Key: "a@nowhere", Waits: true}, {Key: key, Place: object.Place{Shelf: 9999, Moves: 1 << 20}},
		}})
		s.Advance(3 * time.Second)
		s.MustPut("osaka-2", key, "1")
		shows(s, 4*time.Second, key, "1", streams...)
	})
}
