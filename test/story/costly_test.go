package story_test

import (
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

// An origin's window lets only a few calls of a flood through at once. With enough
// origins all of them reach the holder, and its rounds alone must let another caller pass.
func TestAnotherCallerPassesAFloodThroughManyOrigins(t *testing.T) {
	t.Parallel()
	const calls = 400
	const origins = calls / admission.FirstSize
	s := story.Sized(t, 3, (origins+2)/3)
	proxies := s.Machines()
	holder, other := proxies[origins], proxies[origins+1]
	key := s.Create(holder.Name)
	s.Deploy(holder.Name, "m", loopSource)
	s.MustSettle()

	// The requests are held back, so that they arrive together, the other caller's last.
	held := story.Intercept(s, func(l story.Sent[*wire.OpRequest]) bool { return l.To == holder })
	var all []*story.Pending
	for i := range calls {
		all = append(all, s.Submit(proxies[i%origins].Name, loop(s, "4500", key)))
	}
	s.Advance(10 * time.Millisecond)
	reset := s.WriteOp(key, "0")
	reset.Caller = 7
	all = append(all, s.Submit(other.Name, reset))
	s.Advance(10 * time.Millisecond)
	held.End()
	if len(held.Seen) != len(all) || held.Seen[calls].Message.Op.ID != reset.ID {
		t.Fatalf("%d of %d requests have left for the holder, or the other caller's is not the last", len(held.Seen), len(all))
	}
	held.Deliver(s)
	s.Finish(all...)
	later, err := strconv.Atoi(string(s.Succeeded(s.Get(holder.Name, key)).Outcome.Got[0].JSON))
	if err != nil || later < calls-100 {
		t.Errorf("%d calls came first (%v)", calls-later, err)
	}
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
