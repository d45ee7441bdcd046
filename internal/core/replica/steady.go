package replica

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// A machine can be frozen together with its monotonic clock, and then cannot tell by that clock how
// much time has passed. Other clocks can. So a leader holds its monotonic clock against the wall clock
// of every voter, its own too, and notices when one of them jumps against it.
//
// It cannot tell whose clock is at fault, and need not. A false alarm only makes it prove again what it
// had proved before. A freeze goes unnoticed only if all the clocks that it hears have stood still alike.

const (
	// jumpSlack is how far a clock may get ahead or behind at once, and creep is the part of the
	// time that passes by which it may do so besides. Package recovery allows for both.
	jumpSlack = 500 * time.Millisecond
	creep     = 16
)

// offset bounds what one wall clock shows, less the leader's monotonic clock. Least may exceed
// most, by as much as the two clocks have lately parted.
type offset struct {
	least, most time.Duration
	at          time.Duration // when that was so
}

// offsetOf takes a reading that was made between two monotonic times.
func offsetOf(wall object.Millis, from, to time.Duration) offset {
	shown := time.Duration(wall) * time.Millisecond
	return offset{least: shown - to, most: shown - from, at: to}
}

// narrow adds a later reading, and reports whether it fits the earlier ones. If not, it replaces them.
func (o *offset) narrow(later offset) (fits bool) {
	crept := (later.at - o.at) / creep
	*o = offset{least: max(o.least-crept, later.least), most: min(o.most+crept, later.most), at: later.at}
	if o.least-o.most > jumpSlack {
		*o = later
		return false
	}
	return true
}

// noteWall takes a voter's wall clock, as it was at some time since a stamp.
func (k *timekeeper) noteWall(known *offset, wall object.Millis, stamp time.Duration) {
	now := k.host.Now
	if !known.narrow(offsetOf(wall, min(stamp, now), now)) {
		k.term.steadySince = now + 1 // what was stamped now may be from before a freeze
	}
}

// SteadySince is the time from which this leader's monotonic clock has kept pace with all the wall clocks that
// it has heard. No span that began earlier can be trusted. Jumped is false if that is the start of
// its term. Both are zero if the replica does not lead.
func (k *timekeeper) SteadySince() (since time.Duration, jumped bool) {
	l := k.term
	if l == nil {
		return 0, false
	}
	k.noteWall(&l.ownOffset, k.host.Wall, k.host.Now)
	return l.steadySince, l.steadySince > l.since
}
