package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
)

func TestSeedsWithGuests(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const seeds, leastGuests = 8, 400
	var guests atomic.Int64
	t.Cleanup(func() {
		if guests.Load() < leastGuests {
			t.Errorf("only %d calls have run as guests", guests.Load())
		}
	})
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := small(seed)
			plan.Load.Rush, plan.Load.Backups = 0, 3
			plan.AddFeeds()
			plan.AddGuests()
			result := Run(plan)
			guests.Add(int64(result.Guests))
			if result.Err != nil {
				t.Fatalf("%v\n%v", result.Err, plan)
			}
		})
	}
}
