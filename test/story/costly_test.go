package story

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

// loop makes a call whose cost is in its argument. 200,000 turns use up the limit on steps.
func (s *stage) loop(turns string, keys ...object.Key) *object.Operation {
	return s.Call("m", "loop", keys, nil, []byte(turns))
}

const loopSource = "def loop(objects, turns):\n    for _ in range(turns):\n        pass\n    objects[0].value += 1\n"

// spin submits calls that never end, each of which is reckoned at 10 ms.
func (s *stage) spin(at string, calls int, key object.Key) (all []*call) {
	s.Deploy(at, "m", loopSource)
	for range calls {
		all = append(all, s.submit(at, s.loop("1000000000", key)))
	}
	return all
}

func answered(calls []*call) (n int) {
	for _, c := range calls {
		if c.answered {
			n++
		}
	}
	return n
}

func TestACheapCallPassesCostlyOnesOnItsObject(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		costly := s.spin("osaka-2", 32, key)
		s.Advance(100 * time.Millisecond)
		s.succeeded(s.Do("osaka-2", s.loop("10", key)))
		if n := answered(costly); n > 6 {
			t.Errorf("%d costly calls came first", n)
		}
		s.Advance(2 * time.Second)
		for _, c := range costly {
			if c.Outcome.Status != object.Rejected {
				t.Fatalf("a costly call ended as %q", describe(c.Outcome))
			}
		}
	})
}

func TestADeferredCallKeepsNoObjectAndStillRunsOnce(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		s.spin("osaka-2", 32, s.create("osaka-2"))
		deferred := s.submit("osaka-2", s.loop("20000", key))
		s.Advance(50 * time.Millisecond)
		s.put("tokyo-1", key, "10")
		if deferred.answered {
			t.Fatal("the costly call did not wait, or a younger write waited for it")
		}
		s.finish(deferred)
		s.expect("seoul-1", key, "11")
	}, pull)
}

func TestCostlyCallsBeyondTheirShareAreRefusedAtTheOrigin(t *testing.T) {
	tell(t, func(s *stage) {
		key, other := s.create("osaka-2"), s.create("osaka-2")
		s.spin("osaka-3", 40, key)
		s.Advance(700 * time.Millisecond)
		op := s.loop("20000", key)
		left := watch(s, func(l letter[*wire.OpRequest]) bool { return l.m.Op.ID == op.ID })
		if a := s.Do("osaka-3", op); a.Outcome.Status != object.Overloaded || left.any() {
			t.Fatalf("one more is %q, and has left: %v", describe(a.Outcome), left.any())
		}
		s.succeeded(s.Do("osaka-3", s.loop("10", other)))
		stranger := s.loop("10", key)
		stranger.Caller = 7
		s.succeeded(s.Do("osaka-3", stranger))

		s.Advance(2 * time.Second)
		s.succeeded(s.Do("osaka-3", op))
		if resends := s.Machine("osaka-3").Core().Stats().Resends; resends > 0 {
			t.Errorf("%d calls were sent again while they waited for their turn", resends)
		}
	})
}

func TestAFloodOfCostlyCallsIsRefusedWhateverItsKeys(t *testing.T) {
	tell(t, func(s *stage) {
		key, other := s.create("osaka-2"), s.create("osaka-2")
		s.spin("osaka-2", 80, key)
		s.Advance(20 * time.Millisecond)
		if a := s.Do("osaka-2", s.loop("20000", other)); a.Outcome.Status != object.Overloaded {
			t.Errorf("one more is %q", describe(a.Outcome))
		}
	})
}

func TestARetryWithANewTokenGetsItsReceipt(t *testing.T) {
	tell(t, func(s *stage) {
		op := s.write(s.create("osaka-2"), "1")
		s.succeeded(s.Do("osaka-2", op))
		retry := *op
		retry.Caller++
		s.succeeded(s.Do("osaka-2", &retry))
	})
}

// The operation is made to crash each leader that gets it. They come back two seconds later.
func TestAnOperationThatFellsLeadersIsNotSentToEverySuccessor(t *testing.T) {
	tell(t, func(s *stage) {
		const origin = "frankfurt-1"
		key := s.create("osaka-2")
		s.expect(origin, key, "0")
		op, felled := s.write(key, "1"), 0
		down := map[*sim.Machine]bool{}
		poison := intercept(s, func(l letter[*wire.OpRequest]) bool {
			if l.m.Op.ID != op.ID || l.to.Region == "frankfurt" {
				return false
			}
			if victim := l.to; !down[victim] {
				felled++
				down[victim] = true
				s.After(0, victim.Crash)
				s.After(2*time.Second, victim.Restart)
			}
			return true
		})
		if a := s.Do(origin, op); a.Outcome.Status != object.TimedOut || felled != 2 {
			t.Fatalf("the first attempt is %q, and felled %d leaders", describe(a.Outcome), felled)
		}
		s.settle()
		s.expect(origin, key, "0")
		clear(down)
		if a := s.Do(origin, op); a.Outcome.Status != object.TimedOut || felled != 3 {
			t.Fatalf("the second attempt is %q, and %d leaders have fallen", describe(a.Outcome), felled)
		}
		if a := s.Do(origin, op); a.Outcome.Status != object.Overloaded || a.RetryAfter == 0 {
			t.Fatalf("the third attempt is %q", describe(a.Outcome))
		}
		poison.end()
		s.Advance(10 * time.Second)
		s.succeeded(s.Do(origin, op))
	})
}
