package admit

import (
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/shell/runtimetune"
)

const (
	// halfCore is the most that a throttle takes of the processor on which operations run.
	halfCore = 0.5
	// Burst is how far a throttle lets work run ahead of its share. At half a core, that is a millisecond of work.
	Burst = 2 * time.Millisecond
	// mostOwed bounds what it costs others if some timed work waits, or the process is stopped meanwhile.
	mostOwed = 100 * time.Millisecond
	// A throttle borrows processors once its work has taken busyCores for busySpan.
	busyCores, busySpan = 0.25, 40 * time.Millisecond
)

// Throttle keeps some work to a share of the cores. Callers that have to wait take turns,
// however many connections each has.
//
// Operations must keep a processor that is often idle, or their peers and disk would not be heard. So a throttle
// gives out half a core at most, until it has borrowed processors for its whole share.
//
// Work whose cost is only known afterwards also needs a seat, of which there is one for each of those
// processors. However wrong its estimates are, it then cannot keep more of them busy.
//
// Invariant: whenever work waits, a release is scheduled, or the first in line needs a seat and all are taken.
type Throttle struct {
	share float64 // in cores
	// It returns its processors after a second in which it used less than quiet cores. Each change of
	// their number stops the world, so those must be rare. With 0 it never borrows any.
	quiet float64
	// borrowed, if set, is true for as long as it has them.
	borrowed *atomic.Bool
	// perWait is added to the cost of timed work that has to wait.
	perWait time.Duration

	mu sync.Mutex
	fairQueue
	cores     float64   // what it gives out now
	busyUntil time.Time // when the work that was let through will have been paid for
	seated    int
	scheduled bool // a call of release is due
	delayed   uint64

	borrowing  bool
	spent      time.Duration
	spentSince time.Time
}

// seat is the timer that frees a seat, if its work has not rested within mostOwed. It is nil for none.
type seat = *time.Timer

// ofFirstCore makes a throttle for a part of the core on which operations run.
func ofFirstCore(part float64) *Throttle { return &Throttle{share: part, cores: part} }

func ofFurtherCores(cores float64) *Throttle {
	return &Throttle{share: cores, quiet: busyCores, cores: halfCore}
}

// Wait returns when work of a known cost may be done, or with net.ErrClosed.
func (t *Throttle) Wait(who Caller, cost time.Duration, closed <-chan struct{}) error {
	_, err := t.enter(who, &waiter{cost: cost}, closed, time.Time{})
	return err
}

// enter is Wait. It gives timed work a seat, and may do so together with an error.
func (t *Throttle) enter(who Caller, w *waiter, closed <-chan struct{}, deadline time.Time) (_ seat, err error) {
	t.mu.Lock()
	if now := time.Now(); t.first() == nil && t.hasSeatFor(w) && t.admit(w.cost, now, 0) {
		t.count(who, now)
		t.seatIfTimed(w)
		t.mu.Unlock()
		return w.seat, nil
	}
	if w.timed {
		w.cost += t.perWait
	}
	w.ready = make(chan struct{})
	t.add(who, w)
	t.delayed++
	t.release()
	t.mu.Unlock()
	select {
	case <-w.ready:
		return w.seat, nil
	case <-closed:
		err = net.ErrClosed
	case <-after(deadline):
		err = os.ErrDeadlineExceeded
	}
	t.change(func() { t.remove(w) })
	return w.seat, err
}

// after is never ready for the zero time.
func after(deadline time.Time) <-chan time.Time {
	if deadline.IsZero() {
		return nil
	}
	return time.After(time.Until(deadline))
}

// extend lets work that has a seat go on with its next step, if that need not wait.
func (t *Throttle) extend(cost time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.admit(cost, time.Now(), Burst)
}

func (t *Throttle) hasSeatFor(w *waiter) bool { return !w.timed || float64(t.seated) < t.cores }

func (t *Throttle) seatIfTimed(w *waiter) {
	if w.timed {
		t.seated++
		w.seat = time.AfterFunc(mostOwed, t.freeSeat)
	}
}

func (t *Throttle) leave(s seat) {
	if s != nil && s.Stop() {
		t.freeSeat()
	}
}

func (t *Throttle) freeSeat() { t.change(func() { t.seated-- }) }

// change does something under the lock, after which more work may be able to go.
func (t *Throttle) change(do func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	do()
	t.release()
}

// release lets one burst of the waiting work through, and up to another if its timer is late.
// Go's usually are, and the more so the busier the machine is.
func (t *Throttle) release() {
	for w := t.first(); !t.scheduled && w != nil && t.hasSeatFor(w); w = t.first() {
		if !t.admit(w.cost, time.Now(), Burst) {
			t.scheduled = true
			time.AfterFunc(time.Until(t.busyUntil), func() { t.change(func() { t.scheduled = false }) })
			return
		}
		t.seatIfTimed(w)
		t.releaseFirst()
	}
}

// admit charges for some work and lets it through, unless a whole burst is still unpaid.
// Time that nobody has used is lost, but for some that is made up.
func (t *Throttle) admit(cost time.Duration, now time.Time, madeUp time.Duration) bool {
	ahead := max(t.busyUntil.Sub(now), -madeUp)
	if ahead >= Burst {
		return false
	}
	t.busyUntil = now.Add(ahead + t.price(cost))
	t.meter(cost, now)
	return true
}

// charge makes up for work that has just been done, and was not paid for.
func (t *Throttle) charge(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if ahead := max(t.busyUntil.Sub(now), -took); ahead < mostOwed {
		t.busyUntil = now.Add(min(ahead+t.price(took), mostOwed))
	}
	t.meter(took, now)
}

func (t *Throttle) price(cost time.Duration) time.Duration {
	return time.Duration(float64(cost) / t.cores)
}

// meter counts some work, and has processors borrowed if there is much.
func (t *Throttle) meter(cost time.Duration, now time.Time) {
	if !t.borrowing && now.Sub(t.spentSince) > busySpan {
		t.spent, t.spentSince = 0, now
	}
	t.spent += cost
	if !t.borrowing && t.spent.Seconds() >= busyCores*busySpan.Seconds() && t.quiet > 0 {
		t.borrowing = true
		go t.borrow()
	}
}

var borrowers atomic.Int32

// WorksAside reports whether some throttle of this process has processors of its own.
func WorksAside() bool { return borrowers.Load() > 0 }

// borrow gives out the whole share, on processors of its own, for as long as there is much work.
func (t *Throttle) borrow() {
	for range int(math.Ceil(t.share)) {
		runtimetune.BorrowProc()
		defer runtimetune.ReturnProc()
	}
	borrowers.Add(1)
	defer borrowers.Add(-1)
	if t.borrowed != nil {
		t.borrowed.Store(true)
		defer t.borrowed.Store(false)
	}
	t.change(func() { t.cores = t.share })
	for busy := true; busy; {
		time.Sleep(time.Second)
		t.change(func() { busy, t.spent = t.spent.Seconds() >= t.quiet, 0 })
	}
	t.change(func() { t.cores, t.borrowing = halfCore, false })
}

func (t *Throttle) waiters() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.size
}

// Delays counts the times that work has had to wait.
func (t *Throttle) Delays() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.delayed
}
