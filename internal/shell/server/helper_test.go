package server

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// The race detector checks that the steps, and the core's reading of their results, are ordered.
func TestAHelpersStepsRunOneAtATimeAndAreSeenOnceAwaited(t *testing.T) {
	h := newHelper()
	for range 200 {
		results, next := make([]int, 50), 0
		h.Start(func(procedure.Clock) bool {
			if next == len(results) {
				return false
			}
			results[next] = next + 1
			next++
			return true
		})
		for i := 0; i < len(results)/2 && h.Await(i+1); i++ { // the rest is dropped
			if results[i] != i+1 {
				t.Fatalf("step %d was vouched for, and left %d", i, results[i])
			}
		}
	}
}

func TestTheCoreDoesNotWaitForAHelperThatIsStuck(t *testing.T) {
	h, began, stuck := newHelper(), make(chan struct{}), make(chan struct{})
	defer close(stuck)
	h.Start(func(procedure.Clock) bool {
		close(began)
		<-stuck
		return true
	})
	<-began
	if h.Await(1) {
		t.Error("a step that has not ended was vouched for")
	}
	steps := 0
	h.Start(func(procedure.Clock) bool { // it must end, or the helper works on it through all later tests
		steps++
		return steps <= 3
	})
	if !h.Await(3) {
		t.Error("the core did not run the next task itself")
	}
}
