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
	throttled, deferred := 0, 0
	for seed := range *floodSeeds {
		plan := small(seed)
		plan.Load.Floods = 3
		plan.Effort = 500 * time.Microsecond
		result := Run(plan)
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		throttled += result.Throttled
		deferred += result.Deferred
	}
	if throttled == 0 || deferred == 0 {
		t.Errorf("%d attempts met a full holder, and %d calls waited for their turn. Both should have happened", throttled, deferred)
	}
}
