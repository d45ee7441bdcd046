// Package flow paces bulk: the transfers that no client waits for, such as snapshots, a follower's
// backlog, and the objects of a shelf that retires or is recovered.
//
// Bulk may use all of a link, but must not stand in line before a heartbeat or a checkout. So its budget is a
// time and not a size: it may keep up a queue of Target. Each sender has a Window, and sees the queue as
// the excess of its round trips over the shortest. All who cross the same link see the same queue. So they
// share one budget for each pair of regions, without knowing of each other or of the link's speed.
package flow

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Target is the queue that bulk may cause.
	Target = 30 * time.Millisecond
	// A window is at least Least bytes, so that every transfer ends, and at most Most, which bounds its memory.
	Least = 16 << 10
	Most  = 8 << 20
	// A way may have become longer. So after each creepEvery at Least, a sender takes creep more of the queue for part of the way.
	creep, creepEvery = Target / 2, 5 * time.Second
	// calmTrips is how many round trips must pass without a queue before a window doubles again. Doubling overshoots by a round trip.
	calmTrips = 4
	// mostNoise bounds the delay that is put down to the machines on the way.
	mostNoise = 3 * Target
)

// Window bounds the bytes that one sender has under way. The zero value is ready to use, and starts at Least.
//
// Over one round trip, its size is multiplied by (base+Target)/(base+queue). On a full link the
// size is the rate times base+queue, so that one step leaves a queue of Target, whatever the rate and the
// distance. This is the rule of FAST TCP, with a target in time as in LEDBAT. Once there has been no queue for a while, the size doubles.
type Window struct {
	extra        int           // its size beyond Least
	flying, peak int           // the bytes under way, and the most that have been
	base         time.Duration // the shortest round trip, or 0
	wary         int           // the bytes that have yet to be confirmed without a queue before it doubles
	stuck        time.Duration // how long it has been at Least
	// recent has the last round trips. Their least counts, since a queue delays them all and a hiccup only some.
	recent [3]time.Duration
	// fall is by how much a round trip is shorter than the one before, on average. One that is longer counts as 0.
	fall time.Duration
	// noisy is set for a way whose noise counts. Large pieces on a narrow link would make noise by themselves.
	noisy bool
	// A mindful window has overshot once it has seen a queue that no noise explains. It then never doubles, and noise no longer
	// makes it grow: the swings of its own queue pass for noise, in which a full link would look empty.
	mindful, overshot bool
}

// Over returns a window for a way whose round trip without a queue is known. A sender that found
// that out for itself would take the queue of those before it for part of the way.
func Over(roundTrip time.Duration) Window { return Window{base: roundTrip} }

// Noisy returns a window for small pieces that are confirmed only after the syncs and rounds of several proxies.
func Noisy() Window { return Window{noisy: true} }

// NoisyWithin is Noisy for a way whose round trip without a queue is known to be no longer than some time.
func NoisyWithin(roundTrip time.Duration) Window { return Window{base: roundTrip, noisy: true} }

// Size is how many bytes may be under way.
func (w *Window) Size() int { return Least + w.extra }

// Room is how many more may be sent now. The last piece may exceed it.
func (w *Window) Room() int { return w.Size() - w.flying }

// Sent counts bytes that leave.
func (w *Window) Sent(bytes int) {
	w.flying += bytes
	w.peak = max(w.peak, w.flying)
}

// Confirmed counts bytes that have arrived, and takes the time from their sending until that was known.
func (w *Window) Confirmed(bytes int, took time.Duration) {
	w.flying -= bytes
	took = w.filter(max(took, 1))
	w.noteStuck(bytes, took)
	w.base = min(cmp.Or(w.base, took), took)
	queue, growth := took-w.base-w.noise(), bytes
	w.wary = max(w.wary-bytes, 0)
	if queue > Target/2 {
		w.wary = calmTrips * w.Size()
	}
	if w.overshot = w.overshot || w.mindful && queue > mostNoise; w.overshot {
		queue = max(queue, 0)
	}
	if w.wary > 0 || w.overshot {
		growth = min(bytes, int(int64(bytes)*int64(Target-queue)/int64(took)))
	}
	// A window that was never filled has not been tried.
	w.extra = max(0, min(w.Size()+growth, 2*w.peak, Most)-Least)
}

// Release counts bytes that have not taken the usual way, and so tell nothing of it.
func (w *Window) Release(bytes int) { w.flying -= bytes }

func (w *Window) noteStuck(bytes int, took time.Duration) {
	w.stuck += took * time.Duration(min(bytes, Least)) / Least
	if w.extra > 0 {
		w.stuck = 0
	} else if w.stuck > creepEvery {
		w.stuck = 0
		w.base += creep
	}
}

func (w *Window) filter(took time.Duration) time.Duration {
	w.fall += (max(w.recent[0]-took, 0) - w.fall) / 16
	w.recent = [...]time.Duration{took, cmp.Or(w.recent[0], took), cmp.Or(w.recent[1], took)}
	return slices.Min(w.recent[:])
}

// noise is the delay that syncs, batches and busy processors add by chance. It does not shrink with the window, so a sender that
// took it for a queue would crawl on an empty link. A queue changes little from one round trip to the next, and noise does:
// delays that are spread evenly over some range fall by a sixth of it on average. The budget has room for a little.
func (w *Window) noise() time.Duration {
	if !w.noisy {
		return 0
	}
	return min(max(6*w.fall-Target/2, 0), mostNoise)
}

// Lost gives up on all that is under way, and starts again at Least.
func (w *Window) Lost() { *w = Window{base: w.base, noisy: w.noisy, mindful: w.mindful} }
