package admit

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// The API shares a processor with the core, and Go looks at the peers' sockets and the
// disk only when no goroutine has work. An operation waits for the door and the core, which
// pace its connection. Nothing paces any other work: handshakes, refusals, health checks, large
// bodies, bytes that come one at a time. So a connection pays for all that it causes, in
// estimated processor time. Each operation earns it enough credit for one ordinary
// request, and what exceeds its credit waits for the throttle.
//
// A stranger chooses what is parsed and computed, and so can make any estimate wrong. Until a request
// has shown a token its work is therefore also timed, and the throttle is charged what exceeds the estimate.

// What things cost, erring high. journal/floods.md has the measurements.
const (
	connectionCost = 60 * time.Microsecond
	HandshakeCost  = 500 * time.Microsecond
	SyscallCost    = 10 * time.Microsecond
	RequestCost    = 10 * time.Microsecond
	byteInCost     = 8 * time.Nanosecond // most of it is parsing
	byteOutCost    = time.Nanosecond
	// QuestionCost is that of a small question to the core, and ReportCost that of
	// an answer which is put together from many parts.
	QuestionCost = 50 * time.Microsecond
	ReportCost   = 2 * time.Millisecond

	operationCredit = 150 * time.Microsecond
)

// Caller is a party among whom the throttle is fair: a token, or else an address.
type Caller struct {
	Token   string
	Address netip.Prefix
	// Fresh marks connections that have yet to make their first request. They have a
	// queue of their own, since a token may be about to show.
	Fresh bool
	// ahead marks those that go before all others.
	ahead bool
}

// Watchers stands for all streams together. It goes ahead of those who wait at the throttle, since
// a crowd of new connections would otherwise silence the streams, whose clients would then join that
// crowd. It asks for about half a burst at a time, and the rest is the others'.
var Watchers = Caller{Token: "watchers", ahead: true}

// begun stands for the requests that have had their turn, and have further steps to pay for. They
// go ahead too, or a request would wait behind all other callers at each step.
var begun = Caller{Token: "begun", ahead: true}

// stepsPerTurn may follow the first in one turn: the request, its token, its signature and its route.
const stepsPerTurn = 4

// Account is what one connection may spend without waiting. Only the connection's
// own goroutine changes it.
type Account struct {
	throttle *Throttle
	closed   chan struct{} // closed with the connection
	Caller   Caller
	Credit   time.Duration // negative for a debt, which the next Spend settles
	steps    int           // that are left of its turn, which ends with the next read at the latest
	waited   atomic.Int64  // nanoseconds, in all

	timed     bool          // while its request has shown no token
	working   time.Time     // since when its work is being timed; zero while it waits
	estimated time.Duration // what it has paid since its last read, and not yet used
	next      *time.Timer   // if set, the throttle's queue stands still until this one rests
}

// Rest must come before any wait, which would otherwise count as work. The next read, write or spend ends it.
func (a *Account) Rest() {
	if a.working.IsZero() {
		return
	}
	if a.estimated -= time.Since(a.working); a.estimated < 0 {
		a.throttle.charge(-a.estimated)
		a.estimated = 0
	}
	a.working = time.Time{}
	if a.next != nil && a.next.Stop() {
		a.throttle.release()
	}
	a.next = nil
}

func (a *Account) work() {
	if a.timed && a.working.IsZero() {
		a.working = time.Now()
	}
}

// EarnCredit pays for one ordinary request, whose operation the door and the core pace.
func (a *Account) EarnCredit() { a.Credit = operationCredit }

func (a *Account) StartTiming() {
	a.timed = true
	a.work()
}

func (a *Account) StopTiming() {
	a.Rest()
	a.timed = false
}

// Spend returns when work of that cost may be done, or with net.ErrClosed.
func (a *Account) Spend(cost time.Duration) error {
	defer a.work()
	a.estimated += cost
	a.Credit -= cost
	if a.Credit >= 0 {
		return nil
	}
	debt := -a.Credit
	a.Credit = 0
	who := begun
	if a.steps == 0 {
		who, a.steps = a.Caller, stepsPerTurn
	} else {
		a.steps--
	}
	a.Rest()
	began := time.Now()
	var err error
	a.next, err = a.throttle.enter(who, debt, a.timed, a.closed)
	a.waited.Add(int64(time.Since(began)))
	return err
}

// Throttle lets work have half of one processor, a millisecond at a time. Callers
// that have to wait take turns, however many connections each has.
type Throttle struct {
	mu sync.Mutex
	// busyUntil is when the work that was let through will have been paid for.
	busyUntil time.Time
	fairQueue
	releasing bool // a call of release is due, as it is whenever work waits
	delayed   uint64
	// surcharge is how many times more than once each cost counts.
	surcharge time.Duration
}

const (
	// Slowdown is the time that work is charged for, as a multiple of its cost.
	Slowdown = 2
	Burst    = Slowdown * time.Millisecond
	// mostOwed bounds what it costs others if some timed work waits, or the process is stopped meanwhile.
	mostOwed = 100 * time.Millisecond
)

func (t *Throttle) Wait(who Caller, cost time.Duration, closed <-chan struct{}) error {
	_, err := t.enter(who, cost, false, closed)
	return err
}

// enter is Wait. Timed work leaves the queue alone, since only its end tells whether there is time for more.
// It gets the timer of the next release, which it should then bring forward.
func (t *Throttle) enter(who Caller, cost time.Duration, timed bool, closed <-chan struct{}) (next *time.Timer, err error) {
	t.mu.Lock()
	if now := time.Now(); !t.releasing && t.admit(cost, now, 0) {
		t.count(who, now)
		t.mu.Unlock()
		return nil, nil
	}
	w := &waiter{cost: cost, timed: timed, ready: make(chan struct{})}
	t.add(who, w)
	t.delayed++
	if !t.releasing {
		t.scheduleRelease()
	}
	t.mu.Unlock()
	select {
	case <-w.ready:
		return w.next, nil
	case <-closed:
		t.mu.Lock()
		defer t.mu.Unlock()
		t.remove(w)
		return w.next, net.ErrClosed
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
	return true
}

func (t *Throttle) price(cost time.Duration) time.Duration {
	return Slowdown * cost * (1 + t.surcharge)
}

// charge makes up for work that has just been done, and was not paid for.
func (t *Throttle) charge(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if ahead := max(t.busyUntil.Sub(now), -took); ahead < mostOwed {
		t.busyUntil = now.Add(min(ahead+t.price(took), mostOwed))
	}
}

func (t *Throttle) scheduleRelease() {
	t.releasing = true
	time.AfterFunc(time.Until(t.busyUntil), t.release)
}

// release lets one burst of the waiting work through, and up to another if its timer is late.
// Go's usually are, and the more so the busier the machine is.
func (t *Throttle) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.releasing = false
	for now := time.Now(); t.first() != nil; t.releaseFirst() {
		if !t.admit(t.first().cost, now, Burst) {
			t.scheduleRelease()
			return
		}
		if w := t.first(); w.timed {
			t.releasing = true
			w.next = time.AfterFunc(mostOwed, t.release)
			t.releaseFirst()
			return
		}
	}
}

// Delays counts the times that work has had to wait.
func (t *Throttle) Delays() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.delayed
}
