package admit

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// Connection is what admission knows of a client's connection, whatever its protocol.
// One goroutine at a time owns it; others only use its atomic fields, and close its socket.
type Connection struct {
	Socket  Socket
	Address netip.Prefix
	// Running is set while the core has the connection's operation.
	Running atomic.Bool
	// Dismissed is set if its latest token has been revoked. It then ends once it has no request under way.
	Dismissed atomic.Bool

	state  atomic.Int32
	visit  *visit // nil unless it is in the lobby
	place  place
	answer *Transfer // nil unless it may have some of the room for answers
}

// The states of a connection. Only a waiting one may be closed without cutting off a
// request, and whoever changes it from waiting decides which happens.
const (
	waiting int32 = iota
	serving
	condemned
)

// Open prepares the zero value for a stranger's socket, whose work is paid for from some shares.
func (c *Connection) Open(raw net.Conn, from netip.Prefix, shares Shares) {
	c.Address = from
	c.Socket.Conn = raw
	c.Socket.Account = Account{throttle: shares.Arrivals, later: shares.Other, closed: make(chan struct{}), caller: Caller{Address: from}, timed: true}
}

// BeginRequest notes that a request is under way. It reports false if the connection has been chosen to be closed.
func (c *Connection) BeginRequest() bool {
	return c.state.CompareAndSwap(waiting, serving) || c.state.Load() != condemned
}

// EndRequest lets the connection be closed for another.
func (c *Connection) EndRequest() { c.state.CompareAndSwap(serving, waiting) }

func (c *Connection) HasRequest() bool { return c.state.Load() == serving }

func (c *Connection) condemnIfIdle() bool { return c.state.CompareAndSwap(waiting, condemned) }

// BeginOperation notes that a request is about to wait for the core.
func (c *Connection) BeginOperation() {
	c.Socket.EarnCredit()
	c.Running.Store(true)
}

// Answered notes that a request has its answer, which may have yet to be sent.
func (c *Connection) Answered() {
	c.Socket.Deadline = time.Time{}
	c.Running.Store(false)
}

// HasShown reports whether the connection counts for a token already.
func (c *Connection) HasShown(token *atlas.Token) bool { return c.place.shown.Token == token }
