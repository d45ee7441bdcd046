package admit

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

// Connection is what admission knows of a client's connection, whatever its protocol.
// One goroutine at a time owns it; others only use its atomic fields, and close its socket.
type Connection struct {
	Socket  Socket
	Address netip.Prefix
	// HasPass is set if its hello of TLS shows an operator.
	HasPass bool
	// Dismissed is set if its latest token has been revoked. It then ends with its next answer, if not before.
	Dismissed atomic.Bool
	// Asking is set while its request only asks a question, and so may be cut off.
	Asking atomic.Bool
	// Revoking is set while its request waits for the confirmation of a revocation, which may be that of its own token.
	Revoking atomic.Bool

	state  atomic.Int32
	lent   atomic.Bool // another may have borrowed its place
	visit  *visit      // nil unless it is in the lobby
	place  place
	answer *Transfer // nil unless it may have some of the room for answers
}

// The states of a connection. Only a waiting one may be closed without cutting off a
// request, and a running one is never closed for another. Whoever changes the state first decides which happens.
const (
	waiting int32 = iota
	serving
	running // the core has its operation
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
func (c *Connection) EndRequest() {
	c.Asking.Store(false)
	c.state.CompareAndSwap(serving, waiting)
}

func (c *Connection) HasRequest() bool {
	state := c.state.Load()
	return state == serving || state == running
}

// IsEnding reports whether the proxy has begun to close the connection. Its reads fail before its writes would.
func (c *Connection) IsEnding() bool { return c.state.Load() == condemned || c.Socket.closing.Load() }

func (c *Connection) isRunning() bool { return c.state.Load() == running }

func (c *Connection) condemnUnlessRunning() bool { return c.become(condemned, running) }

// Commit keeps the connection from being closed for another, until its request is answered.
// It reports false if that is too late. Its operation must then not begin, since nobody could be told the outcome.
func (c *Connection) Commit() bool { return c.become(running, condemned) }

// Uncommit is for a connection that many requests share, once the core has none of them. It may have others.
func (c *Connection) Uncommit(hasRequest bool) {
	if hasRequest {
		c.become(serving, condemned)
	} else {
		c.become(waiting, condemned)
	}
}

func (c *Connection) become(next, unless int32) bool {
	for {
		state := c.state.Load()
		if state == unless || c.state.CompareAndSwap(state, next) {
			return state != unless
		}
	}
}

func (c *Connection) condemnIfIdle() bool { return c.state.CompareAndSwap(waiting, condemned) }

// BeginOperation notes that a request is about to wait for the core.
func (c *Connection) BeginOperation() {
	c.Socket.EarnCredit()
	c.Commit()
}

// Answered notes that a request has its answer, which may have yet to be sent.
func (c *Connection) Answered() {
	c.Socket.Deadline = time.Time{}
	c.state.CompareAndSwap(running, serving)
}

// HasHungUp reports whether the client has closed its end. Most likely it then waits for no answer.
func (c *Connection) HasHungUp() bool { return rawio.HasHungUp(c.Socket.Conn) }

// lookEvery is how often a long wait looks whether its client has hung up.
const lookEvery = 250 * time.Millisecond

// WhileWanted is the context for a wait that a request can do without. It ends once the connection is closed, or its client has
// hung up. The request must still be answered, since a client may close only its own half.
func (c *Connection) WhileWanted(timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() {
		defer cancel()
		for wanted := true; wanted; wanted = !c.HasHungUp() {
			select {
			case <-ctx.Done():
				return
			case <-c.Socket.closed:
				return
			case <-time.After(lookEvery):
			}
		}
	}()
	return ctx, cancel
}

// HasShown reports whether the connection has a place for a token already.
func (c *Connection) HasShown(token *atlas.Token) bool {
	return c.place.shown.Token == token && !c.lent.Load()
}
