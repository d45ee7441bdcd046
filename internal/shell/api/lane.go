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

// lane is where one of a trunk's requests at a time has its way. To the rest of the server it is a connection without input or output.
type lane struct {
	passage
	trunk  *trunk
	stream h2.Stream
	// started is set while it counts in its trunk's, and last if it is to end with its answer.
	started, last bool
}

func newLane(t *trunk) *lane {
	l := &lane{trunk: t}
	l.stream.Owner = l
	l.open(t.server, t.server.reception.newConn(laneSocket{lane: l}, t.conn.Address), l.reply)
	l.conn.trunk = t
	t.server.reception.creditFirstRequest(l.conn)
	return l
}

// offer takes the request that a step has just read.
func (l *lane) offer(d *desk, read *admit.Visit) {
	l.conn.begin()
	text, whole := l.stream.Request()
	if whole && d.parse(l.server, l.conn, text) {
		l.queue(d, read.For(l))
		return
	}
	p := problem.Misdirected.Because("HTTP/2 carries only reads, writes, calls and transactions, with a head of up to 4 KiB and a body of up to 8 KiB; send this by HTTP/1.1")
	if !bytes.HasPrefix(text, []byte("GET ")) {
		p.Outcome = client.Unknown // it may have copies: see allowForCopies
	}
	l.server.refuseUnread(&d.ctx, p)
	l.conn.regular = false
	l.reply(d)
}

// Take implements admit.Visitor.
func (l *lane) Take(v *admit.Visit) {
	d := desks.Get().(*desk)
	defer d.giveBack()
	if v.Task == admit.Start && !l.begin() {
		v.Task = admit.Refuse
	}
	l.resume(d, v)
}

// begin reports whether the request may start, since its answer can be delivered.
func (l *lane) begin() bool {
	t := l.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.started = !l.stream.Abandoned() && t.conn.Commit(); l.started {
		t.started++
	}
	return l.started
}

func (l *lane) reply(d *desk) {
	s, t, answer := l.server, l.trunk, &d.ctx.Response
	l.last = answer.ConnectionClose()
	answer.Header.SetContentLength(len(answer.Body()))
	lines := answer.Header.Header()
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.started {
		l.started = false
		t.started--
	}
	if l.conn.regular {
		t.paid++
		t.paidAt = l.conn.began
	}
	if s.conns.Closing.Load() {
		t.h2.Leave()
	}
	if l.conn.IsEnding() {
		t.h2.Cut(&l.stream)
	}
	t.h2.Answer(&l.stream, answer.StatusCode(), lines, answer.Body())
	t.flushSoon()
}

// cut ends the request of a lane that admission has closed, if it has one.
func (l *lane) cut() {
	t := l.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	t.h2.Cut(&l.stream)
	t.flushSoon()
}

// laneSocket stands for a lane's socket, which is never read or written.
type laneSocket struct {
	net.Conn
	lane *lane
}

// Close is called under locks that a trunk's may be waiting for.
func (s laneSocket) Close() error {
	s.lane.server.crew.Do(s.lane.cut)
	return nil
}

// LocalAddr is nil, so that Host alone never passes for proof that a request has come straight: see soleSender.
func (laneSocket) LocalAddr() net.Addr { return nil }

func (s laneSocket) RemoteAddr() net.Addr          { return s.lane.trunk.conn.RemoteAddr() }
func (laneSocket) SetReadDeadline(time.Time) error { return nil }
