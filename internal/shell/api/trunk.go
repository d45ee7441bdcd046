package api

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/h2"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

// trunk is an HTTP/2 connection, on which a balancer or a service has many operations under way. They share its system calls,
// its TLS records and its wake-ups, and a crowd needs no handshakes. It carries only ordinary requests.
//
// Each request under way has a circuit, which admission takes for a connection like any other. So every limit and share that goes
// by connections holds here too, and has no second form. The trunk itself only pays for its bytes.
//
// Its goroutine waits for input. A step of the gate then reads all that has come, and refuses each request or puts it in line.
// That step starts none, since a start may block.
//
// Invariants:
//   - The input and the connection's account belong to that step while it is due, and otherwise to the goroutine.
//   - A circuit is in use by h2, or idle, or closed.
//   - The connection is never closed for another while started is above 0, or those answers are unwritten.
type trunk struct {
	server *Server
	conn   *conn
	watch  *rawio.Watch
	input  []byte
	// stepped tells the goroutine that the step has read all, or why it cannot.
	stepped  chan error
	flushJob func()
	sweptAt  time.Time // see cutStalled

	mu      sync.Mutex
	h2      *h2.Conn
	idle    []*circuit // the most recently used last
	started int
	// paid counts the answers since the last read that earn it credit, as they would a connection. The last was at paidAt.
	paid   int
	paidAt time.Time
	// proven is set once a request has shown a valid token.
	proven, closed     bool
	flushDue, flushing bool
}

func (s *Server) newTrunk(c *conn) *trunk {
	t := &trunk{server: s, conn: c, watch: rawio.WatchOf(c.Socket.Conn), stepped: make(chan error, 1), paidAt: time.Now()}
	t.h2 = h2.NewConn(t, headBytes, admit.SmallBody)
	t.input, t.flushJob = make([]byte, 0, h2.InputBytes), t.flush
	c.Socket.Duplex, c.Socket.Patience = true, c.patience
	return t
}

// serveTrunk returns once the connection has ended.
func (s *Server) serveTrunk(c *conn) {
	t := s.newTrunk(c)
	defer t.close()
	for t.isWanted() {
		t.cutStalled()
		_ = c.SetReadDeadline(time.Now().Add(s.config.Limits.Park))
		err := t.receive()
		c.Socket.Rest()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.closeIdleCircuits()
			continue
		}
		if err == nil {
			t.notice()
			err = <-t.stepped
		}
		if err != nil {
			return
		}
	}
}

// isWanted gives a trunk as long as any connection between two requests.
func (t *trunk) isWanted() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	patience := t.server.config.Limits.Read
	if t.proven {
		patience = t.server.config.Limits.Idle
	}
	return time.Since(t.paidAt) < patience || t.started > 0
}

// cutStalled gives a stream as long for its request or its answer as a connection has, and at most about twice that.
func (t *trunk) cutStalled() {
	if limits := &t.server.config.Limits; time.Since(t.sweptAt) < min(limits.Read, limits.Write) {
		return
	}
	t.sweptAt = time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.h2.Streams() > 0 {
		t.h2.CutStalled()
		t.flushSoon()
	}
}

// prove follows a valid token.
func (t *trunk) prove() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.proven {
		t.proven = true
		t.server.conns.Share(&t.conn.Connection)
	}
}

func (t *trunk) receive() error {
	n, err := t.conn.take(t.input[len(t.input):cap(t.input)])
	t.input = t.input[:len(t.input)+n]
	return err
}

func (t *trunk) notice() { t.server.gate.Notice(t, t.conn.party, t.conn.caller) }

// fillsPerStep have room for all the requests that a client may send at once. A later step would take old ones for new.
const fillsPerStep = 5

// Take implements admit.Visitor.
func (t *trunk) Take(read *admit.Visit) {
	var err error
	full := true
	for fills := 0; full && err == nil && fills < fillsPerStep; fills++ {
		full = t.fill()
		err = t.offerAll(read)
		t.conn.Socket.Rest()
		t.collectCredit()
		t.flush()
	}
	if full && err == nil {
		t.notice()
	} else {
		t.stepped <- err
	}
}

// offerAll hands each whole request of the input to its circuit.
func (t *trunk) offerAll(read *admit.Visit) error {
	d := desks.Get().(*desk)
	defer d.giveBack()
	for input := t.input; ; d.clear() {
		t.mu.Lock()
		stream, rest, err := t.h2.Next(input)
		t.conn.Socket.Credit -= time.Duration(t.h2.TakeHeads()) * admit.RequestCost
		t.mu.Unlock()
		if input = rest; stream == nil {
			t.input = t.input[:copy(t.input, rest)]
			return err
		}
		stream.Owner.(*circuit).offer(d, read)
	}
}

// fill reads without waiting, and reports whether there may be more. The goroutine will meet any error again.
func (t *trunk) fill() (full bool) {
	if t.watch == nil {
		return false
	}
	t.watch.Begin()
	defer t.watch.End()
	t.watch.Expect()
	for len(t.input) < cap(t.input) {
		if t.receive() != nil {
			return false
		}
	}
	return true
}

func (t *trunk) collectCredit() {
	t.mu.Lock()
	paid, proven := t.paid, t.proven
	t.paid = 0
	t.mu.Unlock()
	t.conn.Socket.EarnCreditFor(paid)
	if c := t.conn; proven && c.party == admit.Strangers {
		c.party = admit.Services // it too stands for many people
		c.Socket.StopTiming()
		c.Socket.CountFor(admit.Caller{Address: c.Address})
	}
}

// Grant implements h2.Host.
func (t *trunk) Grant() *h2.Stream {
	if !t.conn.BeginRequest() {
		return nil
	}
	for len(t.idle) > 0 {
		c := t.idle[len(t.idle)-1]
		if t.idle = t.idle[:len(t.idle)-1]; !c.conn.IsEnding() && c.conn.BeginRequest() {
			return &c.stream
		}
		t.server.conns.Close(&c.conn.Connection) // whoever has closed its socket has left that to its owner
	}
	if c := newCircuit(t); t.server.conns.Admit(&c.conn.Connection) && c.conn.BeginRequest() {
		return &c.stream
	}
	return nil
}

// TakeBack implements h2.Host.
func (t *trunk) TakeBack(stream *h2.Stream) {
	c := stream.Owner.(*circuit)
	t.server.endRequest(c.conn)
	c.conn.Socket.Rest()
	if c.last || t.closed {
		t.server.conns.Close(&c.conn.Connection)
	} else {
		t.idle = append(t.idle, c)
	}
}

func (t *trunk) closeIdleCircuits() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.idle {
		t.server.conns.Close(&c.conn.Connection)
	}
	t.idle = nil
}

// flushSoon lets the answers that the crew has yet to make share the write. It needs the lock.
func (t *trunk) flushSoon() {
	if !t.flushDue {
		t.flushDue = true
		t.server.crew.Do(t.flushJob)
	}
}

// flush writes until there is no output, unless another job is doing that.
func (t *trunk) flush() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.flushDue = false; t.flushing {
		return
	}
	t.flushing = true
	for output := t.h2.Output(); len(output) > 0; output = t.h2.Output() {
		t.mu.Unlock()
		if _, err := t.conn.Conn.Write(output); err != nil {
			t.server.conns.Close(&t.conn.Connection)
		}
		t.mu.Lock()
	}
	t.flushing = false
	if t.started == 0 {
		t.conn.Uncommit(t.h2.Streams() > 0)
	}
}

func (t *trunk) close() {
	t.mu.Lock()
	t.h2.Leave()
	t.closed = true
	t.h2.Close()
	t.mu.Unlock()
	t.closeIdleCircuits()
	t.flush()
	t.server.conns.Close(&t.conn.Connection)
}
