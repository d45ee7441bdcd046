package sim

import (
	"fmt"
	"testing"
)

func TestCallsThatFindKeysKeepEveryPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, seed := range withOptionSeeds(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			plan.Upgrade = false
			plan.AddNeeds(150)
			if result := Run(plan); result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}
