package sim

import (
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
)

// event is something that will happen: a message's arrival, or else an action.
type event struct {
	from, to *life
	message  wire.Message
	encoded  []byte // what the message was when it left, if it was encoded
	// misleading is set if the message tells of a wall clock, from while many were wrong.
	misleading bool
	action     func()
}

// eventQueue orders events by their time, and equal times by their making. Its heap
// holds no pointers, which spares the simulator's busiest loop the garbage
// collector's write barriers.
type eventQueue struct {
	heap   []heapEntry
	events []event
	free   []int32 // unused positions in events
	made   uint64
}

type heapEntry struct {
	at    time.Duration
	order uint64
	event int32
}

func (a heapEntry) before(b heapEntry) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (a *eventQueue) add(at time.Duration, e event) {
	a.made++
	added := heapEntry{at, a.made, a.keep(e)}
	a.heap = append(a.heap, added)
	i := len(a.heap) - 1
	for ; i > 0 && added.before(a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = added
}

func (a *eventQueue) keep(e event) int32 {
	if len(a.free) == 0 {
		a.events = append(a.events, e)
		return int32(len(a.events) - 1)
	}
	i := a.free[len(a.free)-1]
	a.free = a.free[:len(a.free)-1]
	a.events[i] = e
	return i
}

// due reports whether an event happens at or before a time.
func (a *eventQueue) due(by time.Duration) bool { return len(a.heap) > 0 && a.heap[0].at <= by }

// next removes the earliest event.
func (a *eventQueue) next() (time.Duration, event) {
	first, last := a.heap[0], a.heap[len(a.heap)-1]
	a.heap = a.heap[:len(a.heap)-1]
	if len(a.heap) > 0 {
		a.sink(last)
	}
	e := a.events[first.event]
	a.events[first.event] = event{}
	a.free = append(a.free, first.event)
	return first.at, e
}

// sink puts an heapEntry where it belongs, starting from the vacant root.
func (a *eventQueue) sink(x heapEntry) {
	i := 0
	for child := 1; child < len(a.heap); child = 2*i + 1 {
		if child+1 < len(a.heap) && a.heap[child+1].before(a.heap[child]) {
			child++
		}
		if !a.heap[child].before(x) {
			break
		}
		a.heap[i] = a.heap[child]
		i = child
	}
	a.heap[i] = x
}
