package story_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestWhatPassesNoWindowHasNoHighPriority(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		reads := story.Watch(s, func(m story.Sent[*wire.Read]) bool { return m.Message.Route.Priority == object.High })
		calls := story.Watch(s, func(m story.Sent[*wire.OpRequest]) bool { return m.Message.Route.Priority == object.High })
		page(s, "osaka-1", node.Query{Limit: 1000})
		op := s.Call("no", "such", []object.Key{key}, nil, nil)
		op.Priority = object.Low
		s.Do("osaka-1", op)
		if reads.Any() || calls.Any() {
			t.Errorf("%d reads of a listing, and %d calls of an unknown procedure, were sent as high", len(reads.Seen), len(calls.Seen))
		}
	})
}

func TestABurstForAnIdleHolderAbroadIsServed(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("virginia-2")
		s.Expect("osaka-1", key, "0")
		var reads []*story.Pending
		for range 2000 {
			reads = append(reads, s.Read("osaka-1", key))
			s.Advance(time.Millisecond)
		}
		s.Advance(3 * time.Second)
		refused, longest := 0, time.Duration(0)
		for _, r := range reads {
			if r.Outcome.Status != object.Succeeded {
				refused++
				longest = max(longest, r.RetryAfter)
			}
		}
		if refused > 0 {
			t.Errorf("%d of %d reads were refused, for up to %v", refused, len(reads), longest)
		}
	})
}

func TestAFloodGetsNoModestCallerRefused(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin, flood, modest = "osaka-1", 1, 2
		key := s.Create("osaka-2")
		s.Expect(origin, key, "0")
		story.Intercept(s, func(m story.Sent[*wire.Answer]) bool { // a holder that is full, and as slow as one abroad
			if m.To.Name != origin || m.From == m.To || m.Message.Waited != 0 {
				return false
			}
			answer := *m.Message
			answer.Waited = 125 * time.Millisecond
			s.After(250*time.Millisecond, func() { s.Inject(m.From, m.To, &answer) })
			return true
		})
		asked, refused, longest := 0, 0, time.Duration(0)
		for n := range 6000 {
			s.Machine(origin).ReadAs(flood, key, sim.Timeout, story.Ignore)
			if n%370 == 0 && n > 1000 {
				asked++
				s.Machine(origin).ReadAs(modest, key, sim.Timeout, func(a node.Answer) {
					if a.Outcome.Status != object.Succeeded {
						refused++
						longest = max(longest, a.RetryAfter)
					}
				})
			}
			s.Advance(time.Millisecond)
		}
		if refused > 0 {
			t.Errorf("%d of %d were refused, for up to %v", refused, asked, longest)
		}
	})
}

func TestReadsThatWaitForOneShelfKeepNoBuyerFromAnother(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin = "osaka-1"
		s.Deploy(origin, "shop", "def buy(objects, args):\n    pass\npriority('buy', 'high')\n")
		browsed, bought := s.Create("osaka-2"), s.Create("osaka-3")
		s.Expect(origin, browsed, "0")
		s.Expect(origin, bought, "0")
		s.Advance(time.Second)
		story.Intercept(s, func(m story.Sent[*wire.Answer]) bool { return m.From.Name == "osaka-2" && m.To.Name == origin })
		for n := range 16384 {
			s.Machine(origin).ReadAs(object.Caller(n+1), browsed, sim.Timeout, story.Ignore)
		}
		s.Advance(100 * time.Millisecond)
		s.Expect("osaka-3", bought, "0")
		if a := s.Do(origin, s.Call("shop", "buy", []object.Key{bought}, nil, nil)); a.Outcome.Status != object.Succeeded {
			t.Errorf("the buyer got %s: %s", story.Describe(a.Outcome), a.Outcome.Detail)
		}
	})
}

func TestAWatchsReadsHaveNoHighPriority(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		reads := story.Watch(s, func(m story.Sent[*wire.Read]) bool { return m.Message.Route.Priority == object.High })
		w := s.Machine("osaka-1").Watch(key)
		s.Await("a first state", func() bool { return w.Shows(key, "0") })
		if reads.Any() {
			t.Errorf("%d reads were sent as high", len(reads.Seen))
		}
	})
}

func TestAUsersFollowUpCountsAsAUsers(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		s.Deploy("osaka-1", "holds", expirySource+fmt.Sprintf("allow_call('hold', write = [%q])\n", cart))
		wants := story.Watch(s, func(m story.Sent[*wire.Want]) bool { return m.Message.Route.Key == block })
		requests := story.Watch(s, func(m story.Sent[*wire.OpRequest]) bool { return m.Message.Op.RunsFollowUp() })
		hold := s.Call("holds", "hold", []object.Key{cart}, nil, fmt.Appendf(nil, "%q", block))
		hold.Caller, hold.User = 7, &object.User{Subject: "ann"}
		s.Succeeded(s.Do("frankfurt-2", hold))
		s.Advance(3 * time.Second)
		s.Expect("osaka-2", block, "1")
		if wants.Any() && wants.Seen[0].Message.User == 0 || requests.Any() && requests.Seen[0].Message.Op.UserCaller() == 0 {
			t.Error("her expiry's use of the block counts as a service's")
		}
	})
}
