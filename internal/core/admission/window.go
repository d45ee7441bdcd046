package admission

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/xp"
)

const (
	// Target is how long a request should wait in the queue of a holder that is full. It keeps the
	// holder from idling, and is far below every timer that repeats something.
	Target = 80 * time.Millisecond
	// Patience is a little less than the silence after which a client sends a copy to another proxy.
	Patience = 850 * time.Millisecond
	// FirstSize is that of a window that has had no need to be larger.
	FirstSize = 16
	// Probes is how many requests may be under way to a holder that has fallen silent. Its first answer reopens the window.
	Probes = 4
	// longestTrip is about the longest time in which an origin learns what a full holder makes of a change.
	longestTrip = 600 * time.Millisecond
	// fullFor is how long a holder is taken to be full after it last was.
	fullFor = 4 * longestTrip
	// spare is how much a window grows in the longest round trip, whatever the wait.
	spare = 2
	// deepestCut is the most that one request takes off a window. It halves in a round trip.
	deepestCut = 0.5
	// memory is about how many answers a round trip is averaged over, and how many ticks unused room lasts.
	memory = 8
)

// Window is how many requests an origin may have under way to one holder. It is always in force, so a
// holder's queue is bounded by the sum of the windows, whatever clients offer. High priority may
// overdraw it to twice its size, and so takes room from the lower ones of all origins.
//
// Its one signal is how long each request waited in that queue. Until that has passed Target, a window
// in use doubles in a round trip. From then on it changes by the difference from Target, as a part of
// longestTrip, in each longestTrip. That is no more than fills or drains the queue, so it settles, as in FAST TCP.
// Near origins are held to the same pace as far ones, so that neither gains from the ups and downs, and all
// add the same spare rate, which evens their rates out.
//
// It cannot cut to no purpose, since a holder with a queue is never idle.
type Window struct {
	*Contact
	target     time.Duration
	size       float64
	first      float64
	underWay   int
	trip, wait time.Duration
	fullAt     time.Duration // when a wait last passed Target
	stuck      bool          // a request is overdue, and the holder silent
}

// NewWindow returns a window that starts with some size.
func NewWindow(first int, p object.Priority, c *Contact) Window {
	return Window{target: xpTargets[p], Contact: c, size: float64(first), first: float64(first)}
}

// Contact is what the windows to one holder share.
type Contact struct{ heardAt time.Duration }

var xpTargets = [3]time.Duration{xp.Ms("TH", 200), xp.Ms("TN", 140), xp.Ms("TL", 140)}
var xpFloor, xpGain, xpSpare, xpLeast = xp.Ms("FLOOR", 160), xp.Num("GAIN", 1), xp.Num("SPARE", 2), xp.Num("LEAST", 2)

// Size is for experiments.
func (w *Window) Size() float64 { return w.size }

// HasRoom reports whether another request of some priority may leave.
func (w *Window) HasRoom() bool {
	if w.stuck && w.underWay >= Probes {
		return false
	}
	return w.Use() < 1
}

// Use is the part of the window that is taken.
func (w *Window) Use() float64 { return float64(w.underWay) / w.size }

// Enter counts a request, until it is Answered or Lost, or Leaves.
func (w *Window) Enter() { w.underWay++ }

// Leave frees a request's place, and draws no conclusion.
func (w *Window) Leave() { w.underWay-- }

// Answered takes a request's round trip, and the part of it in a holder's queue.
func (w *Window) Answered(trip, wait, now time.Duration) {
	w.Heard(trip, wait, now)
	change := 1 - float64(wait)/float64(w.target)
	if w.full(now) {
		pace := xpGain * float64(w.trip) / float64(max(w.trip, xpFloor))
		change = pace * (float64(w.target-wait)/float64(w.trip) + xpSpare*min(float64(w.trip)/float64(xpFloor), 1)/w.size)
	}
	if change < 0 || w.size < w.first+2*float64(w.underWay) {
		w.size = max(w.size+max(change, -deepestCut), xpLeast)
	}
	w.underWay--
}

// Heard takes an answer without changing the window, as for a request that was taken for lost.
func (w *Window) Heard(trip, wait, now time.Duration) {
	if w.trip == 0 {
		w.trip = max(min(trip, Target), time.Millisecond)
	}
	w.trip += (min(trip, time.Second) - w.trip) / memory
	w.wait += (wait - w.wait) / memory
	w.heardAt = now
	w.stuck = false
	if wait > w.target {
		w.fullAt = now
	}
}

func (w *Window) full(now time.Duration) bool { return w.fullAt != 0 && now-w.fullAt < fullFor }

// Strained reports whether the holder is known to be full, or to be silent.
func (w *Window) Strained(now time.Duration) bool { return w.stuck || w.full(now) }

// Lost frees the place of a request that is overdue. A holder that is silent so gets ever fewer.
func (w *Window) Lost(now time.Duration) {
	w.stuck = w.Silent(now)
	w.size = max(w.size-deepestCut, xpLeast)
	w.underWay--
}

// Tick takes back some of the room that is not in use, since nothing shows that the holder still has it.
func (w *Window) Tick(now time.Duration) {
	needed := w.first + float64(w.underWay)
	if !w.full(now) {
		needed += float64(w.underWay)
	}
	w.size -= max(w.size-needed, 0) / memory
}

// Wait is the usual part of a trip that is spent in a queue.
func (w *Window) Wait() time.Duration { return w.wait }

// Trip is how long an answer usually takes.
func (w *Window) Trip() time.Duration { return w.trip }

// HeardAt is when the last answer came.
func (w *Window) HeardAt() time.Duration { return w.heardAt }

// Silent reports whether the holder has not answered for as long as anybody waits.
func (w *Window) Silent(now time.Duration) bool { return now-w.heardAt >= Patience-Target }

// Gap is the time in which a line for this window moves up by one, or 0 if it is stuck.
func (w *Window) Gap(now time.Duration) time.Duration {
	if w.Silent(now) {
		return 0
	}
	return w.trip / time.Duration(max(w.underWay, 1))
}
