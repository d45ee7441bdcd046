package backup

import (
	"sync"
	"time"
)

// stepTime is how long a batch or a page should take. It is several round trips to any region, and a fraction of a proxy's patience.
const stepTime = 2 * time.Second

// window bounds the bytes that a command has under way, to about what its slowest link carries in stepTime.
// Over one round of steps it doubles if they were quicker than that, and halves if they were slower. One step may always go.
type window struct {
	most int

	mu           sync.Mutex
	freed        *sync.Cond
	size, flying int
}

func newWindow(first, most int) *window {
	w := &window{most: most, size: first}
	w.freed = sync.NewCond(&w.mu)
	return w
}

// bytes is how many may be under way.
func (w *window) bytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size
}

// enter waits until there is room for a step. The steps before it end with their contexts.
func (w *window) enter(bytes int) (leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.flying > 0 && w.flying+bytes > w.size {
		w.freed.Wait()
	}
	w.flying += bytes
	began := time.Now()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.flying -= bytes
		if time.Since(began) < stepTime {
			w.size = min(w.size+bytes, w.most)
		} else {
			w.size = max(w.size-bytes/2, 0)
		}
		w.freed.Broadcast()
	}
}
