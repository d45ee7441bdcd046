package load

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/lab/workload"
)

// slots bounds some attempts under way, because each needs a connection. An
// attempt that waits holds no goroutine, and no lock is taken while none waits.
type slots struct {
	free atomic.Int64 // below zero, it counts the attempts that wait

	mu      sync.Mutex
	waiting []func()
	early   int // slots given to attempts that are about to join waiting
}

// take takes a slot if one is free. If not, give will pass one on to later.
func (s *slots) take(later func()) bool {
	if s.free.Add(-1) >= 0 {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.early > 0 {
		s.early--
		return true
	}
	s.waiting = append(s.waiting, later)
	return false
}

func (s *slots) give() {
	if s.free.Add(1) > 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		s.early++
		return
	}
	go s.waiting[0]()
	s.waiting[0], s.waiting = nil, s.waiting[1:]
}

// budget divides the slots. Real shoppers do not share connections, so a stuck
// sale must not hold the others up inside the generator: each region's sales have
// slots of their own.
type budget struct {
	usual   share
	sales   []share // by region
	reserve int64   // of the usual slots, which no sale borrows
}

// newBudget gives sales enough for three seconds without an answer, and for longer if the usual traffic
// keeps that much too, but no more than two thirds of n. With n = 0 there is no limit.
func newBudget(n int, shoppers *workload.Shoppers) *budget {
	b := &budget{sales: make([]share, shoppers.Regions)}
	const least = 3 // seconds
	rates, total, usual := make([]float64, shoppers.Regions), 0.0, 0.0
	for _, seat := range shoppers.Seats() {
		rates[seat.Region] += seat.Sales
		total += seat.Sales
		usual += seat.Usual
	}
	b.reserve = int64(n / 3)
	seconds := min(max(least, (float64(n)-least*usual)/total), float64(n)*2/3/total)
	if n == 0 {
		n, seconds = math.MaxInt, 1e6
	}
	for region, rate := range rates {
		if rate > 0 {
			b.sales[region].allot(int64(math.Ceil(rate * seconds)))
			n -= int(rate * seconds)
		}
	}
	b.usual.allot(int64(n))
	return b
}

// shareFor chooses where an attempt takes its slot. Either side borrows what the
// other has free, but for a reserve.
func (b *budget) shareFor(op *workload.Op) *share {
	sales := &b.sales[op.Region]
	usualFree, salesFree := b.usual.free.Load(), sales.free.Load()
	switch onSale := op.Class.Scope == workload.OnSale; {
	case onSale && (salesFree > 0 || usualFree <= b.reserve), usualFree <= 0 && salesFree > 0:
		return sales
	default:
		return &b.usual
	}
}

// retryPace is how many retries may pass a valve each millisecond. A backlog
// that retries every second soon asks for more than any generator can send, and
// the first attempts of all other shoppers would then queue behind it. So while
// first attempts are late, retries are slowed down, and the delay counts in their waits.
func (d *Driver) retryPace() int {
	if time.Duration(d.lag.Load()) > 2*time.Millisecond {
		return 20
	}
	return 250
}
