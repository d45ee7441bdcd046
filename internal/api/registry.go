package api

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// registry holds the open connections within their limit. When it is full, a
// newcomer takes the place of the oldest stranger, or else of the longest sleeper.
// So connections that do nothing cannot lock clients out, and one that has
// shown a token is never closed for another while it is in use.
type registry struct {
	limit   int
	closing atomic.Bool
	// evicted and turnedAway count the connections closed for want of room.
	evicted, turnedAway atomic.Uint64

	mu     sync.Mutex
	queues [3]list.List // by standing, oldest first
}

// standing ranks connections by how readily they are given up.
type standing uint8

const (
	stranger standing = iota // has shown no valid token
	asleep
	awake
)

// place is where a conn is in the registry, whose lock guards it.
type place struct {
	standing standing
	element  *list.Element // nil once it is out
}

func (r *registry) admit(c *conn) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closing.Load() {
		return false
	}
	if r.size() >= r.limit && !r.evict() {
		r.turnedAway.Add(1)
		return false
	}
	c.place = place{stranger, r.queues[stranger].PushBack(c)}
	return true
}

func (r *registry) evict() bool {
	for _, s := range []standing{stranger, asleep} {
		if oldest := r.queues[s].Front(); oldest != nil {
			r.drop(oldest.Value.(*conn))
			r.evicted.Add(1)
			return true
		}
	}
	return false
}

func (r *registry) move(c *conn, to standing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.element != nil {
		r.queues[c.place.standing].Remove(c.place.element)
		c.place = place{to, r.queues[to].PushBack(c)}
	}
}

func (r *registry) close(c *conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(c)
}

// closeIdle closes the connections that have no request under way, and returns
// how many are left.
func (r *registry) closeIdle() int {
	return r.sweep(func(c *conn) bool { return c.state.CompareAndSwap(waiting, condemned) })
}

func (r *registry) closeAll() { r.sweep(func(*conn) bool { return true }) }

func (r *registry) sweep(chosen func(*conn) bool) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.queues {
		for e := r.queues[i].Front(); e != nil; {
			c := e.Value.(*conn)
			if e = e.Next(); chosen(c) {
				r.drop(c)
			}
		}
	}
	return r.size()
}

func (r *registry) drop(c *conn) {
	if c.place.element == nil {
		return
	}
	r.queues[c.place.standing].Remove(c.place.element)
	c.place.element = nil
	c.state.Store(condemned)
	_ = c.socket.Close()
}

func (r *registry) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size()
}

func (r *registry) size() int {
	return r.queues[stranger].Len() + r.queues[asleep].Len() + r.queues[awake].Len()
}
