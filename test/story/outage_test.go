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

// expectShortAttempts reads and writes an object from near and far for longer than the atlas
// takes to call a shelf stranded. All attempts must fail, each within 1.5 s.
func expectShortAttempts(s *story.Stage, key object.Key) {
	const every, limit = 250 * time.Millisecond, 1500 * time.Millisecond
	var rounds [][]*story.Pending
	for n := range 40 {
		rounds = append(rounds, nil)
		for _, at := range []string{"seoul-3", "virginia-2"} {
			rounds[n] = append(rounds[n], s.Read(at, key), s.Submit(at, s.WriteOp(key, "1")))
		}
		s.Advance(every)
		if old := n + 1 - int(limit/every); old >= 0 {
			for _, c := range rounds[old] {
				if !c.Answered || c.Outcome.Status.Ran() {
					s.T.Fatalf("an attempt that began %v into the outage, after %v: %+v", time.Duration(old)*every, limit, c)
				}
			}
		}
	}
}

func TestAttemptsEndSoonFromTheFirstMomentOfAnOutage(t *testing.T) {
	t.Run("without a leader", func(t *testing.T) {
		story.Run(t, func(s *story.Stage) {
			key := s.Create("osaka-3")
			silence(s, "osaka-3")
			s.Machine("osaka-3").Kill()
			expectShortAttempts(s, key)
		})
	})
	t.Run("with a leader that waits for its partner", func(t *testing.T) {
		story.Run(t, func(s *story.Stage) {
			key := s.Create("osaka-2")
			for range 2 { // the first move makes the shelves partners
				op := s.WriteOp(s.Create("osaka-2"), "1")
				op.Keys = append(op.Keys, s.Create("osaka-3"), s.Create("osaka-3"))
				s.Succeeded(s.Do("osaka-2", op))
			}
			story.Intercept(s, story.All[*wire.Fenced])
			s.Machine("osaka-2").Kill()
			expectShortAttempts(s, key)
		})
	})
}

func TestALeaderThatLosesItsMajorityReportsTheOutage(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.Create("osaka-3"), replica.GroupID(s.Shelf("osaka-3"))
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == id && l.To.Name == "osaka-3" })
		write := s.Submit("virginia-2", s.WriteOp(key, "1"))
		s.Advance(1500 * time.Millisecond)
		if write.Outcome.Status != object.TimedOut {
			t.Errorf("after 1.5 s: %+v", write)
		}
	})
}

func TestAFailoverEndsNoAttempt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		s.Machine("osaka-3").Crash()
		var calls []*story.Pending
		for range 20 {
			calls = append(calls, s.Read("virginia-2", key), s.Submit("virginia-2", s.WriteOp(key, "1")))
			s.Advance(100 * time.Millisecond)
		}
		s.Finish(calls...)
	})
}

// The third voter's turn to campaign comes 0.2 s after the second's.
func TestAFailoverPastADeadSuccessorEndsNoAttempt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.Create("osaka-3"), s.Shelf("osaka-3")
		reports := story.Watch(s, func(l story.Sent[*wire.Outage]) bool { return l.Message.Shelf == id })
		for _, voter := range s.Atlas().Shelf(id).Voters[:2] {
			s.MachineOf(voter).Crash()
		}
		s.Finish(s.Read("virginia-2", key), s.Submit("virginia-2", s.WriteOp(key, "1")))
		if reports.Any() {
			t.Error("an outage was reported")
		}
	})
}

func TestAnOldAttemptOutlastsTheReportOfAFailover(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		resume := s.Stall("osaka-3")
		write := s.Submit("seoul-3", s.WriteOp(key, "1"))
		s.Advance(1500 * time.Millisecond)
		doubts := story.Intercept(s, story.All[*wire.ServiceProbe])
		s.Inject(s.Machine("seoul-1"), s.Machine("seoul-3"), &wire.Outage{Shelf: s.Shelf("osaka-3"), Term: 2, For: time.Second})
		s.Advance(200 * time.Millisecond)
		if !doubts.Any() {
			t.Fatal("the report was not believed")
		}
		s.Inject(s.Machine("osaka-3"), s.Machine("seoul-3"), &wire.InService{Shelf: s.Shelf("osaka-3")})
		resume()
		s.Finish(write)
	})
}

func TestAVoterThatHasLostTouchStrandsNoShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.Create("osaka-3"), s.Shelf("osaka-3")
		deaf := s.MachineOf(s.Atlas().Shelf(id).Voters[4])
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(id) && l.To == deaf
		})
		reports := story.Watch(s, story.All[*wire.Outage])
		warnings := story.Watch(s, func(l story.Sent[*wire.Read]) bool { return l.Message.Route.Stranded })
		for range 30 {
			s.Expect("virginia-2", key, "0")
			s.Advance(100 * time.Millisecond)
		}
		if !reports.Any() || warnings.Any() {
			t.Errorf("%d reports of an outage led to %d warnings", len(reports.Seen), len(warnings.Seen))
		}
	})
}

func TestAnObjectDoesNotFollowItsUserToAShelfThatItsHolderCannotReach(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		cut := story.Intercept(s, func(l story.Sent[wire.Message]) bool { return l.From.Region == "frankfurt" && l.To.Name == "seoul-3" })
		parcels := story.Watch(s, story.Carries(key))
		for range 8 {
			s.Submit("seoul-3", s.WriteOp(key, "1"))
			s.Advance(300 * time.Millisecond)
		}
		if parcels.Any() {
			t.Fatal("it was sent")
		}
		s.Expect("frankfurt-1", key, "1")
		cut.End()
		for range 8 {
			s.MustPut("seoul-3", key, "2")
		}
		if holder := s.Holder(key); holder.Name != "seoul-3" {
			t.Errorf("once it could go, it is at %s", holder)
		}
	})
}

func TestAProxyThatWasPausedReportsNoOutage(t *testing.T) {
	for _, pause := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) { reportNoOutageAfter(t, pause) })
	}
}

func reportNoOutageAfter(t *testing.T, pause time.Duration) {
	story.Run(t, func(s *story.Stage) {
		id := s.Shelf("osaka-3")
		paused := s.MachineOf(s.Atlas().Shelf(id).Voters[4])
		unread := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.To == paused })
		reports := story.Watch(s, func(l story.Sent[*wire.Outage]) bool { return l.From == paused && l.Message.Shelf == id })
		s.Advance(200 * time.Millisecond) // or it would wake to the heartbeats that were on their way
		paused.Pause()
		s.Advance(pause)
		paused.Resume()
		s.Advance(100 * time.Millisecond)
		unread.End()
		s.Advance(2 * time.Second)
		if reports.Any() {
			t.Error("it took its own silence for its leader's")
		}
	})
}

func TestAProxyThatIsCutOffSendsClientsElsewhereWithinASecond(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("tokyo-2")
		s.Isolate(s.In("osaka")...)
		early := s.Read("osaka-2", key)
		s.Advance(time.Second)
		late := s.Read("osaka-2", key)
		s.Advance(time.Millisecond)
		for _, c := range []*story.Pending{early, late} {
			if c.Outcome.Status != object.Unavailable || !c.RetryAtOnce {
				t.Errorf("after a second: %+v", c)
			}
		}
	})
}

func TestARequestHasLessTimeLeftAtEachHop(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		hops := story.Watch(s, story.All[*wire.OpRequest])
		op := s.WriteOp(key, "2")
		op.Keys = append(op.Keys, s.Create("osaka-1"), s.Create("osaka-2"))
		s.Succeeded(s.Do("frankfurt-2", op))
		last := hops.Seen[len(hops.Seen)-1]
		if spent := sim.Timeout - last.Message.Left; last.From.Region != "osaka" || spent < 50*time.Millisecond {
			t.Errorf("when %s sent it on, it had spent %v", last.From, spent)
		}
	})
}

// Asking which of them are missing would keep their objects out of reach for another round trip.
func TestANewLeaderSendsItsWholeOutboxAtOnce(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		var keys []object.Key
		for range 20 {
			keys = append(keys, s.Create("osaka-3"))
		}
		lost := story.Intercept(s, story.All[*wire.Parcel])
		for _, key := range keys {
			s.Submit("frankfurt-2", s.WriteOp(key, "1"))
			s.Advance(30 * time.Millisecond)
		}
		s.Machine("osaka-3").Kill()
		lost.End()
		story.Intercept(s, story.All[*wire.Taken])
		sent := story.Watch(s, story.All[*wire.Parcel])
		s.Await("a parcel", sent.Any)
		if !slices.ContainsFunc(sent.Seen, story.Carries(keys[0])) {
			t.Errorf("the first is not among the %d that were sent", len(sent.Seen))
		}
	}, story.Pull)
}
