package story_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// longestTurn has a modest caller send one burst to a holder that is full for a moment, and returns her latest turn.
// Another caller may meanwhile flood a different holder through the same proxy.
func longestTurn(s *story.Stage, flooded bool) (longest time.Duration) {
	const origin, flood, modest, usual = "osaka-1", 1, 2, 3
	theirs, hers, local := s.Create("osaka-2"), s.Create("osaka-3"), s.Create(origin)
	s.Expect(origin, theirs, "0")
	s.Expect(origin, hers, "0")
	reportFull(s, "osaka-2")
	for n := range 7000 {
		s.Machine(origin).ReadAs(usual, local, sim.Timeout, story.Ignore) // the proxy lets in 1,000 a second anyhow
		if flooded {
			s.Machine(origin).ReadAs(flood, theirs, sim.Timeout, story.Ignore)
		}
		if n == 5000 {
			s.After(1500*time.Millisecond, reportFull(s, "osaka-3"))
		}
		if n >= 5000 && n < 5500 && n%2 == 0 {
			s.Machine(origin).ReadAs(modest, hers, sim.Timeout, func(a node.Answer) {
				if a.Outcome.Status == object.Overloaded {
					longest = max(longest, a.RetryAfter)
				}
			})
		}
		s.Advance(time.Millisecond)
	}
	return longest
}

// docs/overload.md: "Within a priority, callers get equal shares". Our clients give up at once if their turn is over 30 s away.
func TestAFloodOfOneHolderTakesNoTurnsFromACallerOfAnother(t *testing.T) {
	t.Parallel()
	alone, beside := longestTurn(story.Sized(t, 5, 3), false), longestTurn(story.Sized(t, 5, 3), true)
	if alone == 0 {
		t.Fatal("the story needs her to be refused")
	}
	if beside > 2*alone+2*time.Second {
		t.Errorf("alone she is asked back within %v, and beside the flood within %v", alone.Round(time.Millisecond), beside)
	}
}

// docs/overload.md: "Within a priority, callers get equal shares, by what their requests cost."
// Each shopper asks once. One in ten has 300 bytes of args, which makes her call a quarter dearer.
func TestAShopperWithALongerBasketGetsHerShareOfARush(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "shop", "def buy(objects, args):\n    pass\npriority('buy', 'high')\nallow_call('buy', write = ['*'])\n")
		key := s.Create("osaka-2")
		queueUp(s)
		var asked, served [2]int
		for n := range 12_000 { // 1,000 a second, of which the holder serves 250
			kind, args := 0, "1"
			if n%10 == 0 {
				kind, args = 1, filler("y", 300)
			}
			op := s.Call("shop", "buy", []object.Key{key}, nil, []byte(args))
			op.Caller, op.User = object.Caller(n+1), &object.User{Subject: fmt.Sprint(n)}
			s.Machine("osaka-1").Submit(op, sim.Timeout, func(a node.Answer) {
				if n >= 2000 && n < 11_000 { // the first find the window open, and the last the rush over
					asked[kind]++
					if a.Outcome.Status == object.Succeeded {
						served[kind]++
					}
				}
			})
			anchor(s, key)
		}
		s.Advance(3 * time.Second)
		t.Logf("served: %d of %d with short args, %d of %d with 300 bytes", served[0], asked[0], served[1], asked[1])
		if served[0] == 0 || 2*served[1]*asked[0] < served[0]*asked[1] {
			t.Error("those whose calls cost a quarter more were served less than half as often")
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
