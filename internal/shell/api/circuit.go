package api

import (
	"bytes"
	"net"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/h2"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// circuit is where one of a trunk's requests at a time has its way. To the rest of the server it is a connection without input or output.
type circuit struct {
	passage
	trunk  *trunk
	stream h2.Stream
	// started is set while it counts in its trunk's, and last if it is to end with its answer.
	started, last bool
}

func newCircuit(t *trunk) *circuit {
	c := &circuit{trunk: t}
	c.stream.Owner = c
	c.open(t.server, t.server.reception.newConn(circuitSocket{circuit: c}, t.conn.Address), c.reply)
	c.conn.trunk = t
	t.server.reception.creditFirstRequest(c.conn)
	return c
}

// offer takes the request that a step has just read.
func (c *circuit) offer(d *desk, read *admit.Visit) {
	c.conn.begin()
	text, whole := c.stream.Request()
	if whole && d.parse(c.server, c.conn, text) {
		part := read.For(c)
		c.queue(d, &part)
		return
	}
	p := problem.Misdirected.Because("HTTP/2 carries only reads, writes, calls and transactions, with a head of up to 4 KiB and a body of up to 8 KiB; send this by HTTP/1.1")
	if !bytes.HasPrefix(text, []byte("GET ")) {
		p.Outcome = client.Unknown // it may have copies: see allowForCopies
	}
	c.server.refuseUnread(&d.ctx, p)
	c.conn.regular = false
	c.reply(d)
}

// Take implements admit.Visitor.
func (c *circuit) Take(v *admit.Visit) {
	d := desks.Get().(*desk)
	defer d.giveBack()
	if v.Task == admit.Start && !c.begin() {
		v = &admit.Visit{Step: admit.Step[admit.Visitor]{Task: admit.Refuse}} // the gatekeeper may be reading its own
	}
	c.resume(d, v)
}

// begin reports whether the request may start, since its answer can be delivered.
func (c *circuit) begin() bool {
	t := c.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.started = !c.stream.Abandoned() && t.conn.Commit(); c.started {
		t.started++
	}
	return c.started
}

func (c *circuit) reply(d *desk) {
	s, t, answer := c.server, c.trunk, &d.ctx.Response
	c.last = answer.ConnectionClose()
	answer.Header.SetContentLength(len(answer.Body()))
	lines := answer.Header.Header()
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.started {
		c.started = false
		t.started--
	}
	if c.conn.regular {
		t.paid++
		t.paidAt = c.conn.began
	}
	if s.conns.Closing.Load() {
		t.h2.Leave()
	}
	if c.conn.IsEnding() {
		t.h2.Cut(&c.stream)
	}
	t.h2.Answer(&c.stream, answer.StatusCode(), lines, answer.Body())
	t.flushSoon()
}

// cut ends the request of a circuit that admission has closed, if it has one.
func (c *circuit) cut() {
	t := c.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	t.h2.Cut(&c.stream)
	t.flushSoon()
}

// circuitSocket stands for a circuit's socket, which is never read or written.
type circuitSocket struct {
	net.Conn
	circuit *circuit
}

// Close is called under locks that a trunk's may be waiting for.
func (s circuitSocket) Close() error {
	s.circuit.server.crew.Do(s.circuit.cut)
	return nil
}

// LocalAddr is nil, so that Host alone never passes for proof that a request has come straight: see soleSender.
func (circuitSocket) LocalAddr() net.Addr { return nil }

func (s circuitSocket) RemoteAddr() net.Addr          { return s.circuit.trunk.conn.RemoteAddr() }
func (circuitSocket) SetReadDeadline(time.Time) error { return nil }
