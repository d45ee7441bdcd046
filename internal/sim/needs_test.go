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

func TestCallsThatFindKeysRunOnceAcrossARecovery(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for seed := *recoveryFirst; seed < *recoveryFirst+*recoverySeeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newRecoveryTrial(seed, destroyed, false)
			w.plan.AddNeeds(400)
			w.clients.Load = w.plan.Load
			if err := w.guarded(w.play); err != nil || w.atlas.Losses().Count() == 0 {
				t.Fatalf("%d shelves were lost; error: %v", w.atlas.Losses().Count(), err)
			}
		})
	}
}
