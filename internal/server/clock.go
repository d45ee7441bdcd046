package server

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/object"
)

// wallClock is the system's, but for the skew that an emulation puts on it.
type wallClock struct{ skew atomic.Int64 }

func (w *wallClock) now() object.Millis { return object.Millis(time.Now().UnixMilli() + w.skew.Load()) }

// alarm wakes the loop when the core asks for it.
type alarm struct {
	*timer
	due time.Duration // what the timer was last set to
}

// ringBy makes sure of a ring no later than due. One that comes too soon costs
// an empty round, which is cheaper than a system call in every round.
func (a *alarm) ringBy(due, now time.Duration) {
	if a.due <= now || due < a.due {
		a.due = due
		a.set(due)
	}
}

// busyMeter is the share of about the last 100 ms that was spent inside rounds.
type busyMeter struct {
	share float64
	at    time.Duration
}

// advance accounts for the time up to now, all of which was busy (1) or idle (0).
func (m *busyMeter) advance(now time.Duration, busy float64) float64 {
	const memory = 100 * time.Millisecond
	m.share = busy + (m.share-busy)*math.Exp(-float64(now-m.at)/float64(memory))
	m.at = now
	return m.share
}
