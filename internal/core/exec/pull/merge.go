package pull

import (
	"time"

	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// queueTime is how long one want stands for those queued behind it.
const queueTime = 500 * time.Millisecond

// wantMerger implements locate.HubQueue. Of the wants for one object that pass a hub, the
// oldest goes on. The rest wait here, since the object must come this way to reach the oldest.
type wantMerger struct {
	queues map[object.Key]*wantQueue
	order  []*wantQueue // by age of the queue
}

type wantQueue struct {
	key    object.Key
	opened time.Duration
	passed wire.Age
	held   []*wire.Want // at most one for each taker
}

// Pass reports whether a want should go on. If not, it has been queued.
func (w *wantMerger) Pass(want *wire.Want, now time.Duration) bool {
	q := w.queues[want.Route.Key]
	switch {
	case q == nil:
		if w.queues == nil {
			w.queues = map[object.Key]*wantQueue{}
		}
		q = &wantQueue{key: want.Route.Key, opened: now, passed: want.Age}
		w.queues[q.key] = q
		w.order = append(w.order, q)
	case want.Age.Compare(q.passed) <= 0:
		q.passed = want.Age
	default:
		q.held = exec.EnqueueWant(q.held, want)
		return false
	}
	return true
}

// Release ends the queue for an object that has come by, and returns its wants,
// oldest first.
func (w *wantMerger) Release(key object.Key) (held []*wire.Want) {
	if q := w.queues[key]; q != nil {
		delete(w.queues, key)
		held = q.held
		q.held = nil
	}
	return held
}

// Expire ends the queues whose object has not come by in time.
func (w *wantMerger) Expire(now time.Duration) (held []*wire.Want) {
	for len(w.order) > 0 && now-w.order[0].opened > queueTime {
		if q := w.order[0]; w.queues[q.key] == q {
			held = append(held, w.Release(q.key)...)
		}
		w.order = w.order[1:]
	}
	return held
}
