package admission

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// Target is how long a request should wait at a holder that is full. It keeps the
	// holder from idling, and is far below every timer that repeats something.
	Target = 140 * time.Millisecond
	// Step is how much longer a holder lets a request wait than one of the next higher priority.
	Step = 60 * time.Millisecond
	// Patience is a little less than the silence after which a client sends a copy to another proxy.
	Patience = 850 * time.Millisecond
	// FirstSize is that of a window that has had no need to be larger.
	FirstSize = 16
	// silence is about as long as anybody waits.
	silence = Patience - Step
	// leastSize keeps a priority from starving.
	leastSize = 1
	// fullFor is how long a holder is taken to be full after it last was.
	fullFor = 3 * Patience
	// spare is how much a window grows in a round trip, whatever the wait.
	spare = 2
	// deepestCut is the most that one request takes off a window: its own place.
	deepestCut = 1
	// network is about the longest that a request takes where nothing is full: it may cross the world, and fetch objects on its way.
	network = 300 * time.Millisecond
	// idleBelow is the wait in work queues below which all proxies on a request's way have time to spare.
	idleBelow = Target / 8
	// memory is about how many answers a round trip is averaged over, and how many ticks unused room lasts.
	memory = 8
)

// Window is how many requests of one priority an origin may have under way to one holder. It is always in force, and
// a request keeps its place until it has ended. So a holder's queue is bounded by the sum of the windows, whatever clients offer.
//
// Its one signal is how long each request waited, beyond what the network takes. Until that has passed its target, a window in use
// doubles in a round trip. From then on it changes by the difference from the target, as a part of the round trip, in
// each round trip. That is just what fills or drains the queue, so it settles, as in FAST TCP. All add the same
// spare, which evens their rates out. A higher priority waits less, so its windows stay open while
// those of the lower ones close, at all origins alike.
//
// A queue that has gone cannot show how much room there is. So below half of the target, a window returns by degrees to doubling.
//
// It cannot cut to no purpose, since a holder with a queue is never idle. Silence is no such signal: a holder
// that was stopped or replaced has a backlog to work off, and needs its windows wide.
type Window struct {
	*Contact
	target time.Duration
	// slack is the part of a trip that it overlooks, beside the network's.
	slack      time.Duration
	size       float64
	first      float64
	underWay   int
	trip, wait time.Duration // their averages
	idleTrip   time.Duration // the average trip of those that met no queue, less their waits for objects
	fullAt     time.Duration // when a wait last passed the target
	enteredAt  time.Duration // when a request last did
	busySince  time.Duration // when one last found no other under way
}

// Contact is when a holder last answered. The windows of all priorities share it.
type Contact struct{ heardAt time.Duration }

// NewWindow returns a window that starts with some size.
func NewWindow(first int, priority object.Priority, contact *Contact) Window {
	w := Window{Contact: contact, target: Target, size: float64(first), first: float64(first)}
	if priority == object.High {
		w.target += Step  // a passing stall should not turn buyers away
		w.slack = network // a full proxy delays all alike, and the others must give way first
	}
	return w
}

// HasRoom reports whether another request may leave.
func (w *Window) HasRoom() bool { return w.Use() < 1 }

// Yield shrinks an idle window, for when the holder has no room for a higher priority. One in use shrinks by its own waits.
func (w *Window) Yield(now time.Duration) {
	if w.underWay == 0 && !w.Full(now) {
		w.size = leastSize
	}
}

// Widen skips the first four doublings of a window whose requests will cost the holder next to nothing.
// If that turns out to be wrong, their waits shrink it as usual.
func (w *Window) Widen(now time.Duration) {
	if !w.Strained(now) {
		w.size = max(w.size, 16*w.first)
	}
}

// Use is the part of the window that is taken.
func (w *Window) Use() float64 { return float64(w.underWay) / w.size }

// Stalled reports whether one request should leave although there is no room. Those under way may all be stuck for reasons
// of their own, and only an answer can show that, unless one has just shown the holder to be full. It is what TCP does with a closed window.
func (w *Window) Stalled(now time.Duration) bool { return now-w.enteredAt >= Patience && !w.Full(now) }

// Enter counts a request, until it is Answered or Leaves.
func (w *Window) Enter(now time.Duration) {
	if w.underWay == 0 {
		w.busySince = now
	}
	w.underWay++
	w.enteredAt = now
}

// Reopen adds a place for a request that goes to a new leader, so the window at most doubles. That leader works
// off a whole window before its first answers have committed, and would then idle while the line expires.
// If the last one was full, this one will be too.
func (w *Window) Reopen(now time.Duration) {
	if !w.Full(now) {
		w.size++
	}
}

// Leave frees a request's place, and draws no conclusion.
func (w *Window) Leave() { w.underWay-- }

// WholeWait is how long others have kept a request waiting, given its round trip, its longest wait in a work queue, and its wait for objects.
//
// A full proxy delays a request in many more places than its queue: in each hop, move and commit. So behind a queue, all counts that
// the network does not explain. Without one, a long trip shows a slow link or disk, which a smaller window would not help.
// But a rush can fill a link or a relay, which report no queue. So there a slow link explains only as much again as the network.
func (w *Window) WholeWait(trip, queued, gather time.Duration, rush bool) time.Duration {
	if rush {
		queued = max(queued, trip-2*network-w.slack)
	}
	if queued >= idleBelow {
		return max(queued, trip-max(w.idleTrip, network)-w.slack)
	}
	w.idleTrip += (min(trip-gather, time.Second) - w.idleTrip) / memory
	return max(queued, gather-network)
}

// Answered takes a request's round trip, and its WholeWait.
func (w *Window) Answered(trip, wait, now time.Duration) {
	w.measure(trip, wait, now)
	change := 1 - float64(wait)/float64(w.target)
	if w.Full(now) {
		// A near origin hears of a change sooner, but must not act on it before the queue can have followed.
		period := float64(max(w.trip, Target))
		pace := float64(w.trip) / period
		emptiness := max(2*change-1, 0)
		change = float64(w.target-wait)/period + (spare/w.size+emptiness)*pace*pace
	}
	if change < 0 || w.size < w.first+2*float64(w.underWay) {
		w.size = max(w.size+max(change, -deepestCut), leastSize)
	}
	w.underWay--
}

func (w *Window) measure(trip, wait, now time.Duration) {
	if w.trip == 0 {
		w.trip = min(trip, Target)
	}
	w.trip += (min(trip, time.Second) - w.trip) / memory
	w.wait += (wait - w.wait) / memory
	w.Heard(now)
	if wait > w.target {
		w.fullAt = now
	}
}

// Full reports whether a request has lately waited at the holder for longer than it should.
func (w *Window) Full(now time.Duration) bool { return w.fullAt != 0 && now-w.fullAt < fullFor }

// Light reports whether so little is under way, to a holder that is not full, that it could all be sent again without harm.
func (w *Window) Light(now time.Duration) bool {
	return float64(w.underWay) <= 4*w.first && !w.Full(now)
}

// Strained reports whether the holder is known to be full, or to be silent.
func (w *Window) Strained(now time.Duration) bool {
	return w.Full(now) || w.underWay > 0 && now-max(w.heardAt, w.busySince) >= silence
}

// Tick takes back some of the room that is not in use, since nothing shows that the holder still has it.
// An idle window also forgets the queue, which would otherwise delay the retries of much later requests.
func (w *Window) Tick(now time.Duration) {
	if w.underWay == 0 && !w.Full(now) {
		w.wait -= w.wait / memory
	}
	needed := w.first + float64(w.underWay)
	if !w.Full(now) {
		needed += float64(w.underWay)
	}
	w.size -= max(w.size-needed, 0) / memory
}

// Slowest is the longest that an answer should take. Time in a queue counts extra, since it varies most.
func (w *Window) Slowest() time.Duration { return 2 * (w.trip + 2*w.wait) }

// Patience is how long a request may wait for the window, and still be answered before its client sends a copy.
func (w *Window) Patience() time.Duration { return max(Patience-w.trip, Target+Step) }

// Gap is the time in which a line for this window moves up by one, or 0 if it is stuck.
func (w *Window) Gap(now time.Duration) time.Duration {
	if w.Silent(now) {
		return 0
	}
	return w.trip / time.Duration(max(w.underWay, 1))
}

// Heard notes that the holder has answered.
func (c *Contact) Heard(now time.Duration) { c.heardAt = now }

// HeardAt is when the last answer came.
func (c *Contact) HeardAt() time.Duration { return c.heardAt }

// Silent reports whether the holder has not answered for about as long as anybody waits.
func (c *Contact) Silent(now time.Duration) bool { return now-c.heardAt >= silence }
