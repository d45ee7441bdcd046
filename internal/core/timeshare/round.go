package timeshare

import (
	"time"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// round is the time that operations have taken in the round under way.
type round struct {
	clock procedure.Clock // may be nil
	used  time.Duration
	// began is what the clock would have read before the first operation. It is known
	// once timed is set: a round that runs no operation never reads the clock.
	began time.Duration
	timed bool
}

// BeginRound starts counting a round's time.
func (s *Scheduler) BeginRound() { s.round = round{clock: s.round.clock} }

// Worked follows every operation. It counts all that the round has done meanwhile,
// such as storing large values, which no procedure's meter sees.
func (s *Scheduler) Worked() {
	r := &s.round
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

// RoundFull reports whether further operations should wait for the next round.
func (s *Scheduler) RoundFull() bool { return s.round.used >= roundTime }
