package sim

import "testing"

func TestOnlyARushUnderLoweredThresholdsGetsMoreTime(t *testing.T) {
	allowed := 0
	for seed := range uint64(2000) {
		if plan := Draw(seed); plan.rushAllowance() > 0 {
			allowed++
			if plan.Load.Rush == 0 || plan.Thresholds == (Thresholds{}) {
				t.Errorf("seed %d gets %v more", seed, plan.rushAllowance())
			}
		}
	}
	if allowed == 0 || allowed > 30 {
		t.Errorf("%d of 2,000 seeds get more time", allowed)
	}
}
