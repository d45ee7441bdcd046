package timeshare

import (
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/wire"
)

// eager is a helper that has done all its work before it is asked.
type eager struct{ done int }

func (*eager) Spare() bool       { return true }
func (e *eager) Behind(int) bool { return false }

func (e *eager) Await(steps int) bool { return e.done >= steps }

func (e *eager) Start(step func(procedure.Clock) bool) {
	e.done = 0
	for step(nil) {
		e.done++
	}
}

const counting = `
def add(objects, n):
    objects[0].value += n
    return objects[0].version

def add_to(objects, key, ctx):
    ctx.need(write = [key])[0].value += 1

def timed(objects, n, ctx):
    return ctx.now

def untimed(objects, n, ctx):
    return n

def loop(objects, n):
    for _ in range(n):
        pass

def add_slowly(objects, n):
    loop(objects, n)
    objects[0].value += 1
`

func compile(t *testing.T, source string) *procedure.Module {
	module, err := procedure.Compile("m", source)
	if err != nil {
		t.Fatal(err)
	}
	return module
}

func callOn(module *procedure.Module, function, args string) Call {
	op := &object.Operation{Keys: []object.Key{"k"}, Writes: 1, Call: &object.Call{Module: "m", Function: function, Args: []byte(args)}}
	return Call{Module: module, Op: op}
}

// speculating returns a scheduler that has run some calls ahead, on an object of version 1 and value 10.
func speculating(calls ...Call) *Scheduler {
	s, plan := New(nil, &eager{}), NewPlan(0)
	plan.Expect(0, &object.Object{Key: "k", Version: 1, Value: []byte("10")})
	for _, c := range calls {
		plan.Add(c, nil)
	}
	s.Speculation.Start(plan)
	return s
}

// expectRun demands the effects that a call has without a helper.
func expectRun(t *testing.T, s *Scheduler, c Call, version object.Version, value string) {
	t.Helper()
	values := []object.Value{{Version: version, JSON: []byte(value)}}
	got, _ := s.Run(&wire.OpRequest{Op: c.Op}, c, values, 0)
	if want := c.Module.RunIn(c.Context, c.Op, values); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestCallsRunAheadOnEachOthersResults(t *testing.T) {
	module := compile(t, counting)
	first, second := callOn(module, "add", "1"), callOn(module, "add", "2")
	s := speculating(first, second)
	expectRun(t, s, callOn(module, "untimed", "0"), 1, "10") // nobody foresaw it, and it changes nothing
	expectRun(t, s, first, 1, "10")
	expectRun(t, s, second, 2, "11")
	if s.Speculation.Hits != 2 || s.Speculation.Failed() {
		t.Errorf("%+v", s.Speculation)
	}
}

func TestACallWhoseObjectIsOnAnotherShelfIsNotPlanned(t *testing.T) {
	plan := NewPlan(0)
	plan.Expect(1, &object.Object{Key: "k"})
	if plan.Add(callOn(compile(t, counting), "add", "1"), nil) {
		t.Error("later guesses would build on it")
	}
}

func TestAGuessIsUsedOnlyIfAllThatTheCallSawWasRight(t *testing.T) {
	module, redeployed := compile(t, counting), compile(t, "def add(objects, n):\n    return 'new'\n")
	for name, c := range map[string]struct {
		function string
		module   *procedure.Module
		now      object.Millis
		version  object.Version
		value    string
		hits     uint64
	}{
		"another value":        {"add", module, 0, 1, "20", 0},
		"another version":      {"add", module, 0, 5, "10", 0},
		"other code":           {"add", redeployed, 0, 1, "10", 0},
		"a much later time":    {"timed", module, oldestTime + 1, 1, "10", 0},
		"an earlier time":      {"timed", module, -7, 1, "10", 0},
		"a time it never read": {"untimed", module, 7, 1, "10", 1},
	} {
		t.Run(name, func(t *testing.T) {
			call := callOn(module, c.function, "1")
			s := speculating(call)
			call.Module = c.module
			call.Context.Now = c.now
			expectRun(t, s, call, c.version, c.value)
			if s.Speculation.Hits != c.hits {
				t.Errorf("%d hits", s.Speculation.Hits)
			}
		})
	}
}

func TestACallKeepsTheTimeThatItWasToldAMomentAhead(t *testing.T) {
	ahead := callOn(compile(t, counting), "timed", "1")
	s, atItsTurn := speculating(ahead), ahead
	atItsTurn.Context.Now += oldestTime
	values := []object.Value{{Version: 1, JSON: []byte("10")}}
	got, _ := s.Run(&wire.OpRequest{Op: ahead.Op}, atItsTurn, values, 0)
	if want := ahead.Module.RunIn(ahead.Context, ahead.Op, values); !reflect.DeepEqual(got, want) || s.Speculation.Hits != 1 {
		t.Errorf("got %+v, want %+v; %d hits", got, want, s.Speculation.Hits)
	}
}

func TestACostlyCallIsNotRunAhead(t *testing.T) {
	call := callOn(compile(t, counting), "loop", middling)
	s := speculating(call)
	expectRun(t, s, call, 1, "10")
	if s.Speculation.Hits != 0 || len(s.accounts) != 1 {
		t.Errorf("%d hits, and %d accounts were charged", s.Speculation.Hits, len(s.accounts))
	}
}

// stoppedAhead returns a call that writes at its end, and a scheduler whose helper has stopped it before then.
func stoppedAhead(t *testing.T) (*Scheduler, Call) {
	t.Helper()
	const loops = 2 * CheapTime / procedure.StepTime // each takes a step at least
	call := callOn(compile(t, counting), "add_slowly", strconv.Itoa(int(loops)))
	s := speculating(call)
	if cost := s.Speculation.plan.guesses[0].cost; !cost.Exhausted {
		t.Fatalf("the call was not stopped ahead of its turn: %+v", cost)
	}
	return s, call
}

func TestACallThatWasStoppedAheadOfItsTurnWritesAtItsTurn(t *testing.T) {
	for name, waits := range map[string]bool{"at once": false, "after other costly calls": true} {
		t.Run(name, func(t *testing.T) {
			s, call := stoppedAhead(t)
			request := &wire.OpRequest{Op: call.Op, Left: time.Minute}
			values := []object.Value{{Version: 1, JSON: []byte("10")}} // as guessed, so only the stop speaks against the guess
			var turn time.Duration
			if waits {
				turn = time.Second
				s.pace = pace(turn)
				if effects, finished := s.Run(request, call, values, 0); finished {
					t.Fatalf("it ended before its turn, with %+v", effects)
				}
				if s.Next(turn) != request {
					t.Fatal("its turn did not come")
				}
			}
			effects, finished := s.Run(request, call, values, turn)
			if !finished || len(effects.Puts) != 1 || string(effects.Puts[0].Value) != "11" {
				t.Errorf("finished is %v, with %+v", finished, effects)
			}
			if got := s.Speculation; got.Hits != 0 || got.Misses != 1 {
				t.Errorf("%d hits and %d misses, but the guess should have been looked at and dropped", got.Hits, got.Misses)
			}
		})
	}
}

type shelfOf map[object.Key]*object.Object

func (s shelfOf) Object(key object.Key) *object.Object { return s[key] }

func TestAGuessIsUsedOnlyIfTheObjectsThatItFoundWereRight(t *testing.T) {
	module := compile(t, counting)
	for name, c := range map[string]struct {
		found *object.Object
		hits  uint64
	}{
		"as guessed":    {&object.Object{Version: 1, Value: []byte("5")}, 2},
		"another value": {&object.Object{Version: 2, Value: []byte("9")}, 0},
		"gone":          {nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			shelf := shelfOf{"found": c.found, "unplanned": {Version: 1, Value: []byte("0")}}
			s, plan := New(nil, &eager{}), NewPlan(0)
			plan.Expect(0, &object.Object{Key: "k", Version: 1, Value: []byte("10")})
			plan.Expect(0, &object.Object{Key: "found", Version: 1, Value: []byte("5")})
			calls := []Call{callOn(module, "add_to", `"unplanned"`), callOn(module, "add_to", `"found"`), callOn(module, "add_to", `"found"`)}
			for i := range calls {
				calls[i].Shelf = shelf
				plan.Add(calls[i], nil)
			}
			s.Speculation.Start(plan)
			for i, call := range calls {
				if i == 2 {
					shelf["found"] = &object.Object{Version: 2, Value: []byte("6")}
				}
				values := []object.Value{{Version: 1, JSON: []byte("10")}}
				got, _ := s.Run(&wire.OpRequest{Op: call.Op}, call, values, 0)
				if want, _ := module.RunOn(shelf, call.Context, call.Op, values, nil, procedure.MaxTime); !reflect.DeepEqual(got, want) {
					t.Errorf("call %d: got %+v, want %+v", i, got, want)
				}
			}
			if s.Speculation.Hits != c.hits {
				t.Errorf("%d hits", s.Speculation.Hits)
			}
		})
	}
}
