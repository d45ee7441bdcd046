package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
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

func TestCheckoutsInClumpsSurviveFaults(t *testing.T) {
	t.Parallel()
	var lent, guests, throttled int
	count := func(_ object.ShelfID, entry shelf.Entry) {
		for _, change := range entry {
			if give := change.Give; give != nil && len(give.Objects) > 0 && give.Objects[0].Home != 0 {
				lent++
			}
		}
	}
	for seed := range uint64(4) {
		plan := Plan{
			Options: Options{Seed: seed, Regions: 6, Proxies: 2, Thresholds: Thresholds{Power: 0.45, Share: 1}, OnCommit: count},
			Load:    Load{Keys: 2, Checkouts: 600, Twins: 0.3},
			Length:  5 * time.Second, Faults: []Fault{"crash", "step-aside", "noise"}, Gap: 2 * time.Second, Longest: time.Second,
		}
		result := Run(plan)
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		guests += result.Guests
		throttled += result.Throttled
	}
	if lent == 0 || guests == 0 || throttled == 0 {
		t.Errorf("%d carts were lent, %d calls were guests, and %d attempts met a full holder. All should have happened", lent, guests, throttled)
	}
}

func TestSeedsWithLowThresholds(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Run(DrawWith(seed, true)); result.Err != nil {
				t.Errorf("%v\nreplay: fletch-lab sim --seed %d --thresholds low -v", result.Err, seed)
			}
		})
	}
}

// Refusals make the holder's rounds as long as they get here, and its lowered share of each is 3 writes.
func TestRefusalsDoNotCrowdOutAHoldersWork(t *testing.T) {
	t.Parallel()
	const rush, writesPerRound = 2500, 3
	result := Run(Plan{
		Options: Options{Seed: 1, Regions: 3, Proxies: 1, Effort: time.Millisecond, Thresholds: Thresholds{Power: 0.2, Share: 1}},
		Load:    Load{Keys: 2, Width: 1, Rush: rush},
		Length:  3 * time.Second,
	})
	if crowdedOut := rush / writesPerRound * longestRound; result.Err != nil || result.Simulated > crowdedOut*2/3 {
		t.Errorf("the run took %v, and at %d writes a round the rush alone takes %v; error: %v", result.Simulated, writesPerRound, crowdedOut, result.Err)
	}
}
