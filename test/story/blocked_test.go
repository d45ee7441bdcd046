package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// blockCentre makes the centre's shelf wait for a stranded partner, and returns its home. The
// shelf has a leader, so it is not called stranded itself.
func blockCentre(s *story.Stage) *sim.Machine {
	view := atlas.NewView(s.Atlas())
	centre, partner := s.MachineOf(view.Shelf(view.Ranked()[0]).Home), s.Shelf("seoul-1")
	express := story.Watch(s, func(l story.Sent[*wire.Parcel]) bool { return l.From == centre && l.Message.Parcel.Express })
	for range 3 {
		s.Succeeded(s.Do(centre.Name, s.Write(map[object.Key]string{s.Create(centre.Name): "1", s.Create("seoul-1"): "1", s.Create("seoul-1"): "1"})))
	}
	if !express.Any() {
		s.T.Fatal("the story needs a centre that is the partner of seoul-1")
	}
	// Three of the partner's five voters die, and as few of the centre's as can be.
	voters := slices.DeleteFunc(slices.Clone(view.Shelf(partner).Voters), func(id object.ProxyID) bool { return id == centre.ID() })
	shared := func(id object.ProxyID) int { return min(slices.Index(view.Shelf(view.Ranked()[0]).Voters, id), 0) }
	slices.SortStableFunc(voters[1:], func(a, b object.ProxyID) int { return shared(a) - shared(b) })
	for _, id := range voters[:3] {
		s.MachineOf(id).Kill()
	}
	centre.Kill()
	s.Await("the partner to be stranded", func() bool { return s.Atlas().Shelf(partner).Stranded })
	centre.Restart()
	s.Advance(10 * time.Second)
	if s.Get("frankfurt-1", s.UnusedKey(centre.Name)).Outcome.Status != object.Unavailable {
		s.T.Fatal("the story needs a centre that does not serve")
	}
	return centre
}

func TestBusyObjectsDoNotMeetOnAShelfThatWaitsForAStrandedPartner(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		first, second := s.Create("frankfurt-2"), s.Create("virginia-2")
		blockCentre(s)
		users := []string{"frankfurt-1", "virginia-1", "tokyo-1"}
		var calls []*story.Pending
		for n := range 30 { // each becomes busy, and mostly for other regions
			calls = append(calls, s.Submit(users[n%3], s.WriteOp(first, "1")), s.Submit(users[n%3], s.WriteOp(second, "1")))
			s.Advance(30 * time.Millisecond)
		}
		for n := range 90 {
			calls = append(calls, s.Submit(users[n%3], s.Write(map[object.Key]string{first: "2", second: "2"})))
			s.Advance(30 * time.Millisecond)
		}
		s.Finish(calls...)
	})
}

func TestAnObjectDoesNotFollowItsUserToAShelfThatWaitsForAStrandedPartner(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		user := blockCentre(s)
		for range 8 {
			s.MustPut(user.Name, key, "1")
		}
	})
}

// An origin cannot tell which of an operation's shelves is to blame for its silence.
func TestStuckCheckoutsLeaveTheirCartsShelfFree(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin = "seoul-3"
		block, cart, other := s.Create("osaka-3"), s.Create("seoul-2"), s.Create("seoul-2")
		s.Expect(origin, block, "0")
		s.Expect(origin, cart, "0")
		s.Expect(origin, other, "0")
		s.Advance(time.Second)
		s.Stall("osaka-3")
		var healthy []*story.Pending
		for n := range 250 {
			checkout := s.WriteOp(block, "1")
			checkout.Keys = append(checkout.Keys, cart)
			s.Submit(origin, checkout)
			if n%25 == 24 {
				healthy = append(healthy, s.Submit(origin, s.WriteOp(other, "1")))
			}
			s.Advance(5 * time.Millisecond)
		}
		s.Finish(healthy...)
	})
}

func TestOperationsForASilentShelfDoNotBlockAHealthyOnesWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	// Frequent writes meet the window just after it has filled. Rare ones find a long queue there.
	frequent := func(s *story.Stage) { writeBesideStuckCheckouts(s, 50) }
	rare := func(s *story.Stage) { writeBesideStuckCheckouts(s, 125) }
	t.Run("frequent", func(t *testing.T) { story.Run(t, frequent) })
	t.Run("frequent-pull", func(t *testing.T) { story.Run(t, frequent, story.Pull) })
	t.Run("rare", func(t *testing.T) { story.Run(t, rare) })
	t.Run("rare-pull", func(t *testing.T) { story.Run(t, rare, story.Pull) })
}

func writeBesideStuckCheckouts(s *story.Stage, checkoutsPerWrite int) {
	const origin = "seoul-3"
	block, other := s.Create("osaka-3"), s.Create(origin)
	var carts []object.Key
	for range 250 {
		carts = append(carts, s.UnusedKey(origin))
	}
	s.Expect(origin, block, "0")
	s.Stall("osaka-3")
	var healthy []*story.Pending
	for n, cart := range carts {
		checkout := s.WriteOp(cart, "1")
		checkout.Keys = append(checkout.Keys, block)
		s.Submit(origin, checkout)
		if (n+1)%checkoutsPerWrite == 0 {
			healthy = append(healthy, s.Submit(origin, s.WriteOp(other, "1")))
		}
		s.Advance(20 * time.Millisecond)
	}
	s.Finish(healthy...)
}
