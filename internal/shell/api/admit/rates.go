package admit

import (
	"hash/maphash"
	"maps"
	"sync"
	"time"
)

const (
	// RateBurst is how many seconds of its rate a caller may use at once.
	RateBurst = 5 * time.Second
	// AbsentKeyCost is what a user pays for each absent key that her call leaves behind. Such a key
	// takes a stub and a directory entry for a while, and one call may name sixteen.
	AbsentKeyCost = time.Second
	// FailedCallCost is how many requests a user's call counts for if it fails. It takes as much as one
	// that succeeds, and a bot can repeat it for ever. A shopper can still hear "sold out" twenty times at once.
	FailedCallCost = 5
	// FairTimeout is time enough for any call that nothing holds up.
	FairTimeout = time.Second
	// maxDebtors bounds the memory of rates, at about 4 MiB.
	maxDebtors = 100_000
)

// Rates keeps each caller to its rate, by the generic cell rate algorithm: a request moves the
// time at which its caller will have paid for everything, and is refused if that is too far off.
//
// A caller that has paid needs no entry. If too many others do, those that owe least are
// forgiven, so a crowd cannot wipe out the debt of a caller that is at its limit.
type Rates struct {
	seed  maphash.Seed
	epoch time.Time

	mu      sync.Mutex
	paidAt  map[uint64]time.Duration // since epoch, by a hash of the caller's name
	sweepAt int                      // the size at which entries are next removed
}

func NewRates() *Rates {
	return &Rates{seed: maphash.MakeSeed(), epoch: time.Now(), paidAt: map[uint64]time.Duration{}}
}

// Admit counts one request, or returns how long its caller has to wait.
func (r *Rates) Admit(name string, perSecond int, now time.Time) (wait time.Duration) {
	return r.Add(name, time.Second/time.Duration(perSecond), RateBurst, now)
}

// Fine uses up some seconds of a caller's rate, however much it owes already.
func (r *Rates) Fine(name string, cost time.Duration, now time.Time) {
	if cost > 0 {
		r.Add(name, cost, time.Hour, now)
	}
}

func (r *Rates) Add(name string, cost, mostDebt time.Duration, at time.Time) (wait time.Duration) {
	caller, now := maphash.String(r.seed, name), at.Sub(r.epoch)
	r.mu.Lock()
	defer r.mu.Unlock()
	debt := max(r.paidAt[caller]-now, 0) + cost
	if debt > mostDebt {
		return debt - mostDebt
	}
	r.paidAt[caller] = now + debt
	if len(r.paidAt) >= r.sweepAt {
		r.sweep(now)
	}
	return 0
}

func (r *Rates) sweep(now time.Duration) {
	for forgiven := time.Duration(0); ; forgiven = 4*forgiven + 20*time.Millisecond {
		maps.DeleteFunc(r.paidAt, func(_ uint64, paidAt time.Duration) bool { return paidAt <= now+forgiven })
		if len(r.paidAt) <= maxDebtors/2 {
			break
		}
	}
	r.sweepAt = max(2*len(r.paidAt), 1024)
}
