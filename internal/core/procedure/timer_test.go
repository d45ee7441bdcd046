package procedure

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// ticking is a clock that moves on by lap(n) at its nth reading.
func ticking(lap func(n int) time.Duration) Clock {
	var now time.Duration
	var readings int
	return func() time.Duration {
		readings++
		now += lap(readings)
		return now
	}
}

func runWithin(module *Module, args string, clock Clock, limit time.Duration) (object.Effects, Cost) {
	op := &object.Operation{Keys: []object.Key{"a"}, Writes: 1, Call: &object.Call{Function: "f", Args: []byte(args)}}
	return module.RunWithin(object.Context{}, op, make([]object.Value, 1), clock, limit)
}

// Each call is far below the limit on steps, but its steps take a hundred times too long.
func TestTimeStopsWhatStepsDoNot(t *testing.T) {
	for name, c := range map[string]struct{ body, args string }{
		"running":  {body: "for i in range(20000):\n  objects[0].value = i"},
		"decoding": {body: "pass", args: "[" + strings.Repeat("0,", 50000) + "0]"},
		"encoding": {body: "objects[0].value = [0] * 100000"},
	} {
		module := mustCompile(t, define(c.body))
		const lap = 100 * lapSteps * StepTime
		effects, cost := runWithin(module, c.args, ticking(func(int) time.Duration { return lap }), MaxTime)
		if !strings.Contains(effects.Outcome.Detail, errTime.Error()) || effects.Puts != nil || !cost.Exhausted || cost.Time > MaxTime+3*lap {
			t.Errorf("%s: after %v: %.100s", name, cost.Time, show(effects))
		}
		if effects, _ := runWithin(module, c.args, nil, MaxTime); effects.Outcome.Status != object.Succeeded {
			t.Errorf("%s, the next call, without a clock: %.100s", name, show(effects))
		}
	}
}

func TestAJumpOfTheClockStopsNoCall(t *testing.T) {
	module := mustCompile(t, define("for i in range(1000):\n  objects[0].value = i"))
	for _, limit := range []time.Duration{MaxTime, 300 * time.Microsecond} {
		frozenTwice := ticking(func(n int) time.Duration {
			if n == 2 || n == 5 {
				return time.Hour
			}
			return time.Microsecond
		})
		if effects, cost := runWithin(module, "", frozenTwice, limit); show(effects) != "null a=999" || cost.Exhausted {
			t.Errorf("within %v: %s", limit, show(effects))
		}
	}
}

func TestALowLimitBoundsTheStepsToo(t *testing.T) {
	const limit = 300 * time.Microsecond
	if _, cost := runWithin(mustCompile(t, define("while True:\n  pass")), "", nil, limit); cost != (Cost{Time: limit, Steps: 30_000, Exhausted: true}) {
		t.Errorf("the cost is %+v", cost)
	}
}

func TestAModuleThatIsSlowToCompileIsNotDeployed(t *testing.T) {
	for took, allowed := range map[time.Duration]bool{maxCompileTime: true, 2 * maxCompileTime: false} {
		if _, err := Check("m", define("pass"), ticking(func(int) time.Duration { return took })); (err == nil) != allowed {
			t.Errorf("after %v: %v", took, err)
		}
	}
}

// On this machine a call's own steps just fit into its time, so those for reading must not come out of that.
func TestReadingTheLargestValueHasTimeOfItsOwn(t *testing.T) {
	largest := []object.Value{{JSON: []byte("[" + strings.Repeat("{},", object.MaxValueBytes/3-1) + "{}]"), Version: 1}}
	op := &object.Operation{Keys: []object.Key{"a"}, Call: &object.Call{Function: "f"}}
	module := mustCompile(t, define("return len(objects[0].value)"))
	for slowdown, want := range map[time.Duration]object.Status{4: object.Succeeded, 100: object.Rejected} {
		clock := ticking(func(int) time.Duration { return slowdown * lapSteps * StepTime })
		effects, cost := module.RunWithin(object.Context{}, op, largest, clock, MaxTime)
		if effects.Outcome.Status != want || cost.Time < MaxTime || cost.Time > 4*MaxTime+time.Millisecond {
			t.Errorf("%d times slower, after %v: %.100s", slowdown, cost.Time, show(effects))
		}
	}
}

// Bug 2540.
func TestAKeyFunctionPaysForItsDictOfNamedArguments(t *testing.T) {
	const items = 100
	steps := func(parameters string) int {
		module := mustCompile(t, define(fmt.Sprintf("return max(range(%d), key = lambda %s: x)", items, parameters)))
		_, cost := runWithin(module, "", func() time.Duration { return 0 }, MaxTime)
		return cost.Steps
	}
	if plain, named := steps("x"), steps("x, **named"); named < plain+items*stepsPerDict {
		t.Errorf("it pays %d steps with that dict, and %d without", named, plain)
	}
}
