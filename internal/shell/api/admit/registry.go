package admit

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Connections that have shown no token may keep one place in anonymousPart when the registry is full.
	// Every client and operator begins as one of those, so they need some room that no token can take.
	anonymousPart = 8
	// ordinaryShare is what two pages of a shop need: each a connection for its calls, and one for its watch.
	// To have no more is no sign of greed.
	ordinaryShare = 4
	// lastAnswerTime lets a revoked token hear the outcome of an ordinary operation that it has begun.
	lastAnswerTime = 900 * time.Millisecond
)

// Registry holds the open connections within their limit. When it is full, a new connection
// replaces one of whoever has most: of an address, if those that have shown no token are beyond their
// part, and otherwise of a caller. If even that one has only an ordinary share, the longest wait decides.
// A connection is never closed for another while the core has its operation.
//
// A connection counts for the caller of its latest request with a token, so those that a load
// balancer uses for many callers count for none of them for long.
//
// Invariant: an open connection is in the queue of its class, and in the ledger for that class.
type Registry struct {
	Limit int
	// Lobby is where a connection waits before it may begin TLS.
	Lobby   *Lobby
	Closing atomic.Bool
	// TurnedAway counts the new connections that were closed for want of room.
	TurnedAway atomic.Uint64
	evicted    atomic.Uint64

	mu        sync.Mutex
	queues    [classes]list.List  // oldest first
	addresses Ledger[*Connection] // of the class anonymous
	callers   Ledger[*Connection] // of the others
}

// NewRegistry takes the most connections, and how many of them may use TLS without having shown a token.
func NewRegistry(limit, strangers int) *Registry {
	return &Registry{Limit: limit, Lobby: newLobby(strangers)}
}

// Class ranks an owner's connections by how readily they are given up.
type Class uint8

const (
	Anonymous Class = iota // has shown no valid token
	Asleep
	Awake
	Streaming
	classes
)

// place is where a connection is in the registry, whose lock guards it.
type place struct {
	Entry
	queued *list.Element // nil once it is out
	// shown is the latest token. Only the connection's own goroutine changes it, and so may read it without the lock.
	shown Credential
	// endsAt counts only while the connection is dismissed.
	endsAt time.Time
	// movedAt is when it last changed its class.
	movedAt time.Time
	// borrowed is set if its caller has no place for it but that of an idle one. It is guarded as shown is.
	borrowed bool
}

func (r *Registry) Admit(c *Connection) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Closing.Load() {
		return false
	}
	if r.size() >= r.Limit {
		victim := r.victim()
		if victim == nil || !victim.condemnUnlessRunning() {
			r.TurnedAway.Add(1)
			return false
		}
		r.drop(victim)
		r.evicted.Add(1)
	}
	r.enter(c, Caller{Address: c.Address}, Anonymous)
	return true
}

func (r *Registry) victim() *Connection {
	if r.addresses.Total() > r.Limit/anonymousPart {
		return r.victimIn(&r.addresses, Anonymous)
	}
	return cmp.Or(r.victimIn(&r.callers, Asleep), r.victimIn(&r.addresses, Anonymous))
}

// victimIn chooses from a ledger, whose connections of some class are waiting.
func (r *Registry) victimIn(l *Ledger[*Connection], waiting Class) *Connection {
	c := l.First(&l.All, func(c *Connection) bool { return !c.isRunning() })
	if oldest := r.queues[waiting].Front(); oldest != nil && c != nil && c.place.share.amount <= ordinaryShare {
		return oldest.Value.(*Connection)
	}
	return c
}

func (r *Registry) ledgerOf(c Class) *Ledger[*Connection] {
	if c == Anonymous {
		return &r.addresses
	}
	return &r.callers
}

func (r *Registry) enter(c *Connection, o Caller, as Class) {
	c.place.Entry = r.ledgerOf(as).Add(c, o, as, 1)
	c.place.queued = r.queues[as].PushBack(c)
}

func (r *Registry) leave(c *Connection) {
	r.queues[c.place.class].Remove(c.place.queued)
	c.place.queued = nil
	c.place.Remove()
}

// Claim counts a connection for the caller of its request. It returns false if she has all in use that she may: see surplus.go.
func (r *Registry) Claim(c *Connection, by Credential) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.queued == nil {
		return true
	}
	if c.place.class == Anonymous {
		r.Lobby.graduate(c)
	}
	o, limit := by.Caller(), by.Token.Connections
	if !r.findPlace(c, o, limit) {
		return false
	}
	if r.callers.shareOf(o) != c.place.share {
		if c.place.class == Awake && c.place.share.name.Group == o.Group {
			c.place.transfer(o)
		} else {
			r.leave(c)
			r.enter(c, o, Awake)
		}
	}
	c.place.shown = by
	c.Dismissed.Store(false)
	return true
}

// Share counts a connection that carries the requests of many callers, one of whom has shown a token, for its address.
func (r *Registry) Share(c *Connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.queued != nil {
		r.Lobby.graduate(c)
		r.leave(c)
		r.enter(c, Caller{Group: anyTrunk, Address: c.Address}, Awake)
	}
}

// Move changes the class of a connection that has been claimed.
func (r *Registry) Move(c *Connection, to Class) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.queued != nil {
		r.queues[c.place.class].Remove(c.place.queued)
		c.place.queued = r.queues[to].PushBack(c)
		c.place.move(to)
		c.place.movedAt = time.Now()
	}
}

func (r *Registry) Close(c *Connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(c)
}

// CloseIdle closes the connections that have no request under way, and returns
// how many are left.
func (r *Registry) CloseIdle() int {
	return r.sweep((*Connection).condemnIfIdle)
}

func (r *Registry) CloseAll() { r.sweep(Anything) }

// Dismiss ends the connections whose latest token has been revoked. A request under way has lastAnswerTime, unless it only asks a question.
// It reports whether any is left for a later call.
func (r *Registry) Dismiss(revoked func(Credential) bool) (left bool) {
	now := time.Now()
	r.sweep(func(c *Connection) bool {
		if c.place.class == Anonymous || c.place.shown.Token == nil || !revoked(c.place.shown) {
			return false
		}
		if was := c.Dismissed.Swap(true); !was || c.Revoking.Load() {
			c.place.endsAt = now.Add(lastAnswerTime)
		}
		ends := now.After(c.place.endsAt) || c.condemnIfIdle() || c.Asking.Load() && c.condemnUnlessRunning()
		left = left || !ends
		return ends
	})
	return left
}

func (r *Registry) sweep(chosen func(*Connection) bool) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.queues {
		for e := r.queues[i].Front(); e != nil; {
			c := e.Value.(*Connection)
			e = e.Next()
			if chosen(c) {
				r.drop(c)
			}
		}
	}
	return r.size()
}

func (r *Registry) drop(c *Connection) {
	if c.place.queued == nil {
		return
	}
	if c.place.class == Anonymous {
		r.Lobby.abandon(c)
	}
	r.leave(c)
	c.state.Store(condemned)
	_ = c.Socket.Close()
}

// Evicted counts the connections that were closed for others.
func (r *Registry) Evicted() uint64 { return r.evicted.Load() + r.Lobby.evicted.Load() }

func (r *Registry) Count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size()
}

func (r *Registry) size() int { return r.addresses.Total() + r.callers.Total() }
