package api

import (
	"sync"
	"time"

	systemclock "github.com/halden-market/fletch/internal/shell/clock"
)

const (
	// perPoll is how many operations may start between two polls: a few milliseconds' worth.
	perPoll = 64
	// longestTurn is how long an operation may wait at the turnstile. Its client is better off at another proxy by then.
	longestTurn = 500 * time.Millisecond
)

// turnstile keeps clients from starving the proxy's peers and its disk.
//
// Go's poller serves all files in the order in which they became ready. With thousands of
// clients ready, each packet of a peer and each sync would wait for them all, so nothing would
// be answered, and the clients would only try again. So operations wait here instead, which
// takes them out of the poller's line in microseconds. An alarm that is due at once goes to the
// back of that line. When it rings, all that was ready has had its turn, and a few more may start.
//
// Invariant: the alarm is set while started is at least half of perPoll, and so while anyone waits.
type turnstile struct {
	mu      sync.Mutex
	started int // since the alarm last rang
	waiting fairQueue
	alarm   interface {
		After(time.Duration)
		Close()
	}
	closed bool
	shed   uint64
}

// inTurn makes a handler's requests pass the turnstile. All users together count as one caller.
func (s *Server) inTurn(handle handler) handler {
	return func(x *exchange) *problem {
		if !s.turnstile.pass(caller{token: x.conn.token}) {
			x.conn.socket.credit = operationCredit // it has been paced like an operation
			return unavailable.because("this proxy has more requests than it can take")
		}
		return handle(x)
	}
}

// pass returns when it is an operation's turn, and reports whether that came in time.
func (t *turnstile) pass(who caller) bool {
	t.mu.Lock()
	if t.closed || t.started < perPoll {
		t.start()
		t.mu.Unlock()
		return true
	}
	w, began := &waiter{ready: make(chan struct{})}, time.Now()
	t.waiting.add(who, w)
	t.mu.Unlock()
	<-w.ready
	if time.Since(began) <= longestTurn {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shed++
	return false
}

func (t *turnstile) start() {
	t.started++
	if t.started != perPoll/2 || t.closed {
		return
	}
	if t.alarm == nil {
		alarm, err := systemclock.NewAlarm()
		if err != nil { // no file is to be had just now
			t.started = 0
			return
		}
		t.alarm = alarm
		go alarm.Run(t.polled)
	}
	t.alarm.After(0)
}

func (t *turnstile) polled() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.started = 0
	t.admit()
}

func (t *turnstile) admit() {
	for t.waiting.first() != nil && (t.closed || t.started < perPoll) {
		t.waiting.releaseFirst()
		t.start()
	}
}

// close lets everyone through from now on.
func (t *turnstile) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.alarm != nil && !t.closed {
		t.alarm.Close()
	}
	t.closed = true
	t.admit()
}

// refusals counts the operations whose turn came too late.
func (t *turnstile) refusals() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.shed
}
