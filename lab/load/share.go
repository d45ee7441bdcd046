package load

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stuckAfter is the age at which an operation's retries start to yield to others.
	// It lets a shopper try a second proxy, and a failover end.
	stuckAfter = 2 * time.Second
	// interruptAfter is how long every attempt is left to wait for its answer.
	interruptAfter = time.Second
)

// try is one attempt of a flight.
type try struct {
	to      *endpoint
	ready   time.Duration // when its shopper wanted it sent
	overdue bool          // it is a retry, at least Rules.Silence after its operation was due
	late    bool          // it is a retry of an operation that is stuck
	share   *share
	gated   bool // it has one of share.gate's slots

	// left is when it departed, plus any time for which the generator has since kept it from a connection.
	left atomic.Int64

	// These are written under flight.mu.
	departed   bool
	sent       bool               // it has its connection
	interrupt  context.CancelFunc // nil if it cannot be interrupted
	superseded bool

	// These are guarded by share.mu.
	listed      *list.Element
	interrupted bool
}

func (t *try) leftAt() time.Duration { return time.Duration(t.left.Load()) }

// silentSince is when an attempt's proxy began to keep it waiting. One that stands in line for a connection
// to a proxy that answers others waits for the generator alone. A shopper with her own would have had no reason for a copy,
// and each copy would lengthen the lines, until a generator that was once a second late did nothing but make copies.
func (t *try) silentSince() time.Duration {
	if t.sent {
		return t.leftAt()
	}
	return max(t.leftAt(), time.Duration(t.to.heard.Load()))
}

// share is the slots of some shoppers. Operations that are stuck must leave enough of them
// for the others. Nobody knows beforehand which operation will be stuck, so it goes by age:
//
//   - An attempt that finds no slot takes that of the oldest superseded one, if
//     that has been silent for interruptAfter.
//   - Once two thirds of the slots are in use, late retries first need one of the
//     gate's, which has a third as many. Those that have one are never interrupted,
//     so a system that is merely slow still gets to answer some.
//
// While a third of the slots are free, neither rule does anything.
type share struct {
	slots
	gate  slots
	third int64

	mu           sync.Mutex
	superseded   list.List // of *try, oldest first
	interrupting int64     // attempts that were interrupted, and still have their slots
}

func (s *share) allot(n int64) {
	s.third = max(n/3, 1)
	s.free.Store(n)
	s.gate.free.Store(s.third)
}

// admit calls depart once an attempt has its slot: on this goroutine if that is at once.
func (s *share) admit(t *try, now func() time.Duration, depart func(waited bool)) {
	enter := func(waited bool) {
		if s.take(func() { depart(true) }) {
			depart(waited)
		} else {
			s.makeRoom(now())
		}
	}
	t.gated = t.late && s.free.Load() <= s.third
	if !t.gated || s.gate.take(func() { enter(true) }) {
		enter(false)
	}
}

// makeRoom interrupts an attempt for each that waits, as far as it may.
func (s *share) makeRoom(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.interrupting < -s.free.Load() && s.superseded.Len() > 0 {
		t := s.superseded.Front().Value.(*try)
		if now-t.leftAt() < interruptAfter {
			return
		}
		s.superseded.Remove(t.listed)
		s.interrupting++
		t.interrupted = true
		t.interrupt()
	}
}

// supersede notes that an attempt's shopper has turned elsewhere, or stopped waiting.
func (s *share) supersede(t *try) {
	if t.superseded || t.gated {
		return
	}
	t.superseded = true
	s.mu.Lock()
	defer s.mu.Unlock()
	t.listed = s.superseded.PushBack(t)
}

// release gives back what admit took.
func (s *share) release(t *try) {
	if t.superseded {
		s.mu.Lock()
		defer s.mu.Unlock()
		if t.interrupted {
			s.interrupting--
		} else {
			s.superseded.Remove(t.listed)
		}
	}
	s.give()
	if t.gated {
		s.gate.give()
	}
}
