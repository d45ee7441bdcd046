package story_test

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// reportFull makes a holder's answers late, and tell of long waits, since simulated proxies are never short of time.
func reportFull(s *story.Stage, holder string) (end func()) {
	return story.Intercept(s, func(m story.Sent[*wire.Answer]) bool {
		if m.From.Name != holder || m.From == m.To || m.Message.Waited > admission.Target {
			return false
		}
		answer := *m.Message
		answer.Waited = 100 * admission.Target
		s.After(20*time.Millisecond, func() { s.Inject(m.From, m.To, &answer) })
		return true
	}).End
}

// queueUp makes osaka-2 serve 250 of osaka-1's operations a second. Their answers wait as they would in its work queue.
func queueUp(s *story.Stage) {
	const holder, origin = "osaka-2", "osaka-1"
	type waiter struct {
		story.Sent[*wire.Answer]
		since, turn time.Duration
	}
	var queue []waiter
	priorities, served := map[uint64]object.Priority{}, map[uint64]bool{}
	story.Watch(s, func(m story.Sent[*wire.OpRequest]) bool {
		if m.From.Name == origin {
			priorities[m.Message.ReplyTo.RequestID] = m.Message.Route.Priority
		}
		return false
	})
	story.Intercept(s, func(m story.Sent[*wire.Answer]) bool {
		id := m.Message.RequestID
		if m.From.Name != holder || m.To.Name != origin || served[id] {
			return false
		}
		queue = append(queue, waiter{m, s.Now(), s.Now() + time.Duration(priorities[id])*admission.Step})
		slices.SortStableFunc(queue, func(a, b waiter) int { return cmp.Compare(a.turn, b.turn) })
		return true
	})
	var serve func()
	serve = func() {
		if len(queue) > 0 {
			first, answer := queue[0], *queue[0].Message
			queue = queue[1:]
			answer.Waited = s.Now() - first.since
			served[answer.RequestID] = true
			s.Inject(first.From, first.To, &answer)
		}
		s.After(4*time.Millisecond, serve)
	}
	serve()
}

// anchor lets a millisecond pass, in which an object's holder uses it, so that it does not move to another origin.
func anchor(s *story.Stage, key object.Key) {
	s.Submit("osaka-2", s.WriteOp(key, "0"))
	s.Advance(time.Millisecond)
}

func TestWhatIsRefusedAtAWindowNeverTakesEffect(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin = "osaka-1"
		key, other := s.Create("osaka-2"), s.Create("osaka-3")
		s.MustPut(origin, key, "0")
		before := s.Get("osaka-2", key).Outcome.Got[0].Version
		relieve := reportFull(s, "osaka-2")
		left := story.Watch(s, story.All[*wire.OpRequest])
		writes := map[object.OpID]*story.Pending{}
		for range 2000 {
			op := s.WriteOp(key, "1")
			writes[op.ID] = s.Submit(origin, op)
			anchor(s, key)
		}
		s.MustPut(origin, other, "1")
		relieve()
		s.Advance(3 * time.Second)
		ran := 0
		for _, c := range writes {
			if c.Outcome.Status == object.Succeeded {
				ran++
			} else if c.Outcome.Status != object.Overloaded || c.RetryAfter == 0 {
				t.Fatalf("one got %+v", c)
			}
		}
		for _, l := range left.Seen {
			if c := writes[l.Message.Op.ID]; c != nil {
				s.Succeeded(c.Answer)
			}
		}
		if changes := int(s.Get("osaka-2", key).Outcome.Got[0].Version - before); changes != ran+len(writes) || ran == 0 || ran > len(writes)/2 {
			t.Errorf("%d of %d succeeded, beside as many of the holder's own, and the object changed %d times", ran, len(writes), changes)
		}
		s.Finish(s.Submit(origin, s.WriteOp(key, "2")), s.Submit(origin, s.WriteOp(key, "3")))
	})
}

// contest has two kinds of calls compete for a full holder, and counts the successes of each.
func contest(s *story.Stage, function string, adjust func(*object.Operation)) (plain, others int) {
	s.Deploy("osaka-1", "shop", "def look(objects, args):\n    pass\ndef buy(objects, args):\n    pass\npriority('buy', 'high')\n")
	key := s.Create("osaka-2")
	queueUp(s)
	var calls [2][]*story.Pending
	for n := range 3000 {
		op := s.Call("shop", "look", []object.Key{key}, nil, nil)
		kind := bits.OnesCount(uint(n)) % 2 // if they alternated, the holder's even pace would favour one kind
		if kind == 1 {
			op.Call.Function = function
			adjust(op)
		}
		calls[kind] = append(calls[kind], s.Submit("osaka-1", op))
		anchor(s, key)
	}
	var succeeded [2]int
	for kind := range calls {
		for _, c := range calls[kind][100:] { // the first find the window open
			if c.Answered && c.Outcome.Status == object.Succeeded {
				succeeded[kind]++
			}
		}
	}
	return succeeded[0], succeeded[1]
}

func TestAModuleDeclaresWhatGoesFirst(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		if looks, buys := contest(s, "buy", func(*object.Operation) {}); looks == 0 || buys < 3*looks {
			t.Errorf("%d looked and %d bought", looks, buys)
		}
	})
}

func TestACallerCanLowerItsPriority(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		if looks, buys := contest(s, "buy", func(op *object.Operation) { op.Priority = object.Low }); buys == 0 || looks < 3*buys {
			t.Errorf("%d looked and %d bought", looks, buys)
		}
	})
}

func TestBackdatedIDsDoNotJumpTheLine(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		n := uint64(0)
		honest, bots := contest(s, "look", func(op *object.Operation) {
			n++
			op.ID = object.NewOpID(op.ID.Time()-5000, 1, n)
		})
		if honest == 0 || 2*bots > 3*honest {
			t.Errorf("%d honest calls ran, and %d backdated ones", honest, bots)
		}
	})
}

func TestShortTimeoutsDoNotCloseAWindowForOthers(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin = "osaka-1"
		key := s.Create("osaka-2")
		s.Expect(origin, key, "0")
		story.Intercept(s, func(m story.Sent[*wire.Answer]) bool { return m.To.Name == origin })
		for range 500 {
			s.Machine(origin).Submit(s.WriteOp(key, "1"), time.Millisecond, story.Ignore)
			anchor(s, key)
		}
		s.Advance(100 * time.Millisecond)
		left := story.Watch(s, func(m story.Sent[*wire.OpRequest]) bool { return m.From.Name == origin })
		for range admission.FirstSize {
			s.Submit(origin, s.WriteOp(key, "2"))
		}
		s.Advance(10 * time.Millisecond)
		if len(left.Seen) < admission.FirstSize {
			t.Errorf("only %d writes have left", len(left.Seen))
		}
	})
}

func TestRequestsLeaveAWindowWithTimeToBeAnswered(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin = "osaka-1"
		key := s.Create("osaka-2")
		s.Expect(origin, key, "0")
		reportFull(s, "osaka-2")
		count := map[object.Status]int{}
		for range 2000 {
			s.Machine(origin).Submit(s.WriteOp(key, "1"), 300*time.Millisecond, func(a node.Answer) { count[a.Outcome.Status]++ })
			anchor(s, key)
		}
		if count[object.TimedOut] > 0 || count[object.Overloaded] == 0 {
			t.Errorf("the outcomes were %v", count)
		}
	})
}
