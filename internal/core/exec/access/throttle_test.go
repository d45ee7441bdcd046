package access_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
)

const osaka atlas.RegionID = 0

func run(stats *access.Stats, keys []object.Key, origin object.ProxyID, from atlas.RegionID, now time.Duration) {
	for _, key := range keys {
		stats.Call(key, from, 0, now)
	}
	stats.Ran(&object.Operation{Keys: keys}, true, origin, from, now)
}

func TestCreditComesWithOverloadAndGoesWithIt(t *testing.T) {
	stats, now := access.NewStats(osaka), time.Minute
	// load runs 5,000 operations a second from ten origins, and returns the last credit.
	load := func(d, lag time.Duration) (credit float32) {
		for i := range int(d / (200 * time.Microsecond)) {
			now += 200 * time.Microsecond
			origin := object.ProxyID(1 + i%10)
			run(stats, []object.Key{"hot"}, origin, osaka, now)
			credit = stats.Credit("hot", origin, lag, now)
		}
		return credit
	}
	if credit := load(2*time.Second, 0); credit != 0 {
		t.Errorf("a holder that keeps up gives a credit of %v", credit)
	}
	if credit := load(2*time.Second, 100*time.Millisecond); credit <= 0 || credit >= 500 {
		t.Errorf("a holder that lags gives a credit of %v to origins that send 500", credit)
	}
	run(stats, []object.Key{"cold"}, 1, osaka, now)
	if credit := stats.Credit("cold", 1, 100*time.Millisecond, now); credit != 0 {
		t.Errorf("a neighbour of the hot object is throttled to %v", credit)
	}
	if credit := load(20*time.Second, 0); credit != 0 {
		t.Errorf("long after the overload, the credit is %v", credit)
	}
}

func TestOriginsThatSendLittleDoNotThinTheCredit(t *testing.T) {
	stats, now := access.NewStats(osaka), time.Minute
	// Ten origins send 450 a second each, and two hundred share another 500.
	var credit float32
	for i := 0; credit == 0; i++ {
		now += 200 * time.Microsecond
		origin := object.ProxyID(1 + i%11%10)
		if i%10 == 0 {
			origin = object.ProxyID(11 + i/10%200)
		}
		run(stats, []object.Key{"hot"}, origin, osaka, now)
		credit = stats.Credit("hot", origin, 100*time.Millisecond, now)
	}
	if credit < 150 {
		t.Errorf("the first credit is %v", credit)
	}
}

// Ten origins, 200 ms away and back, offer twice what a holder can run. A long queue would keep
// their carts abroad, and an empty one would waste the holder.
func TestAThrottledHolderStaysBusyWithAShortQueue(t *testing.T) {
	const capacity, offered, delay = 10, 20, 200 // in milliseconds
	stats, now := access.NewStats(osaka), time.Minute
	credits := make([]float32, delay) // by the millisecond in which they take effect
	var queue, longest float32
	ran := 0
	for ms := range 20_000 {
		now += time.Millisecond
		credit := credits[ms]
		if credit > 0 {
			queue += min(credit*10/1000, offered)
		} else {
			queue += offered
		}
		wait := time.Duration(queue / capacity * float32(time.Millisecond))
		if ms == 10_000 {
			ran, longest = 0, 0
		}
		longest = max(longest, queue/capacity)
		for range min(int(queue), capacity) {
			queue--
			ran++
			origin := object.ProxyID(1 + ran%10)
			run(stats, []object.Key{"hot"}, origin, osaka, now)
			credit = stats.Credit("hot", origin, wait/4, now) // the wait of other regions is discounted
		}
		credits = append(credits, credit)
	}
	if longest > 100 || ran < 95_000 {
		t.Errorf("in the last 10 s it ran %d, and the longest wait was %v ms", ran, longest)
	}
}
