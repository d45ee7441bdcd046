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
func askWithin[T any](l *loop, limit int, timeout time.Duration, start func(done func(T))) (answer T, status object.Status) {
	over := make(chan struct{})
	q := &question[T]{
		start:      start,
		answered:   func(a T) { answer, status = a, object.Succeeded; close(over) },
		unanswered: func(why object.Status) { status = why; close(over) },
	}
	q.pose(l, limit, timeout)
	<-over
	return answer, status
}

// question is something that the core is asked. Exactly one of answered and unanswered is called, once, by whoever
// makes its stage ended. Neither may block.
type question[T any] struct {
	start      func(done func(T))
	answered   func(T)
	unanswered func(object.Status)

	stage  atomic.Uint32
	askers *askers
	seat   int
}

const (
	queued uint32 = iota
	begun
	ended
)

// pose is askWithin without the wait.
func (q *question[T]) pose(l *loop, limit int, timeout time.Duration) {
	q.askers = &l.askers
	l.askers.enter(q, &q.seat, timeout)
	if l.enqueue(q.put, limit) != object.Succeeded {
		q.dismiss()
	}
}

// put runs in a round.
func (q *question[T]) put() {
	if q.stage.CompareAndSwap(queued, begun) {
		q.start(q.hear)
	}
}

func (q *question[T]) hear(answer T) {
	if q.stage.CompareAndSwap(begun, ended) {
		q.askers.leave(q.seat)
		q.answered(answer)
	}
}

func (q *question[T]) dismiss() {
	why := object.Unavailable
	switch q.stage.Swap(ended) {
	case ended:
		return
	case begun:
		why = object.TimedOut
	}
	q.askers.leave(q.seat)
	q.unanswered(why)
}

type asker interface{ dismiss() }

// askers share one timer, since the core answers nearly all in time, and Go's timers cost the more, the more there are.
// The zero value is ready.
//
// Invariant: unless no deadline is pending, the timer rings by the earliest, or within sweepGap of it.
type askers struct {
	mu      sync.Mutex
	seats   []seat
	free    []int // indexes of seats
	timer   *time.Timer
	ringsAt time.Duration // 0 unless the timer is set
}

type seat struct {
	asker    asker // nil if it is free
	deadline time.Duration
}

// enter seats an asker, and tells it where before it can be dismissed.
func (s *askers) enter(a asker, at *int, timeout time.Duration) {
	taken := seat{a, never}
	if timeout > 0 {
		taken.deadline = elapsed() + timeout + leeway
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.free) - 1; last >= 0 {
		*at, s.free = s.free[last], s.free[:last]
		s.seats[*at] = taken
	} else {
		*at, s.seats = len(s.seats), append(s.seats, taken)
	}
	s.ringBy(taken.deadline)
}

func (s *askers) leave(at int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seats[at].asker = nil
	s.free = append(s.free, at)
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
	for _, a := range s.due(now) {
		a.dismiss()
	}
}

// due lists those whose deadlines have come, and sets the timer for the rest.
func (s *askers) due(now time.Duration) (overdue []asker) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := never
	for _, seat := range s.seats {
		switch {
		case seat.asker == nil:
		case seat.deadline <= now:
			overdue = append(overdue, seat.asker)
		default:
			next = min(next, max(seat.deadline, now+sweepGap))
		}
	}
	s.ringsAt = 0
	s.ringBy(next)
	return overdue
}
