package api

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

// What things cost, erring high. journal/floods.md has the measurements.
const (
	connectionCost = 60 * time.Microsecond
	handshakeCost  = 500 * time.Microsecond
	syscallCost    = 10 * time.Microsecond
	requestCost    = 10 * time.Microsecond
	byteInCost     = 8 * time.Nanosecond // most of it is parsing
	byteOutCost    = time.Nanosecond
	// questionCost is that of a small question to the core, and reportCost that of
	// an answer which is put together from many parts.
	questionCost = 50 * time.Microsecond
	reportCost   = 2 * time.Millisecond

	operationCredit = 150 * time.Microsecond
)

// caller is a party among whom the throttle is fair: a token, or else an address.
type caller struct {
	token   string
	address netip.Prefix
	// fresh marks connections that have yet to make their first request. They have a
	// queue of their own, since a token may be about to show.
	fresh bool
}

// watchers stands for all streams together. It goes ahead of those who wait at the throttle, since
// a crowd of new connections would otherwise silence the streams, whose clients would then join that
// crowd. It asks for about half a burst at a time, and the rest is the others'.
var watchers = caller{token: "\x00watchers"}

// addressOf takes all the addresses of an IPv6 network for one.
func addressOf(c net.Conn) (address netip.Prefix) {
	if tcp, ok := c.RemoteAddr().(*net.TCPAddr); ok {
		ip := tcp.AddrPort().Addr().Unmap()
		address, _ = ip.Prefix(min(ip.BitLen(), 64))
	}
	return address
}

// account is what one connection may spend without waiting. Only the connection's
// own goroutine changes it.
type account struct {
	throttle *throttle
	closed   chan struct{} // closed with the connection
	caller   caller
	credit   time.Duration // negative for a debt, which the next spend settles
	waited   atomic.Int64  // nanoseconds, in all
}

// spend returns when work of that cost may be done, or with net.ErrClosed.
func (a *account) spend(cost time.Duration) error {
	a.credit -= cost
	if a.credit >= 0 {
		return nil
	}
	debt := -a.credit
	a.credit = 0
	began := time.Now()
	err := a.throttle.wait(a.caller, debt, a.closed)
	a.waited.Add(int64(time.Since(began)))
	return err
}

// throttle lets work have half of one processor, a millisecond at a time. Callers
// that have to wait take turns, however many connections each has.
type throttle struct {
	mu sync.Mutex
	// busyUntil is when the work that was let through will have been paid for.
	busyUntil time.Time
	fairQueue
	releasing bool // a call of release is due, as it is whenever work waits
	delayed   uint64
}

const (
	// slowdown is the time that work is charged for, as a multiple of its cost.
	slowdown = 2
	burst    = slowdown * time.Millisecond
)

func (t *throttle) wait(who caller, cost time.Duration, closed <-chan struct{}) error {
	t.mu.Lock()
	if !t.releasing && t.admit(cost, time.Now()) {
		t.mu.Unlock()
		return nil
	}
	w := &waiter{cost: cost, ready: make(chan struct{})}
	t.add(who, w)
	if who == watchers {
		t.turns.MoveToFront(w.queue.turn)
	}
	t.delayed++
	if !t.releasing {
		t.scheduleRelease()
	}
	t.mu.Unlock()
	select {
	case <-w.ready:
		return nil
	case <-closed:
		t.mu.Lock()
		defer t.mu.Unlock()
		t.remove(w)
		return net.ErrClosed
	}
}

// admit charges for some work and lets it through, unless a whole burst is still unpaid.
func (t *throttle) admit(cost time.Duration, now time.Time) bool {
	ahead := max(t.busyUntil.Sub(now), 0)
	if ahead >= burst {
		return false
	}
	t.busyUntil = now.Add(ahead + slowdown*cost)
	return true
}

func (t *throttle) scheduleRelease() {
	t.releasing = true
	time.AfterFunc(time.Until(t.busyUntil), t.release)
}

// release lets one burst of the waiting work through.
func (t *throttle) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.releasing = false
	for now := time.Now(); t.first() != nil; t.releaseFirst() {
		if !t.admit(t.first().cost, now) {
			t.scheduleRelease()
			return
		}
	}
}

// delays counts the times that work has had to wait.
func (t *throttle) delays() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.delayed
}
