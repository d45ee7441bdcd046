// A simulation has one goroutine, so the race detector would only make it slow.

//go:build !race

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
	for i := range 3 * len(handicaps) {
		handicap, seed := handicaps[i/3], uint64(22+i%3)
		t.Run(fmt.Sprint(handicap.name, "-", seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			plan.Settings = atlas.DefaultSettings()
			plan.Resize([]int{4, 5, 5}[i%3], []int{3, 2, 3}[i%3])
			plan.Faults, plan.RoughStart, plan.Length = nil, false, 2*time.Second
			plan.Load.Operations, plan.Load.Streak, plan.Load.Keys, plan.Load.Width, plan.Load.Hot = 80, 0, 60, 2, 0
			plan.Settings.Receipts, plan.Settings.ReplaceAfter, plan.Settings.RetireAfter = 5*time.Minute, 12*time.Second, time.Minute
			plan.Handicap, plan.Regional = handicap.name, true
			if result := Run(plan); result.Err != nil || result.Stall > plan.Settings.ReplaceAfter {
				t.Errorf("the longest wait was %v; error: %v", result.Stall, result.Err)
			}
		})
	}
}
