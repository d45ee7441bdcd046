package load

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// slots bounds the attempts under way, because each needs a connection. Sales
// get at most three quarters, and come second: real shoppers do not share
// connections, so a stuck sale must not hold the others up inside the generator.
// An attempt that waits holds no goroutine.
type slots struct {
	mu             sync.Mutex
	free, forSales int
	usual, sales   []func()
}

func newSlots(n int) *slots {
	if n == 0 {
		return &slots{free: math.MaxInt, forSales: math.MaxInt}
	}
	return &slots{free: n, forSales: max(1, n*3/4)}
}

// take takes a slot if one is free. If not, give will pass one on to later.
func (s *slots) take(sale bool, later func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.free > 0 && (!sale || s.forSales > 0):
		s.count(sale, -1)
		return true
	case sale:
		s.sales = append(s.sales, later)
	default:
		s.usual = append(s.usual, later)
	}
	return false
}

// give returns a slot, and the waiting attempt that now has it, if any.
func (s *slots) give(sale bool) (next func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(sale, 1)
	switch {
	case len(s.usual) > 0:
		next, s.usual = s.usual[0], s.usual[1:]
		s.count(false, -1)
	case len(s.sales) > 0 && s.forSales > 0:
		next, s.sales = s.sales[0], s.sales[1:]
		s.count(true, -1)
	}
	return next
}

func (s *slots) count(sale bool, n int) {
	if s.free += n; sale {
		s.forSales += n
	}
}

// valve lets out the retries that follow a 429. A backlog that retries every
// second soon asks for more than any generator can send, and the first attempts
// of all other shoppers would then queue behind it. So while those are late,
// these wait, which counts in their waits.
type valve struct {
	crew crew
	// lag is how late the newest first attempt was.
	lag atomic.Int64

	mu      sync.Mutex
	waiting []func()
	open    bool // a goroutine is letting them out
}

// The valve lets a gush out every millisecond, or a trickle if lag is above onTime.
const (
	gush, trickle = 250, 20
	onTime        = 2 * time.Millisecond
)

func (v *valve) add(retry func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.waiting = append(v.waiting, retry); !v.open {
		v.open = true
		go v.drain()
	}
}

func (v *valve) drain() {
	for batch := v.next(); len(batch) > 0; batch = v.next() {
		for _, retry := range batch {
			v.crew.do(retry)
		}
		time.Sleep(time.Millisecond)
	}
}

func (v *valve) next() (batch []func()) {
	n := gush
	if time.Duration(v.lag.Load()) > onTime {
		n = trickle
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	n = min(n, len(v.waiting))
	batch, v.waiting, v.open = v.waiting[:n], v.waiting[n:], n > 0
	return batch
}
