package timeshare

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// One caller can fill every round with cheap calls. So a full round goes into overtime,
// in which each caller may run a little more. One who asks for little then never waits for a later round.
const (
	overtime          = 10 * time.Millisecond
	overtimePerCaller = time.Millisecond
)

// round is the time that operations have taken in the round under way.
type round struct {
	clock procedure.Clock // may be nil
	used  time.Duration
	// began is what the clock would have read before the first operation. It is known
	// once timed is set: a round that runs no operation never reads the clock.
	began time.Duration
	timed bool

	// overtimeOf has each caller's part of the time beyond roundTime. It adds up to billed.
	overtimeOf map[object.Caller]time.Duration
	billed     time.Duration
}

// BeginRound starts counting a round's time.
func (s *Scheduler) BeginRound() { s.round = round{clock: s.round.clock} }

// Worked follows every operation. It counts all that the round has done meanwhile,
// such as storing large values, which no procedure's meter sees.
func (s *Scheduler) Worked(caller object.Caller) {
	s.round.readClock()
	s.round.billOvertime(caller)
}

func (r *round) readClock() {
	if r.clock == nil {
		return
	}
	now := r.clock()
	if !r.timed {
		r.timed = true
		r.began = now - r.used
	}
	r.used = max(r.used, now-r.began)
}

func (r *round) billOvertime(caller object.Caller) {
	unbilled := r.used - roundTime - r.billed
	if unbilled <= 0 {
		return
	}
	if r.overtimeOf == nil {
		r.overtimeOf = map[object.Caller]time.Duration{}
	}
	r.overtimeOf[caller] += unbilled
	r.billed += unbilled
}

// Used is the processor time that operations have taken in this round.
func (s *Scheduler) Used() time.Duration { return s.round.used }

// RoundFull reports whether work that is waiting already should wait for the next round.
func (s *Scheduler) RoundFull() bool { return s.round.used >= roundTime }

// HasRoomFor reports whether an operation of a caller may still run in this round.
func (s *Scheduler) HasRoomFor(caller object.Caller) bool {
	r := &s.round
	return r.used < roundTime+overtime && r.overtimeOf[caller] < overtimePerCaller
}
