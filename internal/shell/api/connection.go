package api

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// connection is what admission knows of a client's connection, whatever its protocol.
// One goroutine at a time owns it; others only use its atomic fields, and close its socket.
type connection struct {
	socket  socket
	address netip.Prefix
	// running is set while the core has the connection's operation.
	running atomic.Bool
	// dismissed is set if its latest token has been revoked. It then ends once it has no request under way.
	dismissed atomic.Bool

	state  atomic.Int32
	opened time.Time
	place  place
	// answering is set while it may have a share of the room for answers.
	answering bool
	unsent    unsent
}

// The states of a connection. Only a waiting one may be closed without cutting off a
// request, and whoever changes it from waiting decides which happens.
const (
	waiting int32 = iota
	serving
	condemned
)

// open prepares the zero value for a stranger's socket, whose work waits for a throttle.
func (c *connection) open(raw net.Conn, from netip.Prefix, t *throttle) {
	c.address, c.opened = from, time.Now()
	c.socket.Conn = raw
	c.socket.account = account{throttle: t, closed: make(chan struct{}), caller: caller{address: from, fresh: true}, timed: true}
}

// beginRequest notes that a request is under way. It reports false if the connection has been chosen to be closed.
func (c *connection) beginRequest() bool {
	return c.state.CompareAndSwap(waiting, serving) || c.state.Load() != condemned
}

// endRequest lets the connection be closed for another.
func (c *connection) endRequest() { c.state.CompareAndSwap(serving, waiting) }

func (c *connection) hasRequest() bool { return c.state.Load() == serving }

func (c *connection) condemnIfIdle() bool { return c.state.CompareAndSwap(waiting, condemned) }

// beginOperation notes that a request is about to wait for the core.
func (c *connection) beginOperation() {
	c.socket.earnCredit()
	c.running.Store(true)
}

// hasShown reports whether the connection counts for a token already.
func (c *connection) hasShown(token *atlas.Token) bool { return c.place.shown.token == token }
