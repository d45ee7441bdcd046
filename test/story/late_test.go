package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A proxy that wakes from a long pause first reads what its sockets held, with the
// clocks of two minutes ago. Clients do not retry a 400, so it must not blame theirs.
// Nor need it refuse at all, since the atlas's time has run on through the pause.
// With a right clock of its own it would doubt those messages, and not need that.
func TestOldMessagesDoNotMakeAFreshIDInvalid(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, wrongBy := range map[string]time.Duration{"a right clock": 0, "a slow clock": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, sleeper := s.Create("tokyo-1"), s.Machine("osaka-2")
				sleeper.SetWallError(wrongBy)
				sleeper.Pause()
				s.Advance(time.Second)
				heal := s.Isolate(sleeper) // its sockets are full
				s.Advance(2 * time.Minute)
				sleeper.Resume()
				s.Advance(200 * time.Millisecond)
				heal()
				op := s.WriteOp(key, "1")
				s.Succeeded(s.Do(sleeper.Name, op))
				s.Succeeded(s.Do("osaka-1", op))
			})
		})
	}
}

// Parcels are sent again after a round trip, and a region that is gone is never measured
// again. So its last measure must not be that of some very late pongs.
func TestLatePongsAreNotTakenForARoundTrip(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		pongs := story.Watch(s, func(l story.Sent[*wire.Pong]) bool { return l.From.Region == "frankfurt" && l.To.Region == "osaka" })
		s.Await("a pong", pongs.Any)
		for _, m := range s.In("frankfurt") {
			m.Kill()
		}
		s.Advance(time.Minute)
		for range 20 {
			pongs.Deliver(s)
		}
		s.Advance(5 * time.Second)
		osaka, _ := s.Atlas().RegionNamed("osaka")
		frankfurt, _ := s.Atlas().RegionNamed("frankfurt")
		if got := s.Atlas().RoundTrip(osaka, frankfurt); got > time.Second {
			t.Errorf("the round trip is said to be %v", got)
		}
	})
}
