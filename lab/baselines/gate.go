package baselines

import (
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/object"
)

// gate queues the application's writes by key, first come first served. Without it, those that
// wait for one hot row would take all of PostgreSQL's connections, and so stall everyone else.
type gate struct {
	mu     sync.Mutex
	queues map[object.Key]*queue // only those with users
}

type queue struct {
	turn  chan struct{} // full while it is somebody's turn
	users int
}

// enter waits for its turn on all the keys, in their sorted order, and returns the function that ends it.
func (g *gate) enter(keys []object.Key) (leave func()) {
	keys = slices.Sorted(slices.Values(keys))
	for _, key := range keys {
		g.join(key).turn <- struct{}{}
	}
	return func() {
		for _, key := range keys {
			g.leave(key)
		}
	}
}

func (g *gate) join(key object.Key) *queue {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queues == nil {
		g.queues = map[object.Key]*queue{}
	}
	q := g.queues[key]
	if q == nil {
		q = &queue{turn: make(chan struct{}, 1)}
		g.queues[key] = q
	}
	q.users++
	return q
}

func (g *gate) leave(key object.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := g.queues[key]
	<-q.turn
	q.users--
	if q.users == 0 {
		delete(g.queues, key)
	}
}
