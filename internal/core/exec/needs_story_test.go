package exec_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A pointer is a list of keys, of which the first is the one that it points to.
const pointers = `
def follow(objects, args, ctx):
    target = ctx.need(write = objects[-1].value[:1])[0]
    target.value += 1
    return target.key

def peek(objects, args, ctx):
    return ctx.need(read = objects[0].value[:1])[0].value

def peek_at_all(objects, args, ctx):
    ctx.need(read = objects[0].value)

def turn(objects, args):
    objects[0].value.append(objects[0].value.pop(0))

def follow_slowly(objects, args, ctx):
    for _ in range(150000):
        pass
    return follow(objects, args, ctx)

def take(objects, args, ctx):
    follow(objects, args, ctx)
    turn(objects, args)

def follow_later(objects, args, ctx):
    ctx.later(0, "p.follow", read = [objects[0].key])

def add_to(objects, keys, ctx):
    objects[0].value += 1
    for key in keys:
        ctx.need(write = [key])[0].value += 1

def chase_later(objects, args, ctx):
    ctx.later(0, "p.chase_the_clock", write = [objects[0].key])

def chase_the_clock(objects, args, ctx):
    ctx.need(write = ["at/%d@%s" % (ctx.now, region) for region in ("osaka", "frankfurt")])
`

func underBothPlacements(t *testing.T, play func(s *story.Stage)) {
	t.Parallel()
	for name, settings := range map[string][]story.Setting{"adaptive": nil, "pull": {story.Pull}} {
		t.Run(name, func(t *testing.T) { withPointers(t, play, settings...) })
	}
}

func withPointers(t *testing.T, play func(s *story.Stage), settings ...story.Setting) {
	story.Run(t, func(s *story.Stage) {
		if result := s.Deploy("osaka-1", "p", pointers); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
		s.Advance(time.Second)
		play(s)
	}, settings...)
}

func asJSON(keys ...object.Key) []byte {
	text, _ := json.Marshal(keys)
	return text
}

func pointer(s *story.Stage, at string, to ...object.Key) object.Key {
	key := s.UnusedKey(at)
	s.MustPut(at, key, string(asJSON(to...)))
	s.Advance(2 * time.Second)
	return key
}

func callOn(s *story.Stage, function string, write ...object.Key) *object.Operation {
	return s.Call("p", function, write, nil, nil)
}

func TestARetryThatWouldFindOtherKeysGetsTheFirstOutcome(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		a, b := s.Create("tokyo-2"), s.Create("seoul-2")
		p := pointer(s, "osaka-2", a, b)
		op := callOn(s, "follow", p)
		first := s.Succeeded(s.Do("osaka-2", op)).Outcome
		s.Succeeded(s.Do("seoul-2", callOn(s, "turn", p)))
		again := s.Succeeded(s.Do("seoul-2", op)).Outcome
		if !slices.Equal(again.Found, []object.Key{a}) || len(again.Versions) != 2 || !slices.Equal(again.Versions, first.Versions) {
			s.T.Errorf("first %+v, and then %+v", first, again)
		}
		s.Expect("osaka-1", a, "1")
		s.Expect("osaka-1", b, "0")
	})
}

func TestTwoCopiesThatGatherDifferentKeysRunOnce(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		a, b := s.Create("tokyo-2"), s.Create("seoul-2")
		p := pointer(s, "osaka-2", a, b)
		op, handedBack := callOn(s, "follow", p), story.Intercept(s, story.All[*wire.Needs])
		slow := s.Submit("osaka-3", op)
		s.Await("the keys that it finds", handedBack.Any)
		s.Succeeded(s.Do("osaka-2", callOn(s, "turn", p)))
		handedBack.End()
		quick := s.Submit("osaka-2", op)
		handedBack.Deliver(s)
		s.Finish(slow, quick)
		if !slices.Equal(slow.Outcome.Found, []object.Key{b}) || !slices.Equal(quick.Outcome.Found, []object.Key{b}) {
			s.T.Errorf("the copies found %v and %v", slow.Outcome.Found, quick.Outcome.Found)
		}
		s.Expect("osaka-1", a, "0")
		s.Expect("osaka-1", b, "1")
	})
}

func TestACallThatFindsItsKeysIsAsQuickAsOneThatNamesThem(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		wait := func(named bool) time.Duration {
			block := s.Create("frankfurt-2")
			for range 30 { // a busy object does not come when it is wanted
				s.Submit("frankfurt-2", s.WriteOp(block, "0"))
			}
			keys := []object.Key{pointer(s, "osaka-2", block)}
			for range 30 {
				s.Submit("frankfurt-2", s.WriteOp(block, "0"))
			}
			if named {
				keys = []object.Key{block, keys[0]}
			}
			began := s.Now()
			s.Succeeded(s.Do("osaka-3", callOn(s, "follow", keys...)))
			return s.Now() - began
		}
		if named, found := wait(true), wait(false); found > named+10*time.Millisecond {
			t.Errorf("naming the keys takes %v of simulated time, and finding them %v", named, found)
		}
	})
}

// keepTurning points a pointer at a key that it has never had, every 20 ms.
func keepTurning(s *story.Stage, p object.Key, targets []object.Key) (turns *[]*story.Pending) {
	turns = new([]*story.Pending)
	for i := range targets {
		s.After(time.Duration(i)*20*time.Millisecond, func() { *turns = append(*turns, s.Insist("osaka-2", callOn(s, "turn", p))) })
	}
	return turns
}

func manyObjects(s *story.Stage, at string, count int) (keys []object.Key) {
	for range count {
		keys = append(keys, s.UnusedKey(at))
		s.MustPut(at, keys[len(keys)-1], "0")
	}
	return keys
}

func TestACallWhoseKeysOthersKeepChangingDoesNotStarve(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		targets := manyObjects(s, "frankfurt-2", 250)
		p := pointer(s, "osaka-2", targets...)
		turns := keepTurning(s, p, targets)
		s.Advance(500 * time.Millisecond)
		s.Succeeded(s.Do("osaka-2", callOn(s, "follow", p)))
		if len(*turns) > len(targets)/2 {
			s.T.Errorf("the call ran only after %d of %d turns", len(*turns), len(targets))
		}
		s.Advance(6 * time.Second)
		s.Finish(*turns...)
	})
}

func TestACostlyCallWhoseKeysKeepChangingDoesNotStarve(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		targets := manyObjects(s, "tokyo-2", 250)
		p, others := pointer(s, "osaka-2", targets...), pointer(s, "osaka-2", s.Create("osaka-2"))
		turns := keepTurning(s, p, targets)
		for i := range 600 { // so that it always has to wait for its turn
			op := callOn(s, "follow_slowly", others)
			op.Caller = object.Caller(1 + i%10)
			s.After(time.Duration(i)*8*time.Millisecond, func() { s.Submit("osaka-2", op) })
		}
		s.Advance(500 * time.Millisecond)
		s.Succeeded(s.Do("osaka-2", callOn(s, "follow_slowly", p)))
		if len(*turns) > len(targets)*3/4 {
			t.Errorf("the call ran only after %d of %d turns", len(*turns), len(targets))
		}
	}, story.Pull) // so that the pointer does not go to its targets
}

func TestACallThatCannotReachAnObjectStopsHoldingOthersUp(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		targets := manyObjects(s, "frankfurt-2", 50)
		p, wanted := pointer(s, "osaka-2", targets...), map[object.Key]bool{}
		lost := story.Intercept(s, func(m story.Sent[*wire.Want]) bool {
			wanted[m.Message.Route.Key] = true
			return len(wanted) > 2
		})
		keepTurning(s, p, targets)
		s.Advance(200 * time.Millisecond)
		stuck := s.Submit("osaka-2", callOn(s, "follow", p))
		s.Await("its third key", lost.Any)
		turn := s.Insist("osaka-3", callOn(s, "turn", p))
		s.Advance(time.Second)
		if turn.Answered {
			t.Fatal("the call does not insist")
		}
		s.Advance(time.Second)
		if !turn.Answered || stuck.Answered {
			t.Errorf("the turn is answered: %v; the call: %v", turn.Answered, stuck.Answered)
		}
	})
}

func TestCallsThatFindEachOthersKeysDoNotDeadlock(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		proxies := []string{"osaka-2", "frankfurt-2", "seoul-2", "tokyo-2"}
		var ring []object.Key
		for _, at := range proxies {
			ring = append(ring, s.Create(at))
		}
		var calls []*story.Pending
		for i := range 40 {
			calls = append(calls, s.Insist(proxies[i%4], s.Call("p", "add_to", ring[i%4:][:1], nil, asJSON(ring[(i+1)%4], ring[(i+2)%4]))))
		}
		s.Finish(calls...)
		for _, key := range ring {
			s.Expect("osaka-1", key, "30")
		}
	})
}

func TestAFollowUpAndACallThatOnlyReadsFindKeys(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		a := s.Create("frankfurt-2")
		p := pointer(s, "osaka-2", a)
		s.Succeeded(s.Do("osaka-2", callOn(s, "follow_later", p)))
		s.Advance(5 * time.Second)
		if got := s.Succeeded(s.Do("seoul-1", s.Call("p", "peek", nil, []object.Key{p}, nil))).Outcome.Result; string(got) != "1" {
			s.T.Errorf("it sees %s", got)
		}
	})
}

func TestAFoundKeyMustBeWithinTheTokensPrefixesAndInAKnownRegion(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		near, far := s.Create("osaka-2"), s.Create("tokyo-2")
		for _, target := range []object.Key{near, far, "a@atlantis"} {
			p := pointer(s, "osaka-2", target)
			op := callOn(s, "follow", p)
			op.Prefixes = []string{string(p), "a"}
			if outcome := s.Do("osaka-3", op).Outcome; !outcome.Error || !strings.HasPrefix(outcome.Detail, "need: ") || len(outcome.Versions) != 1 {
				t.Errorf("%s: %+v", target, outcome)
			}
		}
		s.Expect("osaka-1", near, "0")
		s.Expect("osaka-1", far, "0")
	})
}

func TestABarredKeyMayFollowOneThatIsElsewhere(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		far := s.Create("tokyo-2")
		for _, barred := range []object.Key{"a@atlantis", "outside@osaka"} {
			p := pointer(s, "osaka-2", far, barred)
			op := callOn(s, "peek_at_all", p)
			op.Prefixes = []string{string(p), string(far), "a"}
			if outcome := s.Do("osaka-3", op).Outcome; !outcome.Error || !strings.HasPrefix(outcome.Detail, "need: ") || len(outcome.Versions) != 1 {
				t.Errorf("%s: %+v", barred, outcome)
			}
		}
	})
}

func TestACallThatMakesItsKeysFromTheTimeEndsInAnError(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		if outcome := s.Do("osaka-2", callOn(s, "chase_the_clock", s.Create("osaka-2"))).Outcome; !outcome.Error || !strings.Contains(outcome.Detail, "ctx.now") {
			t.Errorf("%+v", outcome)
		}
		s.Succeeded(s.Do("osaka-2", callOn(s, "chase_later", s.Create("osaka-2"))))
		s.Advance(3 * time.Second)
		if counts := s.FollowUps("osaka-1", wire.FollowUpQuery{}).Counts; counts != (wire.FollowUpCounts{Failed: 1}) {
			t.Errorf("as a follow-up it leaves %+v", counts)
		}
	})
}

func TestACallThatItsFoundKeysWindowTurnsAwayNeverRuns(t *testing.T) {
	withPointers(t, func(s *story.Stage) {
		full, near := s.Create("tokyo-2"), s.Create("osaka-2")
		p := pointer(s, "osaka-2", full, near)
		other := s.Create("osaka-2")
		resume := s.Stall("tokyo-2")
		for range 600 {
			s.Machine("osaka-3").Submit(s.Call("p", "add_to", []object.Key{other, full}, nil, []byte("[]")), sim.Timeout, story.Ignore)
		}
		op := callOn(s, "follow", p)
		firstTry := story.Watch(s, func(m story.Sent[*wire.OpRequest]) bool { return m.Message.Op.ID == op.ID && !m.Message.TurnedAway })
		if outcome := s.Do("osaka-3", op).Outcome; !outcome.Status.Refused() || !firstTry.Any() {
			t.Fatalf("after %d messages: %+v", len(firstTry.Seen), outcome)
		}
		firstTry.End()
		resume()
		s.Succeeded(s.Do("osaka-2", callOn(s, "turn", p)))
		sent := firstTry.Seen[0]
		late := sent.Message.Copy()
		late.Routing().Serial = 0 // or it would be known for a copy
		s.Inject(sent.From, sent.To, late)
		s.Advance(5 * time.Second)
		s.Expect("osaka-1", near, "0")
		s.Expect("osaka-1", full, "0")
		s.Succeeded(s.Do("osaka-3", op))
		s.Expect("osaka-1", near, "1")
	})
}

func TestAnIndexStaysNearTheObjectsThatItLeadsTo(t *testing.T) {
	t.Parallel()
	const calls = 400
	for start, mostAway := range map[string]int{"osaka-2": 0, "frankfurt-2": calls / 10} {
		t.Run(start, func(t *testing.T) {
			withPointers(t, func(s *story.Stage) {
				p := pointer(s, start, slices.Concat(manyObjects(s, "osaka-1", calls/2), manyObjects(s, "osaka-3", calls/2))...)
				var sent []*story.Pending
				for i := range calls {
					sent = append(sent, s.Insist("frankfurt-2", callOn(s, "take", p)))
					s.Finish(sent[:max(i-10, 0)]...)
				}
				s.Finish(sent...)
				atHome := func(call *story.Pending) bool { return s.MachineOf(call.Holder).Region == "osaka" }
				if away := len(slices.DeleteFunc(sent, atHome)); away > mostAway {
					t.Errorf("%d of %d calls ran far from the objects that they found", away, calls)
				}
			})
		})
	}
}
