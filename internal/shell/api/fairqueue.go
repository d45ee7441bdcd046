package api

import (
	"container/list"
	"time"
)

// fairQueue lets callers take turns, however many waiters each has. The zero value is empty.
type fairQueue struct {
	// turns has a *queue for each caller with a waiter, and so has queues.
	turns  list.List
	queues map[caller]*queue
}

type queue struct {
	caller  caller
	turn    *list.Element
	waiters list.List // of *waiter
}

type waiter struct {
	cost  time.Duration
	ready chan struct{}
	queue *queue
	place *list.Element // nil once it is out of its queue
}

func (f *fairQueue) add(who caller, w *waiter) {
	if f.queues == nil {
		f.queues = map[caller]*queue{}
	}
	q := f.queues[who]
	if q == nil {
		q = &queue{caller: who}
		q.turn = f.turns.PushBack(q)
		f.queues[who] = q
	}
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
	if q.waiters.Len() == 0 {
		f.turns.Remove(q.turn)
		delete(f.queues, q.caller)
	}
}

// first is the waiter whose turn it is, or nil.
func (f *fairQueue) first() *waiter {
	if f.turns.Len() == 0 {
		return nil
	}
	return f.turns.Front().Value.(*queue).waiters.Front().Value.(*waiter)
}

// releaseFirst wakes the first waiter, and gives the turn to the next caller.
func (f *fairQueue) releaseFirst() {
	w := f.first()
	f.turns.MoveToBack(w.queue.turn)
	f.remove(w)
	close(w.ready)
}
