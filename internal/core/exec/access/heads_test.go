package access

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestACrowdIsCountedNearlyInFullAndNobodyTwice(t *testing.T) {
	const crowd = 100_000
	var h heads
	count := func(now time.Duration) (counted int) {
		for user := range object.Caller(crowd) {
			if h.add("event/1/block/1", user+1, now) {
				counted++
			}
		}
		return counted
	}
	for period, least := range []int{crowd * 95 / 100, crowd * 99 / 100} { // the filter grows in the first
		now := time.Minute + time.Duration(period)*rateMemory
		if first, again := count(now), count(now); first < least || again > 0 {
			t.Errorf("period %d: %d users counted, and then %d again", period, first, again)
		}
	}
}
