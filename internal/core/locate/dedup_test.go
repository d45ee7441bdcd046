package locate

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/env"
)

func TestEachHopPassesOnce(t *testing.T) {
	const laterRun = 7 << 32
	r := &Router{env: &env.Env{Self: 1}}
	for i, hop := range []struct {
		serial    uint64
		duplicate bool
	}{
		{5, false}, {5, true},
		{3, false}, {3, true}, // overtaken
		{0, false}, {0, false}, // not numbered
		{dedupWindow + 4, false}, {5, true}, {dedupWindow + 3, false}, // the ring has turned
		{2, true}, // too late to tell
		{laterRun + 5, false}, {laterRun + 5, true},
	} {
		if got := r.Duplicate(2, hop.serial); got != hop.duplicate {
			t.Errorf("hop %d, with serial %d: duplicate is %v", i, hop.serial, got)
		}
	}
}
