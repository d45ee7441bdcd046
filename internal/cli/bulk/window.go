package bulk

import (
	"slices"
	"sync"
	"time"
)

// leastWindow is where a window starts, and the least that it shrinks to.
const leastWindow = 64

// window bounds the tasks under way, so that they use the cluster's spare time and stand in no queue.
//
// Low priority only decides who goes first at a holder. Thousands of waiting tasks would still fill a proxy's rounds, and get
// shoppers' reads refused. So after each window's worth of tasks their median time is compared with the best such median.
// The window doubles if that is about the same, and halves if it is a quarter longer.
type window struct {
	mu           sync.Mutex
	room         sync.Cond
	size, most   int
	flying       int
	round, begun int             // the number of this round, and the tasks that have begun in it
	times        []time.Duration // of the first of those, as many as the size
	best         time.Duration
}

func newWindow(most int) *window {
	w := &window{size: min(leastWindow, most), most: most}
	w.room.L = &w.mu
	return w
}

// enter waits for room for a task. Its caller then tells how long the task took.
func (w *window) enter() (leave func(took time.Duration)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.flying >= w.size {
		w.room.Wait()
	}
	w.flying++
	w.begun++
	round, sampled := w.round, w.begun <= w.size
	return func(took time.Duration) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.flying--
		if sampled && round == w.round {
			w.note(took)
		}
		w.room.Signal()
	}
}

func (w *window) note(took time.Duration) {
	w.times = append(w.times, took)
	if len(w.times) <= w.size*3/4 { // the slowest may wait for seconds
		return
	}
	slices.Sort(w.times)
	median := w.times[w.size/2]
	w.times, w.begun = w.times[:0], 0
	w.round++
	if median < w.best || w.size <= leastWindow { // the job may have gone on to the keys of a farther region
		w.best = median
	}
	if median > w.best*5/4 {
		w.size = max(w.size/2, leastWindow)
	} else if median < w.best*9/8 {
		w.size = min(w.size*2, w.most)
	}
}
