package api

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
)

// registry holds the open connections within their limit. When it is full, a
// new connection replaces an old one: one of a token that keeps over half of them
// active, or else the oldest that has shown no token, or else the longest parked. So neither
// one token nor connections that do nothing can lock clients out. A connection is
// never closed for another while the core has its operation.
type registry struct {
	limit   int
	closing atomic.Bool
	// evicted and turnedAway count the connections closed for want of room.
	evicted, turnedAway atomic.Uint64

	mu      sync.Mutex
	queues  [3]list.List   // by class, oldest first
	awakeOf map[string]int // how many each token has awake; never 0
	shares  shares
}

// anyUser is the token of every user's connection. Each user has her own share, so together they are never greedy.
const anyUser = "any user"

// class ranks connections by how readily they are given up.
type class uint8

const (
	anonymous class = iota // has shown no valid token
	asleep
	awake
)

// place is where a conn is in the registry, whose lock guards it.
type place struct {
	class   class
	token   string        // which it counts for, while it is awake
	element *list.Element // nil once it is out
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
	r.enter(c, anonymous)
	return true
}

func (r *registry) evict() bool {
	victim := cmp.Or(r.ofGreedyToken(), r.queues[anonymous].Front(), r.queues[asleep].Front())
	if victim == nil {
		return false
	}
	r.drop(victim.Value.(*conn))
	r.evicted.Add(1)
	return true
}

// ofGreedyToken finds a connection of the token that keeps over half of the limit awake.
func (r *registry) ofGreedyToken() *list.Element {
	for token, count := range r.awakeOf {
		if 2*count <= r.limit || token == anyUser {
			continue
		}
		for e := r.queues[awake].Back(); e != nil; e = e.Prev() {
			if c := e.Value.(*conn); c.place.token == token && !c.running.Load() {
				return e
			}
		}
	}
	return nil
}

func (r *registry) enter(c *conn, s class) {
	c.place = place{s, c.token, r.queues[s].PushBack(c)}
	if s == awake {
		r.awakeOf[c.token]++
	}
}

func (r *registry) leave(c *conn) {
	r.queues[c.place.class].Remove(c.place.element)
	c.place.element = nil
	if token := c.place.token; c.place.class == awake {
		r.awakeOf[token]--
		if r.awakeOf[token] == 0 {
			delete(r.awakeOf, token)
		}
	}
}

func (r *registry) move(c *conn, to class) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.element != nil {
		r.leave(c)
		r.enter(c, to)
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
	return r.sweep((*conn).condemnIfIdle)
}

func (r *registry) closeAll() { r.sweep(func(*conn) bool { return true }) }

func (r *registry) sweep(chosen func(*conn) bool) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.queues {
		for e := r.queues[i].Front(); e != nil; {
			c := e.Value.(*conn)
			e = e.Next()
			if chosen(c) {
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
	r.leave(c)
	r.shares.leave(c)
	c.state.Store(condemned)
	close(c.socket.closed)
	_ = c.socket.Close()
}

func (r *registry) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size()
}

func (r *registry) size() int {
	return r.queues[anonymous].Len() + r.queues[asleep].Len() + r.queues[awake].Len()
}
