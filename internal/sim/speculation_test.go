// A simulation has one goroutine, so the race detector would only make it slow.

//go:build !race

package sim

import (
	"flag"
	"testing"
	"time"
)

var speculationSeeds = flag.Uint64("speculation.seeds", 8, "how many seeds TestSpeculationCostsOnlyTime runs")

func TestSpeculationCostsOnlyTime(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	hits, misses := 0, 0
	for seed := range *speculationSeeds {
		plan := small(seed)
		plan.Load.Floods = 3
		plan.Effort = 500 * time.Microsecond
		result := Run(plan)
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		hits += result.Speculated
		misses += result.Misguessed
	}
	t.Logf("%d calls had been run ahead, and %d guesses were wrong", hits, misses)
	if hits == 0 || misses == 0 {
		t.Error("both should have happened")
	}
}
