package admit

import (
	"cmp"
	"container/heap"
	"container/list"
	"maps"
	"time"
)

const (
	// turnsPerRound is enough for a shopper to open two connections.
	turnsPerRound = 8
	// longestRound is how long newcomers can keep a round open, and so keep others waiting.
	longestRound = time.Second
)

// ahead is the group of the callers that go before all others. No token has such a name.
const ahead = "the proxy"

var (
	// Watchers stands for all streams together. Where it shares a throttle, a crowd of new connections would otherwise silence
	// the streams, whose clients would then join that crowd. It asks for about half a burst at a time, and the rest is the others'.
	Watchers = Caller{Group: ahead, Name: "watchers"}
	// begun stands for the requests that have had their turn, and have further steps to pay for.
	// A request would otherwise wait behind all other callers at each step.
	begun = Caller{Group: ahead, Name: "begun"}
	// acceptor stands for a listener, since nobody can have a turn before being accepted.
	acceptor = Caller{Group: ahead, Name: "listener"}
)

// fairQueue lets callers take turns, however many waiters each has. Each has so many turns in a round,
// and those of an earlier round go first. The round before the latest stays open for callers that have not
// used it. So one that asks for less than the others goes ahead of them all, and does not wait behind
// them at each of its steps. The zero value is empty.
//
// Invariant: turns and queues both have a *queue for exactly the callers with a waiter.
type fairQueue struct {
	turns  turnHeap
	queues map[Caller]*queue
	size   int    // in waiters
	joined uint64 // counts the turns that have been queued for

	// oldest is the earliest round that is open, and oldestSince when it became that.
	oldest      int
	oldestSince time.Time
	// next has the number of each caller's first unused turn. It is needed only if that has not lapsed.
	next    map[Caller]int
	sweepAt int // the size at which the others are next removed
}

type queue struct {
	caller  Caller
	round   int
	joined  uint64    // orders the turns of one round
	index   int       // in turns
	waiters list.List // of *waiter
}

type waiter struct {
	cost  time.Duration
	timed bool // it needs a seat
	seat  seat
	ready chan struct{}
	queue *queue
	place *list.Element // nil once it is out of its queue
}

func (f *fairQueue) add(who Caller, w *waiter) {
	if f.queues == nil {
		f.queues = map[Caller]*queue{}
	}
	q := f.queues[who]
	if q == nil {
		q = &queue{caller: who}
		f.place(q)
		heap.Push(&f.turns, q)
		f.queues[who] = q
	}
	f.size++
	w.queue = q
	w.place = q.waiters.PushBack(w)
}

// remove does nothing to a waiter that has been released.
func (f *fairQueue) remove(w *waiter) {
	if w.place == nil {
		return
	}
	q := w.queue
	q.waiters.Remove(w.place)
	w.place = nil
	f.size--
	if q.waiters.Len() == 0 {
		heap.Remove(&f.turns, q.index)
		delete(f.queues, q.caller)
	}
}

// first is the waiter whose turn it is, or nil.
func (f *fairQueue) first() *waiter {
	if len(f.turns) == 0 {
		return nil
	}
	return f.turns[0].waiters.Front().Value.(*waiter)
}

// releaseFirst wakes the first waiter, and gives the turn to the next caller.
func (f *fairQueue) releaseFirst() {
	w := f.first()
	q := w.queue
	if q.round > f.oldest+1 {
		f.closeRound(time.Now())
	}
	f.count(q.caller, time.Now())
	f.place(q)
	heap.Fix(&f.turns, q.index)
	f.remove(w)
	close(w.ready)
}

func (f *fairQueue) nextTurn(who Caller) int { return max(f.next[who], f.oldest*turnsPerRound) }

// place puts a caller last in the round of its next turn.
func (f *fairQueue) place(q *queue) {
	f.joined++
	q.round, q.joined = f.nextTurn(q.caller)/turnsPerRound, f.joined
	if q.caller.Group == ahead {
		q.round = -1
	}
}

func (f *fairQueue) closeRound(now time.Time) {
	f.oldest++
	f.oldestSince = now
}

// count notes a caller's turn. Turns without a wait should count too, so that a crowd is known for one by the
// time that it causes a queue. Since they cost others nothing, they use up no more than the open rounds.
func (f *fairQueue) count(who Caller, now time.Time) {
	if f.next == nil {
		f.next = map[Caller]int{}
	}
	if now.Sub(f.oldestSince) >= longestRound {
		f.closeRound(now)
	}
	f.next[who] = min(f.nextTurn(who)+1, (f.oldest+2)*turnsPerRound)
	if len(f.next) >= f.sweepAt {
		maps.DeleteFunc(f.next, func(_ Caller, turn int) bool { return turn <= f.oldest*turnsPerRound })
		f.sweepAt = max(2*len(f.next), 1024)
	}
}

// turnHeap implements heap.Interface.
type turnHeap []*queue

func (h turnHeap) Len() int { return len(h) }

func (h turnHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].round, h[j].round), cmp.Compare(h[i].joined, h[j].joined)) < 0
}

func (h turnHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *turnHeap) Push(x any) {
	x.(*queue).index = len(*h)
	*h = append(*h, x.(*queue))
}

func (h *turnHeap) Pop() any {
	last := len(*h) - 1
	q := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return q
}
