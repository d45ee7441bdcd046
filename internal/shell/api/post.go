package api

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

// post is a regular HTTP/1.1 connection's place with the crew, which serves its ordinary requests by a passage.
//
// The connection's own goroutine only tells the gate when there is input, and the gate says when that is read.
// At the first request that is not ordinary, the connection goes back to fasthttp's server, with the bytes that were read.
//
// Invariants:
//   - While busy is set, the connection belongs to one job, or to the request that waits. Otherwise nobody uses it.
//   - No job begins once there is an ending.
type post struct {
	passage
	watch *rawio.Watch
	// parkAt is when a connection that is in no pool would be parked.
	parkAt time.Time
	// drained is set if the last read has left nothing in TLS.
	drained bool

	mu      sync.Mutex
	free    sync.Cond // signalled when busy is cleared
	busy    bool
	noticed bool // input may have come that no job has been told of
	ending  ending
}

// ending says why a connection leaves its post.
type ending uint8

const (
	stays ending = iota
	fellSilent
	unusualRequest
	mustClose
)

// leaveToCrew returns once the connection has ended, is parked, or is no longer regular.
func (h *http1) leaveToCrew(c *conn) {
	p := &post{watch: rawio.WatchOf(c.Socket.Conn)}
	p.open(h.server, c, p.write)
	p.free.L = &p.mu
	c.Socket.Rest()
	p.watch.Begin()
	defer p.watch.End()
	p.putOffParking(time.Now())
	for !p.isOver(p.watch.Await(p.notice)) {
	}
	c.parked = p.ending == fellSilent
	c.regular = p.ending != unusualRequest
}

// A connection that has made pooledAfter requests is taken to be part of a pool, and is parked pooledStay times as late.
// It will soon be used again, and each deadline that passes wakes its goroutine. During a collection Go makes every
// one of those help, which would leave no time for requests.
const pooledAfter, pooledStay = 8, 8

func (p *post) putOffParking(now time.Time) {
	stay := p.server.config.Limits.Park
	if p.parkAt = now.Add(stay); p.conn.answers >= pooledAfter {
		stay *= pooledStay
	}
	_ = p.conn.Socket.SetReadDeadline(now.Add(stay))
}

// notice runs on the connection's goroutine.
func (p *post) notice(uintptr) (stop bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.ending != stays:
		return true
	case p.busy:
		p.noticed = true
	default:
		p.busy = true
		p.readAgain()
	}
	return false
}

func (p *post) readAgain() {
	p.noticed = false
	p.watch.Expect()
	p.server.gate.Notice(p, p.conn.party, p.conn.caller)
}

// isOver judges why the wait for input has ended. If it reports true, the connection is its goroutine's again.
func (p *post) isOver(err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.ending != stays:
	case !errors.Is(err, os.ErrDeadlineExceeded):
		p.ending = mustClose
	case p.busy: // its job owns parkAt, and sets it when it answers
		_ = p.conn.Socket.SetReadDeadline(time.Now().Add(p.server.config.Limits.Park))
		return false
	default:
		p.ending = fellSilent
	}
	for p.busy {
		p.free.Wait()
	}
	return true
}

// release ends a job that leaves no request waiting.
func (p *post) release(why ending) {
	p.conn.Socket.Rest()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ending = max(p.ending, why)
	switch {
	case p.ending != stays:
		p.busy = false
		p.free.Signal()
		_ = p.conn.Socket.SetReadDeadline(time.Unix(1, 0)) // which wakes its goroutine
	case p.noticed:
		p.readAgain()
	default:
		p.busy = false
	}
}

// Take implements admit.Visitor.
func (p *post) Take(v *admit.Visit) {
	d := desks.Get().(*desk)
	defer d.giveBack()
	if v.Task == admit.Read {
		p.read(d, v)
	} else {
		p.resume(d, v)
	}
}

// read takes the next request, if there is one.
func (p *post) read(d *desk, v *admit.Visit) {
	s, c := p.server, p.conn
	input, err := d.fill(c)
	p.drained = errors.Is(err, rawio.ErrNoInput)
	switch {
	case len(input) == 0:
		if c.Socket.Swallowed > 0 { // its time for the rest of the record begins when it is parked
			_ = c.Socket.SetReadDeadline(p.parkAt)
		}
		p.release(p.endingOf(err))
		return
	case !c.BeginRequest():
		p.release(mustClose)
		return
	}
	if !d.parse(s, c, input) {
		c.unread = bytes.Clone(input)
		p.release(unusualRequest)
		return
	}
	if s.gate.Enters(v) {
		x := p.newExchange(d)
		if v.Waited > admit.Leeway {
			x.Waited = v.Waited
		}
		p.start(d, x)
	} else {
		p.queue(d, v)
	}
}

// endingOf judges a read that gave nothing.
func (p *post) endingOf(err error) ending {
	if errors.Is(err, rawio.ErrNoInput) {
		return stays
	}
	return mustClose
}

// write sends an answer, and goes on to the next request.
func (p *post) write(d *desk) {
	s, c := p.server, p.conn
	if d.write(c) != nil || d.ctx.Response.ConnectionClose() {
		p.release(mustClose)
		return
	}
	s.endRequest(c)
	c.answers++
	p.putOffParking(time.Now())
	if !c.regular {
		p.release(unusualRequest)
		return
	}
	if p.drained {
		p.release(stays)
		return
	}
	// TLS may hold the next request already, and then no notice will come.
	input, err := d.fill(c)
	if len(input) == 0 {
		p.release(p.endingOf(err))
		return
	}
	c.unread = bytes.Clone(input)
	c.Socket.Rest()
	s.gate.Notice(p, c.party, c.caller)
}
