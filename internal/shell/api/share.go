package api

import "slices"

// shares has the connections of the callers that may have only so many: users, and service tokens
// with a limit. A connection counts for the caller of its latest request, so those that a load
// balancer uses for many callers count for none of them for long. The registry's lock guards it.
//
// Invariant: an open connection is in the list of its sharer, if it has one, and in no other. No list is empty.
type shares map[string][]*conn

func (s shares) leave(c *conn) {
	if c.sharer == "" {
		return
	}
	s[c.sharer] = slices.DeleteFunc(s[c.sharer], func(other *conn) bool { return other == c })
	if len(s[c.sharer]) == 0 {
		delete(s, c.sharer)
	}
}

// claim counts a connection for a caller that may have that many, where 0 is any number. To make
// room it closes the caller's oldest idle ones, which streams are not. It returns false if too few are idle.
func (r *registry) claim(c *conn, caller string, limit int) bool {
	if limit == 0 {
		caller = ""
	}
	if c.sharer == caller { // only the connection's own goroutine changes that
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shares.leave(c)
	c.sharer = ""
	if caller == "" || c.place.element == nil {
		return true
	}
	for len(r.shares[caller]) >= limit {
		idle := slices.IndexFunc(r.shares[caller], func(other *conn) bool { return !other.streaming.Load() && other.condemnIfIdle() })
		if idle < 0 {
			return false
		}
		r.drop(r.shares[caller][idle])
	}
	c.sharer = caller
	r.shares[caller] = append(r.shares[caller], c)
	return true
}

func (c *conn) condemnIfIdle() bool { return c.state.CompareAndSwap(waiting, condemned) }
