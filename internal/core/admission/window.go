package admission

import "time"

const (
	// Target is how long a request should wait in the queue of a holder that is full. It keeps the
	// holder from idling, and is far below every timer that repeats something.
	Target = 80 * time.Millisecond
	// Patience is a little less than the silence after which a client sends a copy to another proxy.
	Patience = 850 * time.Millisecond
	// FirstSize is that of a window that has had no need to be larger.
	FirstSize = 16
	// spare is how much a window grows in a round trip whatever the wait. It is the same for all, and
	// each shrinks by its own size, so they come to carry equal rates.
	spare = 0.5
	// deepestCut is the most that one request takes off a window. It halves in a round trip.
	deepestCut = 0.5
	// tripMemory is about how many answers a round trip is averaged over.
	tripMemory = 8
)

// Window is how many requests an origin may have under way to one holder. It is always in force, so a
// holder's queue is bounded by the sum of the windows, whatever clients offer.
//
// Its one signal is how long each request waited in that queue. Below Target it grows, and with no wait at
// all it doubles in a round trip. Above, it shrinks by the part of the round trip that was too much, as in FAST
// TCP. It settles because the windows of all origins then shrink by just the excess in the queue.
// It cannot cut to no purpose, since a holder with a queue is never idle.
type Window struct {
	size     float64
	first    float64
	underWay int
	trip     time.Duration
	wait     time.Duration // of the last answer
	heardAt  time.Duration
}

// NewWindow returns a window that starts with some size.
func NewWindow(first int) Window { return Window{size: float64(first), first: float64(first)} }

// HasRoom reports whether another request may leave.
func (w *Window) HasRoom() bool { return float64(w.underWay) < w.size }

// Use is the part of the window that is taken.
func (w *Window) Use() float64 { return float64(w.underWay) / w.size }

// Enter counts a request, until it is Answered or Lost.
func (w *Window) Enter() { w.underWay++ }

// Answered takes a request's round trip, and the part of it in a holder's queue.
func (w *Window) Answered(trip, wait, now time.Duration) {
	w.Heard(trip, wait, now)
	if room := float64(Target-wait) / float64(Target); room < 0 {
		w.size = min(w.size, float64(w.underWay+1)) // room that is not in use must not delay the cut
		w.size -= min(float64(wait-Target)/float64(max(w.trip, wait)), deepestCut)
	} else if w.size < w.needed() {
		w.size += room * room
	}
	w.size = max(w.size, 1)
	w.size += spare / w.size
	w.underWay--
}

// Heard takes an answer without changing the window, as for a request that was taken for lost.
func (w *Window) Heard(trip, wait, now time.Duration) {
	if w.heardAt == 0 {
		w.trip = min(trip, Target)
	}
	w.trip += (min(trip, time.Second) - w.trip) / tripMemory
	w.wait = wait
	w.heardAt = now
}

// Lost frees the place of a request that is overdue. A holder that is silent so gets ever fewer.
func (w *Window) Lost() {
	w.size = max(w.size-deepestCut, 1)
	w.underWay--
}

// Tick takes back some of the room that is not in use, since nothing shows that the holder still has it.
func (w *Window) Tick() { w.size -= max(w.size-w.needed(), 0) / tripMemory }

func (w *Window) needed() float64 { return w.first + 2*float64(w.underWay) }

// Trip is how long an answer usually takes.
func (w *Window) Trip() time.Duration { return w.trip }

// Silent reports whether the holder has not answered for as long as anybody waits.
func (w *Window) Silent(now time.Duration) bool { return now-w.heardAt >= Patience-Target }

// Pace tells a line how long its requests may wait for this window, and how soon it moves up by one.
// Behind a full holder they are refused while that still spares their clients a copy.
func (w *Window) Pace(now time.Duration) (patience, gap time.Duration) {
	switch gap := time.Duration(float64(w.trip) / w.size); {
	case w.Silent(now):
		return Patience, 0
	case w.wait > Target/2:
		return max(Patience-w.trip, Target), gap
	default:
		return Patience, gap
	}
}
