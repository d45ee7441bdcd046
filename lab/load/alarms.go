package load

import (
	"sync/atomic"
	"time"
)

// alarms wakes flights, to the millisecond. Go's own timers will not do: whenever one is moved, as a connection's
// deadline is, the runtime soon looks at them all. With the backlog of an overloaded sale, that took a third of a generator's time.
// The zero value is ready. It has a goroutine while any alarm is still to come.
type alarms struct {
	inbox
	busy atomic.Bool
	// These belong to that goroutine.
	byTick map[int64][]*alarm
	next   int64 // the first tick that has not rung
}

// alarm is one call that is to come.
type alarm struct{ ring atomic.Pointer[func()] }

// cancel lets go of the function, and of all that it holds. It may be too late. A nil alarm has none.
func (a *alarm) cancel() {
	if a != nil {
		a.ring.Store(nil)
	}
}

func (a *alarm) fire() {
	if ring := a.ring.Swap(nil); ring != nil {
		go (*ring)()
	}
}

// set has a function called on a goroutine of its own, at some time on a clock.
func (s *alarms) set(at time.Duration, clock func() time.Duration, ring func()) *alarm {
	a := new(alarm)
	a.ring.Store(&ring)
	if at <= clock() {
		a.fire()
		return a
	}
	s.put(func() {
		tick := max((at + time.Millisecond - 1).Milliseconds(), s.next)
		s.byTick[tick] = append(s.byTick[tick], a)
	})
	if s.busy.CompareAndSwap(false, true) {
		go s.work(clock)
	}
	return a
}

func (s *alarms) work(clock func() time.Duration) {
	for again := true; again; again = s.newest.Load() != nil && s.busy.CompareAndSwap(false, true) {
		s.byTick, s.next = map[int64][]*alarm{}, clock().Milliseconds()
		for s.ringUpTo(clock().Milliseconds()); len(s.byTick) > 0; s.ringUpTo(clock().Milliseconds()) {
			time.Sleep(time.Millisecond)
		}
		s.busy.Store(false)
	}
}

func (s *alarms) ringUpTo(now int64) {
	for _, file := range s.takeAll() {
		file()
	}
	for ; s.next <= now; s.next++ {
		for _, a := range s.byTick[s.next] {
			a.fire()
		}
		delete(s.byTick, s.next)
	}
}
