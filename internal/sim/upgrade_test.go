package sim

import (
	"fmt"
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
)

func TestUpgradesUnderFaults(t *testing.T) {
	t.Parallel()
	for from := format.Oldest; from < format.Newest; from++ {
		t.Run(fmt.Sprint("from version ", from), func(t *testing.T) {
			t.Parallel()
			risen, refusals := 0, 0
			for seed := range uint64(8) {
				plan := small(seed)
				plan.Upgrade, plan.UpgradeFrom = true, from
				plan.Handicap = ""
				plan.Load = Load{Operations: 100, Keys: 12, Width: 3, Local: 0.6}
				result := Run(plan)
				if result.Err != nil {
					t.Errorf("seed %d: %v", seed, result.Err)
				}
				refusals += result.Upgrade.Refusals
				if result.Upgrade.Risen {
					risen++
				}
			}
			if risen == 0 || refusals == 0 {
				t.Errorf("the version rose amid the faults %d times, and %d old builds gave up", risen, refusals)
			}
		})
	}
}
