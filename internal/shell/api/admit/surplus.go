package admit

import "time"

// A caller's idle connection may be a balancer's, with anybody's request on its way. So a request beyond her limit does not
// close it. It borrows the idle one's place, and its own connection ends with its answer, which says so.
// The lender's next request must find a place anew. So she never has more in use than her limit, nor keeps more open.

// abandonedAfter is longer than a balancer leaves a connection idle in its pool.
const abandonedAfter = 2 * time.Minute

// IsSurplus reports whether the connection must end with its answer.
func (c *Connection) IsSurplus() bool { return c.place.borrowed }

// lack is how many of a caller's other connections stand in the way of one. A limit of 0 is none.
func (r *Registry) lack(c *Connection, o Caller, limit int) int {
	if limit == 0 {
		return 0
	}
	own := r.callers.shareOf(o)
	if own == c.place.share {
		return own.size() - limit
	}
	return own.size() + 1 - limit
}

// otherOf finds the oldest that will do of a caller's other connections, but no stream.
func (r *Registry) otherOf(c *Connection, o Caller, willDo func(*Connection) bool) *Connection {
	return r.callers.First(r.callers.shareOf(o), func(other *Connection) bool {
		return other != c && other.place.class != Streaming && willDo(other)
	})
}

func (r *Registry) findPlace(c *Connection, o Caller, limit int) (found bool) {
	c.lent.Store(false)
	if r.lack(c, o, limit) <= 0 {
		return true
	}
	if oldest := r.otherOf(c, o, Anything); oldest != nil && oldest.isAbandoned() && oldest.condemnIfIdle() {
		r.drop(oldest)
	}
	lack := r.lack(c, o, limit)
	c.place.borrowed = lack > 0
	return lack == 0 || r.otherOf(c, o, func(other *Connection) bool {
		other.lent.Store(true) // first, so that a request which begins just now either is seen here or sees this
		if other.state.Load() == waiting {
			lack--
		}
		return lack == 0
	}) != nil
}

func (c *Connection) isAbandoned() bool {
	return c.place.class == Asleep && time.Since(c.place.movedAt) >= abandonedAfter
}

// Settle closes an idle connection for one that has borrowed a place and is to become a stream. It returns false if none is idle.
func (r *Registry) Settle(c *Connection) bool {
	if !c.place.borrowed {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.queued == nil || r.lack(c, c.place.shown.Caller(), c.place.shown.Token.Connections) <= 0 {
		return true
	}
	idle := r.otherOf(c, c.place.shown.Caller(), (*Connection).condemnIfIdle)
	if idle != nil {
		r.drop(idle)
	}
	return idle != nil
}

// GiveBack returns a borrowed place, if the connection has one, while its client has yet to hang up.
func (r *Registry) GiveBack(c *Connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.place.borrowed && c.place.queued != nil {
		r.leave(c)
		r.enter(c, Caller{Address: c.Address}, Anonymous)
	}
}
