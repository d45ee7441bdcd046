package bulk

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// leastWindow is where a window starts, and the least that it shrinks to.
const leastWindow = 64

// longestQueue is what a job may add to the time of others' requests.
const longestQueue = 10 * time.Millisecond

// window bounds the tasks under way, so that they use the cluster's spare time and stand in no queue.
//
// Low priority only decides who goes first at a holder. Thousands of waiting tasks would still fill a proxy's rounds, and get
// shoppers' reads refused. So after each window's worth of tasks the time of the quickest tenth is compared with its best.
// Those went to the nearest shelves, so only a queue makes them slower. The window grows while that queue is short, and shrinks
// once it is longer than a shopper should wait. Tasks start evenly over a round trip, since a burst is a queue too.
type window struct {
	mu           sync.Mutex
	room         sync.Cond
	size, most   int
	flying       int
	round, begun int             // the number of this round, and the tasks that have begun in it
	times        []time.Duration // of the first of those, as many as the size
	best         time.Duration
	hasQueued    bool // so it is near its right size, and grows gently
	even         *rate.Limiter
}

func newWindow(most int) *window {
	w := &window{size: min(leastWindow, most), most: most, even: rate.NewLimiter(rate.Inf, 4)}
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
	quick, median := w.times[w.size/10], w.times[w.size/2]
	w.times, w.begun = w.times[:0], 0
	w.round++
	if quick < w.best || w.size <= leastWindow { // the job may have gone on to the keys of a farther region
		w.best = quick
	}
	switch queue := quick - w.best; {
	case queue > longestQueue:
		w.size = max(w.size*3/4, min(leastWindow, w.most))
		w.hasQueued = w.size > leastWindow
	case queue < longestQueue/2 && w.hasQueued:
		w.size = min(w.size*9/8, w.most)
	case queue < longestQueue/2:
		w.size = min(w.size*3/2, w.most)
	}
	if w.size >= leastWindow {
		w.even.SetLimit(rate.Limit(float64(w.size) / min(median, time.Second).Seconds())) // a longer time is an outage, and no round trip
	}
}
