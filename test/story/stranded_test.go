package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// strand kills a proxy and two more voters of its shelf, and waits until all have heard that this is stranded.
// It spares the atlas's voters and the proxies of Seoul.
func strand(s *story.Stage, name string) {
	strandSparing(s, name, func(m *sim.Machine) bool { return m.Region == "seoul" })
}

func strandSparing(s *story.Stage, name string, spared func(*sim.Machine) bool) {
	id := s.Shelf(name)
	s.Machine(name).Kill()
	voters := slices.DeleteFunc(slices.Clone(s.Atlas().Shelf(id).Voters), func(voter object.ProxyID) bool {
		return !s.MachineOf(voter).Running() || spared(s.MachineOf(voter))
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

// silence keeps a shelf's replicas from hearing each other, so that it has no leader.
func silence(s *story.Stage, name string) {
	id := replica.GroupID(s.Shelf(name))
	story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == id })
}

func TestReadsThatAlreadyWaitEndOnceTheirShelfIsStranded(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		silence(s, "osaka-3")
		s.Advance(3 * time.Second)
		var reads []*story.Pending
		for range 1000 { // more than the budget for retries
			reads = append(reads, s.Read("osaka-2", key))
		}
		s.Until(time.Minute, func() bool { return s.Atlas().Shelf(s.Shelf("osaka-3")).Stranded })
		s.Advance(1200 * time.Millisecond)
		if slices.ContainsFunc(reads, func(c *story.Pending) bool { return c.Outcome.Status != object.Unavailable || c.RetryAfter == 0 }) {
			t.Error("some have not been refused because of the shelf")
		}
	})
}

func TestAShelfThatWaitsForAStrandedPartnerFailsFastToo(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		for range 2 { // the first move makes the shelves partners
			op := s.WriteOp(s.Create("osaka-2"), "1")
			op.Keys = append(op.Keys, s.Create("osaka-3"), s.Create("osaka-3"))
			s.Succeeded(s.Do("osaka-2", op))
		}
		silence(s, "osaka-3")
		s.Machine("osaka-2").Kill()
		restartAfter(s, 0, s.Machine("osaka-3")) // so that it cannot testify
		s.Until(time.Minute, func() bool { return s.Atlas().Shelf(s.Shelf("osaka-3")).Stranded })
		s.Advance(time.Second)
		read := s.Read("seoul-3", key)
		s.Advance(1500 * time.Millisecond)
		if read.Outcome.Status != object.Unavailable || s.Atlas().Shelf(s.Shelf("osaka-2")).Stranded {
			t.Errorf("after 1.5 s: %+v", read)
		}
	})
}

func TestAProxyThatIsCutOffEndsItsRequests(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		story.Intercept(s, func(l story.Sent[wire.Message]) bool { return l.To.Name == "seoul-3" })
		write := s.Submit("seoul-3", s.WriteOp(key, "7"))
		s.Advance(3 * time.Second)
		if write.Outcome.Status != object.TimedOut {
			t.Errorf("after 3 s: %+v", write)
		}
	})
}

// Writes that come while a holder is silent wait at their origin, and those that are refused there never run.
func TestASilentHolderIsSpared(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		s.MustPut("seoul-3", key, "0")
		resume := s.Stall("osaka-3")
		first := s.Submit("seoul-3", s.WriteOp(key, "1"))
		s.Advance(800 * time.Millisecond)
		left := story.Watch(s, story.All[*wire.OpRequest])
		writes := map[object.OpID]*story.Pending{}
		for range 100 {
			op := s.WriteOp(key, "2")
			writes[op.ID] = s.Submit("seoul-3", op)
		}
		s.Advance(time.Second)
		resume()
		s.Finish(first)
		s.Advance(3 * time.Second)
		for _, l := range left.Seen {
			if c := writes[l.Message.Op.ID]; c != nil {
				s.Succeeded(c.Answer)
				delete(writes, l.Message.Op.ID)
			}
		}
		if len(writes) < 80 {
			t.Errorf("only %d were held back", len(writes))
		}
		for _, c := range writes {
			if c.Outcome.Status != object.Unavailable {
				t.Fatalf("one that never left: %+v", c)
			}
		}
	})
}

// A 429 would have the client stay, and this proxy would collect all whose requests are stuck.
func TestAFullProxySendsClientsElsewhere(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		story.Intercept(s, story.All[*wire.Read])
		var last *story.Pending
		for range 20_000 {
			last = s.Read("osaka-2", key)
		}
		s.Advance(10 * time.Millisecond)
		if last.Outcome.Status != object.Unavailable {
			t.Errorf("the last got %+v", last)
		}
	})
}

// A request for a stranded shelf takes no objects along. If that made the shelf a partner,
// its neighbour's next leader would wait for it, and be stranded too.
func TestAStrandedShelfDoesNotBecomeAPartner(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("osaka-1"), s.Create("osaka-3")
		s.Expect("osaka-2", cart, "0") // the origin learns where both are
		s.Expect("osaka-2", block, "0")
		late := story.Intercept(s, story.All[*wire.OpRequest])
		s.Machine("osaka-2").Submit(s.Write(map[object.Key]string{cart: "1", block: "1"}), 500*time.Millisecond, story.Ignore)
		s.Await("the checkout", late.Any)
		// The cart's shelf must keep its quorum, so one of its voters in other regions may die at most.
		shared := slices.DeleteFunc(slices.Clone(s.Atlas().Shelf(s.Shelf("osaka-1")).Voters), func(id object.ProxyID) bool {
			return s.MachineOf(id).Region == "osaka" || !slices.Contains(s.Atlas().Shelf(s.Shelf("osaka-3")).Voters, id)
		})
		strandSparing(s, "osaka-3", func(m *sim.Machine) bool { return m.Region == "osaka" || slices.Index(shared, m.ID()) > 0 })
		s.Advance(20 * time.Second) // the neighbour gets new voters
		late.End()
		late.Deliver(s)
		s.Advance(10 * time.Millisecond)
		s.Machine("osaka-1").Kill()
		s.Advance(5 * time.Second)
		s.Expect(s.In("seoul")[slices.IndexFunc(s.In("seoul"), (*sim.Machine).Running)].Name, cart, "0")
	})
}
