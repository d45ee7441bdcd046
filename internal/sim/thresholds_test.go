// A simulation has one goroutine, so the race detector would only make it slow.

//go:build !race

package sim

import (
	"fmt"
	"testing"
)

func TestAboutAThirdOfTheSeedsLowerTheThresholds(t *testing.T) {
	low := 0
	for seed := range uint64(1000) {
		if Draw(seed).Thresholds != (Thresholds{}) {
			low++
		}
	}
	if low < 300 || low > 400 {
		t.Errorf("%d of 1000 seeds do", low)
	}
}

func TestSeedsWithLowThresholds(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Run(DrawWith(seed, true)); result.Err != nil {
				t.Errorf("%v\nreplay: fletch-lab sim --seed %d --thresholds low -v", result.Err, seed)
			}
		})
	}
}
