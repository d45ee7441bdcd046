package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// strand kills a proxy and two more voters of its shelf, and waits until all have heard that this is stranded.
// It spares the atlas's voters and the proxies of Seoul.
func strand(s *story.Stage, name string) {
	id := s.Shelf(name)
	s.Machine(name).Kill()
	voters := slices.DeleteFunc(slices.Clone(s.Atlas().Shelf(id).Voters), func(voter object.ProxyID) bool {
		return !s.MachineOf(voter).Running() || s.MachineOf(voter).Region == "seoul"
	})
	inAtlas := func(voter object.ProxyID) int { return min(slices.Index(s.Atlas().Voters, voter), 0) }
	slices.SortStableFunc(voters, func(a, b object.ProxyID) int { return inAtlas(a) - inAtlas(b) })
	for _, voter := range voters[:2] {
		s.MachineOf(voter).Kill()
	}
	if !s.Until(time.Minute, func() bool { return s.Atlas().Shelf(id).Stranded }) {
		s.T.Fatal("the shelf is not stranded")
	}
	s.Advance(time.Second)
}

func TestAttemptsOnAStrandedShelfEndSoon(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		strand(s, "osaka-3")
		left := story.Watch(s, story.All[*wire.OpRequest])
		read, write := s.Read("seoul-3", key), s.Submit("seoul-3", s.WriteOp(key, "1"))
		s.Advance(time.Second)
		for _, c := range []*story.Pending{read, write} {
			if c.Outcome.Status != object.Unavailable || c.RetryAfter == 0 {
				t.Errorf("after a second: %+v", c)
			}
		}
		if left.Any() {
			t.Error("the refused write has left")
		}
	})
}

// The origin's arrow leads to the stranded shelf, which the object left in good time.
func TestAnOldArrowToAStrandedShelfCostsNoRefusal(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("seoul-2")
		strand(s, "osaka-3")
		old := object.Arrow{Key: key, Place: object.Place{Shelf: s.Shelf("osaka-3"), Moves: 1000}}
		s.Inject(s.Machine("seoul-1"), s.Machine("seoul-3"), &wire.ArrowBroadcast{Arrows: []object.Arrow{old}})
		s.Advance(100 * time.Millisecond)
		warned := story.Watch(s, func(l story.Sent[*wire.Read]) bool { return l.Message.Route.Stranded })
		s.Finish(s.Read("seoul-3", key))
		if !warned.Any() {
			t.Error("the read never followed the arrow")
		}
	})
}

// A warning is only a hint, so a write that has left must not be called refused.
func TestAWriteThatIsWarnedOfAStrandedShelfEndsAsUnknown(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		late := story.Intercept(s, story.All[*wire.OpRequest])
		write, done := s.NewPending()
		s.Machine("seoul-3").Submit(s.WriteOp(key, "7"), sim.Timeout, done)
		s.Await("the request", late.Any)
		s.Inject(s.Machine("seoul-1"), s.Machine("seoul-3"), &wire.Stranded{RequestID: late.Seen[0].Message.ReplyTo.RequestID})
		s.Advance(time.Second)
		if write.Outcome.Status != object.TimedOut {
			t.Errorf("after a second: %+v", write)
		}
	})
}
