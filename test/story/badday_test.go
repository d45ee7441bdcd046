package story_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// steadyWrites writes an object a thousand times a second through one proxy, and notes how that goes.
type steadyWrites struct {
	s   *story.Stage
	at  string
	key object.Key

	failed  int
	longest time.Duration
}

func (w *steadyWrites) run(length time.Duration) {
	for range length / time.Millisecond {
		began := w.s.Now()
		w.s.Machine(w.at).Submit(w.s.WriteOp(w.key, "1"), sim.Timeout, func(a node.Answer) {
			w.longest = max(w.longest, w.s.Now()-began)
			if a.Outcome.Status != object.Succeeded {
				w.failed++
			}
		})
		w.s.Advance(time.Millisecond)
	}
}

// busyHolder has a holder take two thousand writes a second, half of them through a neighbour, until that has shown.
func busyHolder(t *testing.T, s *story.Stage) (holder *sim.Machine, writes *steadyWrites) {
	key := s.Create("osaka-2")
	writes = &steadyWrites{s: s, at: "osaka-3", key: key}
	for range 5000 {
		s.Machine("osaka-2").Submit(s.WriteOp(key, "1"), sim.Timeout, story.Ignore)
		writes.run(time.Millisecond)
	}
	if holder = s.Machine("osaka-2"); holder.Core().Stats().Runs < 9000 || writes.failed > 0 {
		t.Fatal("the story needs the holder to take all writes")
	}
	return holder, writes
}

func TestABusyHolderIsReplacedAtOnce(t *testing.T) {
	for name, fault := range map[string]func(*sim.Machine){"killed": (*sim.Machine).Kill, "paused": (*sim.Machine).Pause} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				holder, writes := busyHolder(t, s)
				fault(holder)
				writes.run(time.Second)
				s.Advance(time.Second)
				if writes.failed > 0 || writes.longest > 450*time.Millisecond {
					t.Errorf("%d writes failed, and one took %v", writes.failed, writes.longest)
				}
			})
		})
	}
}

func TestTheEndOfARushBringsNoElection(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		asked := story.Watch(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Type == uint8(raftpb.MsgPreVote) })
		holder, _ := busyHolder(t, s)
		s.Advance(6 * time.Second)
		beats := story.Watch(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Beat != 0 })
		holder.Pause()
		s.Advance(500 * time.Millisecond)
		holder.Resume()
		s.Advance(time.Second)
		if asked.Any() || beats.Any() {
			t.Errorf("%d requests for votes were sent, and %d messages named a short beat when all was quiet", len(asked.Seen), len(beats.Seen))
		}
	})
}

func TestAShortRushSendsNobodyAwayForLong(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Expect("osaka-1", key, "0")
		reportFull(s, "osaka-2")
		var longest time.Duration
		rush := func(length time.Duration) {
			for range length / time.Millisecond {
				s.Machine("osaka-1").Read(key, sim.Timeout, func(a node.Answer) { longest = max(longest, a.RetryAfter) })
				s.Advance(time.Millisecond)
			}
		}
		if rush(2 * admission.Patience); longest == 0 || longest > 1500*time.Millisecond {
			t.Errorf("after a second of refusals, one is asked back in %v", longest)
		}
		if rush(8 * time.Second); longest < 4*time.Second {
			t.Errorf("after nine seconds of refusals, all are asked back within %v", longest)
		}
	})
}

func TestCrashesFourSecondsApartDoNotAddUp(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 4, 4)
	key := s.Create("osaka-2")
	voters := votersOf(s, s.Shelf("osaka-2"))
	for _, i := range []int{1, 2, 0, 3} {
		voters[i].Crash()
		s.Advance(4 * time.Second)
	}
	s.MustPut(voters[4].Name, key, "1")
}

// killInTurn kills two of a shelf's voters, and after a while a third. The first voter leads the atlas.
func killInTurn(t *testing.T, first, second int, apart time.Duration) {
	t.Parallel()
	s := story.Sized(t, 4, 4)
	key := s.Create("osaka-1")
	voters := votersOf(s, s.Shelf("osaka-1"))
	voters[first].Crash()
	voters[second].Crash()
	const redial = 100 * time.Millisecond
	for range apart / redial {
		voters[first].RaiseSuspicion()
		voters[second].RaiseSuspicion()
		s.Advance(redial)
	}
	voters[4].Kill()
	s.MustPut(voters[1].Name, key, "1")
}

func TestKillsTwoSecondsApartDoNotAddUp(t *testing.T) { killInTurn(t, 2, 3, 2*time.Second) }

func TestANewControllerAwaitsNoReportFromAClosedPort(t *testing.T) {
	killInTurn(t, 0, 2, 3*time.Second)
}

func TestTheAtlasReplacesADeadVoterAsSoonAsAShelfDoes(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		dead := atlasVoters(s)[1]
		dead.Crash()
		s.Advance(4 * time.Second)
		if slices.Contains(atlasVoters(s), dead) {
			t.Error("it is still a voter")
		}
	})
}

func TestAFalseSignOfDeathLeavesTheHolderItsShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Machine("osaka-2").RaiseSuspicion()
		s.Advance(100 * time.Millisecond)
		s.MustPut("osaka-3", key, "1")
		s.Advance(5 * time.Second)
		s.MustSettle()
		if led := s.Machine("osaka-2").Core().Stats().Shelves; led != 1 {
			t.Errorf("it leads %d shelves", led)
		}
	})
}

func TestNobodyWaitsOutTheLeaseOfAnIdleHolderWhosePortIsClosed(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Advance(2 * time.Second)
		began := s.Now()
		s.Machine("osaka-2").Kill()
		if s.MustPut("osaka-3", key, "1"); s.Now()-began > 300*time.Millisecond {
			t.Errorf("a write took %v", s.Now()-began)
		}
	})
}

func TestAnUndatedRequestDoesNotWaitForAVoterWhosePortIsClosed(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		writes := &steadyWrites{s: s, at: "osaka-2", key: s.Create("osaka-2")}
		s.Machine("osaka-2").Undated = true
		votersOf(s, s.Shelf("osaka-2"))[2].Kill()
		writes.run(time.Second)
		if writes.failed > 0 || writes.longest > 150*time.Millisecond {
			t.Errorf("%d writes failed, and one took %v", writes.failed, writes.longest)
		}
	})
}

// unwrapped is a message, or the one that it carries for a courier.
func unwrapped(m wire.Message) wire.Message {
	if relay, relayed := m.(*wire.Relay); relayed {
		m, _ = relay.Open()
	}
	return m
}

// visitADyingHolder writes a cart and a block abroad. The cart's take commits, but the holder dies before it gets the request, which is returned.
func visitADyingHolder(s *story.Stage, cart, block object.Key) *story.Tap[wire.Message] {
	s.Advance(2 * time.Second)
	request := story.Intercept(s, func(l story.Sent[wire.Message]) bool {
		_, isRequest := unwrapped(l.Message).(*wire.OpRequest)
		return isRequest && l.To.Name == "osaka-2"
	})
	call := s.Submit("frankfurt-2", s.Write(map[object.Key]string{cart: "1", block: "1"}))
	s.Await("the request", request.Any)
	s.Advance(150 * time.Millisecond)
	s.Machine("osaka-2").Kill()
	s.Finish(call)
	s.Advance(time.Second)
	return request
}

func TestANewLeaderKeepsALentObjectForItsRequest(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		before := s.Moves(cart)
		visitADyingHolder(s, cart, block)
		if moves := s.Moves(cart) - before; moves != 2 {
			t.Errorf("the cart moved %d times", moves)
		}
	})
}

// A holder that resumes passes on thousands of these.
func TestALateCopyOfAVisitTakesNothingAbroad(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		late := visitADyingHolder(s, cart, block)
		late.Seen[0].To = s.Holder(block)
		before := s.Moves(block)
		late.Deliver(s)
		s.Advance(2 * time.Second)
		if s.Moves(block) != before {
			t.Error("the block has left its shelf")
		}
	})
}

// plansStay fails if any shelf gets other voters within some time.
func plansStay(t *testing.T, s *story.Stage, length time.Duration) {
	before := s.Atlas().Shelves
	s.Advance(length)
	if !slices.EqualFunc(before, s.Atlas().Shelves, func(a, b atlas.Shelf) bool { return a.Planned == b.Planned }) {
		t.Error("a shelf got other voters")
	}
}

func TestARegionThatIsCutOffForSecondsKeepsItsVotes(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Isolate(s.In("seoul")...)
		plansStay(t, s, 7*time.Second)
	})
}

func TestALongReplaceAfterLetsARestartPassWithoutCopies(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Machine("seoul-2").Kill()
		plansStay(t, s, 10*time.Second)
	}, func(s *atlas.Settings) { s.ReplaceAfter = time.Minute })
}

func TestAVoterThatOnlyTheControllerMissesKeepsItsPlaceAtFirst(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		story.Intercept(s, func(l story.Sent[*atlas.Report]) bool { return l.From.Name == "seoul-2" })
		plansStay(t, s, 7*time.Second)
	})
}

func TestFewOfARushAreSentOnToAStrandedShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, voters := s.Create("osaka-2"), votersOf(s, s.Shelf("osaka-2"))
		writes := &steadyWrites{s: s, at: "frankfurt-2", key: key}
		s.Expect(writes.at, key, "0")
		for _, m := range voters[1:4] {
			m.Pause()
		}
		s.Advance(4 * time.Second)
		writes.run(2 * time.Second)
		sent := story.Watch(s, func(l story.Sent[*wire.Read]) bool { return l.From.Name == writes.at })
		if writes.run(time.Second); len(sent.Seen) == 0 || len(sent.Seen) > 50 || writes.longest >= time.Second {
			t.Errorf("a thousand writes have sent %d reads, and one was refused after %v", len(sent.Seen), writes.longest)
		}
		for _, m := range voters[1:4] {
			m.Resume()
		}
		s.Await("the shelf", func() bool { return s.Get(writes.at, key).Outcome.Status == object.Succeeded })
		writes.failed = 0
		writes.run(admission.FirstSize * time.Millisecond)
		if s.Advance(2 * time.Second); writes.failed > 0 {
			t.Errorf("%d writes failed after the shelf had answered", writes.failed)
		}
	})
}
