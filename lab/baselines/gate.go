package baselines

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Both databases commit one write to a key per round trip, so some seconds' worth
// may queue, for as long as a Fletch proxy waits by default.
const (
	maxQueue = 256
	maxWait  = 10 * time.Second
)

// gate queues the application's writes by key, first come first served. Without
// it, those that wait for one hot row would take all of PostgreSQL's connections,
// or fill etcd's log with failed comparisons, and so stall everyone else. It only
// saves work: the databases' own locks and comparisons keep the answers right.
type gate struct {
	mu     sync.Mutex
	queues map[object.Key]*queue // only those with users
}

type queue struct {
	turn  chan struct{} // full while it is somebody's turn
	users int
}

// pass runs write in its turn on all the keys, or refuses it.
func (g *gate) pass(keys []object.Key, write func() object.Outcome) object.Outcome {
	deadline := time.NewTimer(maxWait)
	defer deadline.Stop()
	for _, key := range slices.SortedFunc(slices.Values(keys), cartsLast) {
		q, room := g.join(key)
		if !room {
			return object.Outcome{Status: object.Overloaded, Detail: "too many wait for " + string(key)}
		}
		defer g.leave(key, q)
		select {
		case q.turn <- struct{}{}:
			defer func() { <-q.turn }()
		case <-deadline.C:
			return object.Outcome{Status: object.Overloaded, Detail: "waited too long for " + string(key)}
		}
	}
	return write()
}

// cartsLast leaves a cart free while its checkout waits for something busier.
func cartsLast(a, b object.Key) int {
	rank := func(key object.Key) int { return strings.Count(string(key), "cart/") }
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a, b))
}

func (g *gate) join(key object.Key) (q *queue, room bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queues == nil {
		g.queues = map[object.Key]*queue{}
	}
	q = g.queues[key]
	if q == nil {
		q = &queue{turn: make(chan struct{}, 1)}
		g.queues[key] = q
	}
	if q.users == maxQueue {
		return nil, false
	}
	q.users++
	return q, true
}

func (g *gate) leave(key object.Key, q *queue) {
	g.mu.Lock()
	defer g.mu.Unlock()
	q.users--
	if q.users == 0 {
		delete(g.queues, key)
	}
}
