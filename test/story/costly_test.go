package story_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// loop makes a call whose cost is in its argument. 200,000 turns use up the limit on steps.
func loop(s *story.Stage, turns string, keys ...object.Key) *object.Operation {
	return s.Call("m", "loop", keys, nil, []byte(turns))
}

const loopSource = "def loop(objects, turns):\n    for _ in range(turns):\n        pass\n    objects[0].value += 1\n"

// spin submits calls that never end, each of which is reckoned at 10 ms.
func spin(s *story.Stage, at string, calls int, key object.Key) (all []*story.Pending) {
	s.Deploy(at, "m", loopSource)
	for range calls {
		all = append(all, s.Submit(at, loop(s, "1000000000", key)))
	}
	return all
}

func answered(calls []*story.Pending) (n int) {
	for _, c := range calls {
		if c.Answered {
			n++
		}
	}
	return n
}

func TestACheapCallPassesCostlyOnesOnItsObject(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		costly := spin(s, "osaka-2", 32, key)
		s.Advance(100 * time.Millisecond)
		s.Succeeded(s.Do("osaka-2", loop(s, "10", key)))
		if n := answered(costly); n > 6 {
			t.Errorf("%d costly calls came first", n)
		}
		s.Advance(2 * time.Second)
		for _, c := range costly {
			if c.Outcome.Status != object.Rejected {
				t.Fatalf("a costly call ended as %q", story.Describe(c.Outcome))
			}
		}
	})
}

// Each call is reckoned at 0.27 ms, so a round has room for fewer than a hundred.
func TestAnotherCallerPassesAFloodOfAlmostCostlyCalls(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin, calls = "osaka-2", 400
		key := s.Create(origin)
		s.Deploy(origin, "m", loopSource)
		var all []*story.Pending
		for range calls {
			all = append(all, s.Submit(origin, loop(s, "4500", key)))
		}
		reset := s.WriteOp(key, "0")
		reset.Caller = 7
		s.Finish(append(all, s.Submit(origin, reset))...)
		later, err := strconv.Atoi(string(s.Succeeded(s.Get(origin, key)).Outcome.Got[0].JSON))
		if err != nil || later < calls-100 {
			t.Errorf("%d calls came first (%v)", calls-later, err)
		}
	})
}

// Calls that wait for objects have passed their windows and the work queue. When the
// objects arrive together, only a round's overtime lets another caller pass them.
func TestAnotherCallerPassesAFloodWhoseObjectsArriveTogether(t *testing.T) {
	for _, phase := range []time.Duration{0, 25 * time.Millisecond, 50 * time.Millisecond, 75 * time.Millisecond} { // a tick can help the other caller by chance
		t.Run(phase.String(), func(t *testing.T) { passFlood(t, phase) })
	}
}

func passFlood(t *testing.T, phase time.Duration) {
	story.Run(t, func(s *story.Stage) {
		const origin = "osaka-2"
		key := s.Create(origin)
		s.Deploy(origin, "m", loopSource)
		var remote []object.Key // one on each shelf, since each has a window of its own
		for _, m := range s.Machines() {
			if m.Name != origin {
				remote = append(remote, s.Create(m.Name))
				s.Expect(origin, remote[len(remote)-1], "0")
			}
		}
		s.MustSettle()

		parcels := story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool { return l.To.Name == origin })
		var all []*story.Pending
		for _, other := range remote[1:] {
			for range admission.FirstSize {
				all = append(all, s.Submit(origin, loop(s, "4500", key, other)))
			}
		}
		calls := len(all)
		for _, other := range remote[1:] {
			s.Await("a parcel for the flood", func() bool { return slices.ContainsFunc(parcels.Seen, story.Carries(other)) })
		}
		reset := s.Write(map[object.Key]string{key: "0", remote[0]: "0"})
		reset.Caller = 7
		all = append(all, s.Submit(origin, reset))
		s.Await("the other caller's parcel", func() bool { return slices.ContainsFunc(parcels.Seen, story.Carries(remote[0])) })
		s.Advance(phase)
		parcels.End()
		parcels.Deliver(s)
		s.Finish(all...)
		later, err := strconv.Atoi(string(s.Succeeded(s.Get(origin, key)).Outcome.Got[0].JSON))
		if err != nil || later < calls-100 {
			t.Errorf("%d calls came first (%v)", calls-later, err)
		}
	}, story.Pull)
}

func TestADeferredCallKeepsNoObjectAndStillRunsOnce(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		spin(s, "osaka-2", 32, s.Create("osaka-2"))
		deferred := s.Submit("osaka-2", loop(s, "20000", key))
		s.Advance(50 * time.Millisecond)
		s.MustPut("tokyo-1", key, "10")
		if deferred.Answered {
			t.Fatal("the costly call did not wait, or a younger write waited for it")
		}
		s.Finish(deferred)
		s.Expect("seoul-1", key, "11")
	}, story.Pull)
}

func TestCostlyCallsBeyondTheirShareAreRefusedAtTheOrigin(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, other := s.Create("osaka-2"), s.Create("osaka-2")
		spin(s, "osaka-3", 40, key)
		ofDeploy := s.Machine("osaka-3").Core().Stats().Resends // it may wait a second for the proxies' reports
		s.Advance(700 * time.Millisecond)
		op := loop(s, "20000", key)
		left := story.Watch(s, func(l story.Sent[*wire.OpRequest]) bool { return l.Message.Op.ID == op.ID })
		if a := s.Do("osaka-3", op); a.Outcome.Status != object.Overloaded || left.Any() {
			t.Fatalf("one more is %q, and has left: %v", story.Describe(a.Outcome), left.Any())
		}
		s.Succeeded(s.Do("osaka-3", loop(s, "10", other)))
		stranger := loop(s, "10", key)
		stranger.Caller = 7
		s.Succeeded(s.Do("osaka-3", stranger))

		s.Advance(2 * time.Second)
		s.Succeeded(s.Do("osaka-3", op))
		if resends := s.Machine("osaka-3").Core().Stats().Resends - ofDeploy; resends > 0 {
			t.Errorf("%d calls were sent again while they waited for their turn", resends)
		}
	})
}

func TestAFloodOfCostlyCallsIsRefusedWhateverItsKeys(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, other := s.Create("osaka-2"), s.Create("osaka-2")
		spin(s, "osaka-2", 80, key)
		s.Advance(20 * time.Millisecond)
		if a := s.Do("osaka-2", loop(s, "20000", other)); a.Outcome.Status != object.Overloaded {
			t.Errorf("one more is %q", story.Describe(a.Outcome))
		}
	})
}

func TestARetryWithANewTokenGetsItsReceipt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		op := s.WriteOp(s.Create("osaka-2"), "1")
		s.Succeeded(s.Do("osaka-2", op))
		retry := *op
		retry.Caller++
		s.Succeeded(s.Do("osaka-2", &retry))
	})
}

// The operation is made to crash each leader that gets it. They come back two seconds later.
func TestAnOperationThatFellsLeadersIsNotSentToEverySuccessor(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin = "frankfurt-1"
		key := s.Create("osaka-2")
		s.Expect(origin, key, "0")
		op, felled := s.WriteOp(key, "1"), 0
		down := map[*sim.Machine]bool{}
		poison := story.Intercept(s, func(l story.Sent[*wire.OpRequest]) bool {
			if l.Message.Op.ID != op.ID || l.To.Region == "frankfurt" {
				return false
			}
			if victim := l.To; !down[victim] {
				felled++
				down[victim] = true
				s.After(0, victim.Crash)
				s.After(2*time.Second, victim.Restart)
			}
			return true
		})
		if a := s.Do(origin, op); a.Outcome.Status != object.TimedOut || felled != 2 {
			t.Fatalf("the first attempt is %q, and felled %d leaders", story.Describe(a.Outcome), felled)
		}
		s.MustSettle()
		s.Expect(origin, key, "0")
		clear(down)
		if a := s.Do(origin, op); a.Outcome.Status != object.TimedOut || felled != 3 {
			t.Fatalf("the second attempt is %q, and %d leaders have fallen", story.Describe(a.Outcome), felled)
		}
		if a := s.Do(origin, op); a.Outcome.Status != object.Overloaded || a.RetryAfter == 0 {
			t.Fatalf("the third attempt is %q", story.Describe(a.Outcome))
		}
		poison.End()
		s.Advance(10 * time.Second)
		s.Succeeded(s.Do(origin, op))
	})
}
