package sim

import (
	"flag"
	"testing"
	"time"
)

var floodSeeds = flag.Uint64("floods.seeds", 8, "how many seeds TestFloodsOfCallsCostOnlyTime runs")

func TestFloodsOfCallsCostOnlyTime(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	for seed := range *floodSeeds {
		plan := small(seed)
		plan.Load.Floods = 3
		plan.Effort = 500 * time.Microsecond
		result := Run(plan)
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
}
