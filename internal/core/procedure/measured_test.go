//go:build quiet

package procedure

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/collide"
	"github.com/halden-market/fletch/internal/shell/clock"
)

// processorTime is the clock that a proxy uses. It stands still while others have the processor.
func processorTime(t *testing.T) Clock {
	watch := new(clock.Stopwatch)
	watch.Read()
	t.Cleanup(watch.Stop)
	return watch.Read
}

// A call may be slow or it may succeed, but not both. Twenty times the limit leaves room for any machine.
func TestACallThatTakesSecondsIsStoppedByALimit(t *testing.T) {
	for name, body := range secondsLong {
		t.Run(name, func(t *testing.T) {
			module, used := mustCompile(t, define(body)), processorTime(t)
			effects, cost := runWithin(module, "", used, MaxTime)
			if took := used(); took > 20*MaxTime {
				t.Errorf("the limit is %v, and it ran for %v, was charged %v, and ended with %.80s", MaxTime, took.Round(time.Millisecond), cost.Time, show(effects))
			}
		})
	}
}

// The procedure does nothing, so this holds for every procedure that is deployed.
func TestArgumentsWhoseNamesCollideAreChargedWhatTheyCost(t *testing.T) {
	module, args := mustCompile(t, define("pass")), collide.Dict(10000)
	call(module, `{"a":1}`) // as at a holder, the machine has a small dict to use again, which must then grow
	used := processorTime(t)
	effects, cost := runWithin(module, args, used, MaxTime)
	if took := used(); took > 4*MaxTime {
		t.Errorf("the limit is %v, and %d bytes of arguments took %v, were charged %v, and ended with %.80s", MaxTime, len(args), took.Round(time.Millisecond), cost.Time, show(effects))
	}
}

func TestNoSingleStepTakesManyTimesTheLimit(t *testing.T) {
	for name, c := range dearSteps() {
		t.Run(name, func(t *testing.T) {
			module, used := mustCompile(t, define(c.body)), processorTime(t)
			effects, cost := runWithin(module, c.args, used, MaxTime)
			if took := used(); took > 4*MaxTime {
				t.Errorf("the limit is %v, and it ran for %v, was charged %v, and ended with %.80s", MaxTime, took.Round(time.Millisecond), cost.Time, show(effects))
			}
		})
	}
}

// A proxy compiles all of a module before it looks at the time.
func TestNoModuleTakesSecondsToBeRefused(t *testing.T) {
	for name, source := range dearModules() {
		t.Run(name, func(t *testing.T) {
			used := processorTime(t)
			allocated := allocatedBy(func() { _, _ = Check("m", source, used) })
			if took := used(); took > 5*maxCompileTime || allocated > maxAllocated {
				t.Errorf("checking %d bytes took %v and %d MiB", len(source), took.Round(time.Millisecond), allocated>>20)
			}
		})
	}
}

func TestNoStatementCostsFarMoreThanItPays(t *testing.T) { tryEveryForm(t, processorTime) }
