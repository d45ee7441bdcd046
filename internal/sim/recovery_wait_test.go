//go:build !race

package sim

import (
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

// TestRecoveryAfterClocksThatWereMinutesAheadSettles is a seed of TestRecoveryUnderLoad in which clocks were
// 388 s ahead. Any change to the core may make it another seed in effect, so the mark takes any failure of it.
func TestRecoveryAfterClocksThatWereMinutesAheadSettles(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	if knownbug.MayFail(t, 345, "the seed fails.*") {
		return
	}
	w := newRecoveryTrial(733030, destroyed, false)
	if err := w.guarded(w.play); err != nil {
		t.Fatalf("the seed fails (before its horizon: %v): %v", w.checker.horizon > w.Wall(), err)
	}
}
