package api

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/shell/source"
)

const (
	// Connections that have shown no token may keep one place in anonymousPart when the registry is full.
	// Every client and operator begins as one of those, so they need some room that no token can take.
	anonymousPart = 8
	// ordinaryShare is what two pages of a shop need: each a connection for its calls, and one for its watch.
	// To have no more is no sign of greed.
	ordinaryShare = 4
	// introduction is time enough for a handshake and a first request, even among very many.
	introduction = 2 * time.Second
)

// registry holds the open connections within their limit. When it is full, a new connection
// replaces one of whoever has most: of an address, if those that have shown no token are beyond their
// part, and otherwise of a caller. If even that one has only an ordinary share, the longest wait decides.
// A connection is never closed for another while the core has its operation.
//
// A connection counts for the caller of its latest request with a token, so those that a load
// balancer uses for many callers count for none of them for long.
//
// Invariant: an open connection is in the queue of its class, and in the ledger for that class.
type registry struct {
	limit int
	// strangers bounds the anonymous connections, unless it is 0. They can make TLS hold far more than others need.
	strangers int
	closing   atomic.Bool
	// evicted and turnedAway count the connections closed for want of room.
	evicted, turnedAway atomic.Uint64

	mu        sync.Mutex
	queues    [classes]list.List  // oldest first
	addresses ledger[*connection] // of the class anonymous
	callers   ledger[*connection] // of the others
	// suspects are the addresses whose latest connection ended without a token, while strangers were many.
	// Their connections look like anybody's until they end, so only this tells a flood from a rush.
	suspects  source.Set
	suspected list.List // the anonymous connections that came from suspects, oldest first
}

// newRegistry takes the most connections, and how many of them may have shown no token, or 0 if all may.
func newRegistry(limit, strangers int) *registry {
	return &registry{limit: limit, strangers: strangers}
}

// class ranks an owner's connections by how readily they are given up.
type class uint8

const (
	anonymous class = iota // has shown no valid token
	asleep
	awake
	streaming
	classes
)

// place is where a connection is in the registry, whose lock guards it.
type place struct {
	entry
	queued    *list.Element // nil once it is out
	suspected *list.Element // nil unless it is in registry.suspected
	// shown is the latest token. Only the connection's own goroutine changes it, and so may read it without the lock.
	shown credential
}

func (r *registry) admit(c *connection) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closing.Load() {
		return false
	}
	if crowded := r.strangers > 0 && r.addresses.total() >= r.strangers; crowded || r.size() >= r.limit {
		victim := r.victim()
		if crowded {
			victim = r.strangerToReplace(c)
		}
		if victim == nil {
			r.turnedAway.Add(1)
			r.suspect(c)
			return false
		}
		r.drop(victim)
		r.evicted.Add(1)
	}
	r.enter(c, owner{name: c.address.String()}, anonymous)
	if r.suspects.Has(c.address) {
		c.place.suspected = r.suspected.PushBack(c)
	}
	return true
}

func (r *registry) victim() *connection {
	if r.addresses.total() > r.limit/anonymousPart {
		return r.victimIn(&r.addresses, anonymous)
	}
	return cmp.Or(r.victimIn(&r.callers, asleep), r.victimIn(&r.addresses, anonymous))
}

// strangerToReplace spares one that is new, unless its address has more than its share. In a rush of honest
// clients each would otherwise be closed for the next, and none would get to show a token.
// But a suspect's gives way to anybody else's, or a flood from many addresses would be spared too.
func (r *registry) strangerToReplace(newcomer *connection) *connection {
	if oldest := r.oldestSuspected(); oldest != nil && !r.suspects.Has(newcomer.address) {
		return oldest
	}
	c := r.victimIn(&r.addresses, anonymous)
	own := r.addresses.shareOf(owner{name: newcomer.address.String()}).size()
	if c == nil || newcomer.opened.Sub(c.opened) < introduction && c.place.share.amount <= own+ordinaryShare {
		return nil
	}
	return c
}

// victimIn chooses from a ledger, whose connections of some class are waiting.
func (r *registry) victimIn(l *ledger[*connection], waiting class) *connection {
	c := l.first(&l.all, func(c *connection) bool { return !c.running.Load() })
	if oldest := r.queues[waiting].Front(); oldest != nil && c != nil && c.place.share.amount <= ordinaryShare {
		return oldest.Value.(*connection)
	}
	return c
}

func (r *registry) ledgerOf(c class) *ledger[*connection] {
	if c == anonymous {
		return &r.addresses
	}
	return &r.callers
}

func (r *registry) enter(c *connection, o owner, as class) {
	c.place.entry = r.ledgerOf(as).add(c, o, as, 1)
	c.place.queued = r.queues[as].PushBack(c)
}

func (r *registry) leave(c *connection) {
	r.queues[c.place.class].Remove(c.place.queued)
	c.place.queued = nil
	r.unlistSuspected(c)
	r.ledgerOf(c.place.class).remove(&c.place.entry)
}

// claim counts a connection for the caller of its request. If she may have only so many, it closes her
// oldest idle ones, which streams are not. It returns false if too few are idle.
func (r *registry) claim(c *connection, by credential) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.queued == nil {
		return true
	}
	if c.place.class == anonymous {
		r.suspects.Remove(c.address)
	}
	o, limit := by.owner(), by.token.Connections
	if r.callers.shareOf(o) != c.place.share {
		for limit > 0 && r.callers.shareOf(o).size() >= limit {
			idle := r.callers.first(r.callers.shareOf(o), func(other *connection) bool { return other.place.class != streaming && other.condemnIfIdle() })
			if idle == nil {
				return false
			}
			r.drop(idle)
		}
		r.leave(c)
		r.enter(c, o, awake)
	}
	c.place.shown = by
	c.dismissed.Store(false)
	return true
}

// move changes the class of a connection that has been claimed.
func (r *registry) move(c *connection, to class) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.queued != nil {
		r.queues[c.place.class].Remove(c.place.queued)
		c.place.queued = r.queues[to].PushBack(c)
		c.place.move(to)
	}
}

func (r *registry) close(c *connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(c)
}

// closeIdle closes the connections that have no request under way, and returns
// how many are left.
func (r *registry) closeIdle() int {
	return r.sweep((*connection).condemnIfIdle)
}

func (r *registry) closeAll() { r.sweep(anything) }

// dismiss ends the connections whose latest token has been revoked. A request under way gets its answer first.
func (r *registry) dismiss(revoked func(credential) bool) {
	r.sweep(func(c *connection) bool {
		if c.place.class == anonymous || !revoked(c.place.shown) {
			return false
		}
		c.dismissed.Store(true)
		return c.condemnIfIdle()
	})
}

func (r *registry) sweep(chosen func(*connection) bool) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.queues {
		for e := r.queues[i].Front(); e != nil; {
			c := e.Value.(*connection)
			e = e.Next()
			if chosen(c) {
				r.drop(c)
			}
		}
	}
	return r.size()
}

func (r *registry) drop(c *connection) {
	if c.place.queued == nil {
		return
	}
	if c.place.class == anonymous {
		r.suspect(c)
	}
	r.leave(c)
	c.state.Store(condemned)
	close(c.socket.closed)
	_ = c.socket.Close()
}

// suspect notes a connection that ends without a token, except in quiet times, when a health check harms nobody.
func (r *registry) suspect(c *connection) {
	if r.strangers != 0 && r.addresses.total() > r.strangers/2 {
		r.suspects.Add(c.address)
	}
}

// oldestSuspected passes over those whose address has shown a token since they came.
func (r *registry) oldestSuspected() *connection {
	for r.suspected.Len() > 0 {
		c := r.suspected.Front().Value.(*connection)
		if r.suspects.Has(c.address) {
			return c
		}
		r.unlistSuspected(c)
	}
	return nil
}

func (r *registry) unlistSuspected(c *connection) {
	if c.place.suspected != nil {
		r.suspected.Remove(c.place.suspected)
		c.place.suspected = nil
	}
}

func (r *registry) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size()
}

func (r *registry) size() int { return r.addresses.total() + r.callers.total() }
