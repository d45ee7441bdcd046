package admit

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// room shares some memory among bodies on their way to or from clients, with no quota for anybody.
//
// A body may take half of what is free, less a margin for each byte that its owner holds already. So larger bodies
// and greedier owners are turned away first, as by the dynamic thresholds of a switch's buffers. Before that, those
// in its way give up their room if their clients have been slow.
//
// Invariant: free and held add up to the whole room. Its methods need the lock.
type room struct {
	grace time.Duration // after which a client is slow

	mu     sync.Mutex
	free   int
	held   map[string]int // by owner; never 0
	moving list.List      // of *Transfer, oldest first
}

func newRoom(bytes int, grace time.Duration) room {
	return room{grace: grace, free: bytes, held: map[string]int{}}
}

// Transfer is one body in a room, whose lock guards it.
type Transfer struct {
	// Received counts an upload's bytes so far. It needs no lock.
	Received atomic.Int64

	id     string // of an upload's request
	owner  string
	conn   *Connection
	began  time.Time
	waited int64 // what its connection had waited for the throttle by then
	size   int
	place  *list.Element // in moving, for as long as it depends on its client
}

// age leaves out the waits for the throttle. Many uploads at once would otherwise
// make each other slow, and cut each other off before any had arrived.
func (t *Transfer) age(now time.Time) time.Duration {
	return now.Sub(t.began) - time.Duration(t.conn.Socket.waited.Load()-t.waited)
}

func (r *room) begin(owner string, c *Connection, now time.Time) *Transfer {
	t := &Transfer{owner: owner, conn: c, began: now, waited: c.Socket.waited.Load()}
	t.place = r.moving.PushBack(t)
	return t
}

func (r *room) fits(owner string, more, margin int) bool {
	return 2*more+margin*r.held[owner] <= r.free
}

// evict releases the oldest slow transfer of those that are in somebody's way, and returns its connection, or nil.
func (r *room) evict(now time.Time, inTheWay func(*Transfer) bool) *Connection {
	for e := r.moving.Front(); e != nil; e = e.Next() {
		t := e.Value.(*Transfer)
		if now.Sub(t.began) < r.grace {
			break
		}
		if inTheWay(t) && t.age(now) >= r.grace {
			r.release(t)
			return t.conn
		}
	}
	return nil
}

func (r *room) resize(t *Transfer, size int) {
	r.free -= size - t.size
	r.held[t.owner] += size - t.size
	t.size = size
	if r.held[t.owner] == 0 {
		delete(r.held, t.owner)
	}
}

// settle notes that a transfer no longer depends on its client. It reports whether it did until now.
func (r *room) settle(t *Transfer) (moved bool) {
	if moved = t.place != nil; moved {
		r.moving.Remove(t.place)
		t.place = nil
	}
	return moved
}

func (r *room) release(t *Transfer) {
	r.settle(t)
	r.resize(t, 0)
}
