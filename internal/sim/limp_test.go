package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// A whole region is struck, and the others must work around it by themselves:
// sooner, in simulated time, than the atlas's leader would replace its replicas.
func TestALastingFaultIsWorkedAround(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for i := range 3 * len(handicaps) {
		handicap, seed := handicaps[i/3], uint64(22+i%3)
		t.Run(fmt.Sprint(handicap.name, "-", seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			plan.Settings = atlas.DefaultSettings()
			plan.Resize([]int{4, 5, 5}[i%3], []int{3, 2, 3}[i%3])
			plan.Faults = nil
			plan.RoughStart = false
			plan.Length = 2 * time.Second
			plan.Load.Operations = 80
			plan.Load.Streak = 0
			plan.Load.Keys = 60
			plan.Load.Width = 2
			plan.Load.Hot = 0
			plan.Settings.Receipts = 5 * time.Minute
			plan.Settings.ReplaceAfter = 12 * time.Second
			plan.Settings.RetireAfter = time.Minute
			plan.Handicap = handicap.name
			plan.Regional = true
			if result := Run(plan); result.Err != nil || result.Stall > plan.Settings.ReplaceAfter {
				t.Errorf("the longest wait was %v; error: %v", result.Stall, result.Err)
			}
		})
	}
}
