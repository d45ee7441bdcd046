package sim

import (
	"fmt"
	"testing"
)

// `fletch-lab sim --feeds` runs any seeds so.
func TestFeedsHaveWhatCommitted(t *testing.T) {
	seeds := uint64(60)
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			plan.AddFeeds()
			if result := Run(plan); result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}

func TestASeedWithFeedsReplays(t *testing.T) {
	plan := small(1)
	plan.AddFeeds()
	if first, second := Run(plan), Run(plan); first.Digest != second.Digest {
		t.Errorf("the digests are %x and %x", first.Digest, second.Digest)
	}
}
