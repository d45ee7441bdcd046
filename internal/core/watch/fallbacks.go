package watch

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// probes is how many reads a shelf that is not known to answer gets in each rereadAfter.
	probes = 4
	// mendedWithin is how long the tree may take to lead to a new holder.
	mendedWithin = 700 * time.Millisecond
)

// fallbacks decides which of the feeds that the tree neglects may read for themselves.
//
// The tree falls silent when a proxy on the way has failed, and when the holder has. Reads cure the first. In the second case
// all proxies are neglected at once, and their reads of all keys would wait for the next holder, which has a backlog of its own.
// So a proxy sends a shelf only a few probes, until an answer shows that the tree is at fault. That costs the other keys a round trip.
// After an election it sends nothing for a while, since the silence before was not the tree's doing.
//
// It decides only when a read is made, so it can delay a state and never make one wrong.
type fallbacks map[object.ShelfID]fallback

type fallback struct {
	patientUntil time.Duration // no read leaves before
	openUntil    time.Duration // any number do before
	probedUntil  time.Duration // the count of probes begins anew then
	probed       int
}

// allow reports whether a read may leave now, and counts it.
func (fs fallbacks) allow(shelf object.ShelfID, now time.Duration) bool {
	f := fs[shelf]
	switch {
	case now < f.patientUntil:
		return false
	case now < f.openUntil:
		return true
	case now >= f.probedUntil:
		f.probed, f.probedUntil = 0, now+rereadAfter
	case f.probed == probes:
		return false
	}
	f.probed++
	fs[shelf] = f
	return true
}

func (fs fallbacks) answered(shelf object.ShelfID, now time.Duration) {
	if f, asked := fs[shelf]; asked && now >= f.patientUntil {
		f.openUntil = now + neglectedAfter
		fs[shelf] = f
	}
}

func (fs fallbacks) elected(shelf object.ShelfID, now time.Duration) {
	fs[shelf] = fallback{patientUntil: now + mendedWithin}
}

func (fs fallbacks) expire(now time.Duration) {
	maps.DeleteFunc(fs, func(_ object.ShelfID, f fallback) bool { return now >= max(f.patientUntil, f.openUntil, f.probedUntil) })
}
