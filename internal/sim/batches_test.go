// A simulation has one goroutine, so the race detector would only make it slow.

//go:build !race

package sim

import (
	"flag"
	"testing"
	"time"
)

var batchSeeds = flag.Uint64("batches.seeds", 8, "how many seeds TestBatchesCostOnlyTime runs")

func TestBatchesCostOnlyTime(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	hits, misses := 0, 0
	for seed := range *batchSeeds {
		plan := small(seed)
		plan.Load.Floods = 3
		plan.Effort = 500 * time.Microsecond
		result := Run(plan)
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		hits += result.Batched
		misses += result.RunAgain
	}
	t.Logf("%d calls ran in batches, and %d had to run again", hits, misses)
	if hits == 0 || misses == 0 {
		t.Error("both should have happened")
	}
}
