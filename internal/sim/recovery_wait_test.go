package sim

import (
	"testing"
)

// TestRecoveryAfterClocksThatWereAheadEndsInTime is a seed of TestRecoveryUnderLoad in which all clocks were
// 68 s ahead.
func TestRecoveryAfterClocksThatWereAheadEndsInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	w := newRecoveryTrial(31492013, destroyed, false)
	err := w.guarded(w.play)
	if err != nil && w.checker.horizon > w.Wall() {
		t.Fatalf("it waits for its horizon: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}

// TestRecoveryAfterClocksThatWereMinutesAheadSettles is a seed of TestRecoveryUnderLoad in which clocks were
// 388 s ahead.
func TestRecoveryAfterClocksThatWereMinutesAheadSettles(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	w := newRecoveryTrial(733030, destroyed, false)
	if err := w.guarded(w.play); err != nil {
		t.Fatalf("the seed fails (before its horizon: %v): %v", w.checker.horizon > w.Wall(), err)
	}
}
