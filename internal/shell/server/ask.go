package server

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// leeway is how long after a request's timeout the core may still answer it.
	leeway = 250 * time.Millisecond
	// sweepGap is the least time between two searches for overdue askers.
	sweepGap = 10 * time.Millisecond
	never    = time.Duration(math.MaxInt64)
)

// ask is askWithin, for as long as it takes.
func ask[T any](l *loop, limit int, start func(done func(T))) (T, object.Status) {
	return askWithin(l, limit, 0, start)
}

// askWithin starts something in the next round and waits for its answer. Without
// one, the status is a refusal only if the core never hears of the request.
//
// The core keeps the timeout too, and explains it better, but cannot while a long
// round holds it up. A timeout of 0 is none.
func askWithin[T any](l *loop, limit int, timeout time.Duration, start func(done func(T))) (none T, status object.Status) {
	q := &question[T]{asker: asker{over: make(chan struct{})}, start: start}
	if status := l.enqueue(q.put, limit); status != object.Succeeded {
		return none, status
	}
	if status := l.askers.wait(&q.asker, timeout); status != object.Succeeded {
		return none, status
	}
	return q.answer, object.Succeeded
}

type question[T any] struct {
	asker
	start  func(done func(T))
	answer T
}

// put runs in a round.
func (q *question[T]) put() {
	if q.stage.CompareAndSwap(queued, begun) {
		q.start(q.hear)
	}
}

func (q *question[T]) hear(answer T) {
	if q.stage.CompareAndSwap(begun, ended) {
		q.answer, q.status = answer, object.Succeeded
		close(q.over)
	}
}

// asker is a goroutine that waits for the core. Whoever makes its stage ended sets its status, and wakes it.
type asker struct {
	stage  atomic.Uint32
	status object.Status
	over   chan struct{}
}

const (
	queued uint32 = iota
	begun
	ended
)

func (a *asker) dismiss() {
	switch a.stage.Swap(ended) {
	case queued:
		a.status = object.Unavailable
	case begun:
		a.status = object.TimedOut
	default:
		return
	}
	close(a.over)
}

// askers share one timer, since the core answers nearly all in time, and Go's timers cost the more, the more there are.
// The zero value is ready.
//
// Invariant: unless no deadline is pending, the timer rings by the earliest, or within sweepGap of it.
type askers struct {
	mu        sync.Mutex
	seats     []seat
	free      []int // indexes of seats
	timer     *time.Timer
	ringsAt   time.Duration // 0 unless the timer is set
	dismissed bool
}

type seat struct {
	asker    *asker // nil if it is free
	deadline time.Duration
}

func (s *askers) wait(a *asker, timeout time.Duration) object.Status {
	deadline := never
	if timeout > 0 {
		deadline = elapsed() + timeout + leeway
	}
	at := s.enter(seat{a, deadline})
	<-a.over
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seats[at].asker = nil
	s.free = append(s.free, at)
	return a.status
}

func (s *askers) enter(taken seat) (at int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.free) - 1; last >= 0 {
		at, s.free = s.free[last], s.free[:last]
		s.seats[at] = taken
	} else {
		at, s.seats = len(s.seats), append(s.seats, taken)
	}
	if s.dismissed {
		taken.asker.dismiss()
	} else {
		s.ringBy(taken.deadline)
	}
	return at
}

func (s *askers) ringBy(due time.Duration) {
	if due == never || s.ringsAt != 0 && s.ringsAt <= due {
		return
	}
	if s.timer == nil {
		s.timer = time.AfterFunc(never, func() { s.dismissDue(elapsed()) })
	}
	s.ringsAt = due
	s.timer.Reset(due - elapsed())
}

func (s *askers) dismissDue(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := never
	for _, seat := range s.seats {
		switch {
		case seat.asker == nil:
		case seat.deadline <= now:
			seat.asker.dismiss()
		default:
			next = min(next, max(seat.deadline, now+sweepGap))
		}
	}
	s.ringsAt = 0
	s.ringBy(next)
}

// dismissAll also turns away those who come later.
func (s *askers) dismissAll() {
	s.mu.Lock()
	s.dismissed = true
	s.mu.Unlock()
	s.dismissDue(never)
}
