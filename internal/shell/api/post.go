package api

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

// post is a regular connection's place with the crew, which serves its ordinary requests: see desk.parse.
//
// A request waits tens of milliseconds for the core, and all that it holds meanwhile leaves the processor's caches. So here it
// holds no goroutine, no buffer and nothing of fasthttp's. The connection's own goroutine only tells the crew when there is input.
// Nor does it at the gate, where thousands wait just when the proxy has no time to find them memory.
// The gate says when a request is read and when it starts, and another job answers it. Both take the same steps as Server.handle, admission included.
// At the first request that is not ordinary, the connection goes back to fasthttp's server, with the bytes that were read.
//
// Invariants:
//   - While busy is set, the connection belongs to one job, or to the request that waits. Otherwise nobody uses it.
//   - No job begins once there is an ending.
type post struct {
	server *Server
	conn   *conn
	watch  *rawio.Watch
	// held is the request that waits at the gate, and waiting the one that the core has.
	held    []byte
	waiting *exchange
	// parkAt is when a connection that is in no pool would be parked.
	parkAt time.Time
	// drained is set if the last read has left nothing in TLS.
	drained bool
	// These are methods, bound once.
	answerJob, replied func()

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
func (s *Server) leaveToCrew(c *conn) {
	p := &post{server: s, conn: c, watch: rawio.WatchOf(c.Socket.Conn)}
	p.free.L = &p.mu
	p.answerJob = p.answer
	p.replied = func() { s.crew.Do(p.answerJob) }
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
		return
	}
	d.parse(p.server, p.conn, p.held) // it has been parsed before
	p.held = nil
	x := p.newExchange(d)
	x.Arrived = p.conn.began
	x.Waited = time.Since(x.Arrived)
	if v.Task == admit.Start {
		p.start(d, x)
	} else {
		p.refuse(d, x, v.RetryAfter)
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
	x := p.newExchange(d)
	if s.gate.Enters(v) {
		p.start(d, x)
		return
	}
	claim := s.claimOf(x)
	if retryAfter, refused := s.gate.TurnsAway(v, claim); refused {
		p.refuse(d, x, retryAfter)
		return
	}
	_ = x.parseTimeout() // a bad one is reported when the request starts
	timeout := x.Timeout
	s.release(x)
	p.held = bytes.Clone(input)
	c.Socket.Rest()
	s.gate.Wait(v, claim, timeout)
}

func (p *post) newExchange(d *desk) *exchange {
	x := p.server.newExchange(p.conn, &d.ctx)
	x.route, x.param, x.chunks = d.route, d.param, d.body
	return x
}

// start hands a request that the gate has let in to the core, unless something else refuses it.
func (p *post) start(d *desk, x *exchange) {
	s := p.server
	x.passed = true
	switch refusal := s.prepare(x); {
	case refusal != nil:
		p.send(d, x, refusal)
	case s.objects.CanStart(&x.incoming) && p.conn.Commit():
		p.conn.Socket.Rest()
		x.beginPause(d.head)
		p.waiting = x
		s.objects.Start(&x.incoming, p.replied)
	default:
		p.send(d, x, s.guarded(x, s.run))
	}
}

// refuse answers a request for the gate, without a look at its token or its body.
func (p *post) refuse(d *desk, x *exchange, retryAfter time.Duration) {
	s := p.server
	x.unverified = true
	p.conn.Socket.StopTiming()
	s.allowOrigin(x)
	_ = x.parsePriority() // for the metrics
	p.send(d, x, cmp.Or(s.diversion(x), x.refusalAtGate(retryAfter)))
}

// endingOf judges a read that gave nothing.
func (p *post) endingOf(err error) ending {
	if errors.Is(err, rawio.ErrNoInput) {
		return stays
	}
	return mustClose
}

// answer is the job that follows the core's reply.
func (p *post) answer() {
	d, x := desks.Get().(*desk), p.waiting
	defer d.giveBack()
	p.waiting = nil
	x.endPause(d)
	p.send(d, x, p.server.guarded(x, p.server.hearReply))
}

// send concludes an exchange, and writes its answer.
func (p *post) send(d *desk, x *exchange, failure *problem.Problem) {
	s, c := p.server, p.conn
	s.conclude(x, failure)
	if d.write(c) != nil || d.ctx.Response.ConnectionClose() {
		p.release(mustClose)
		return
	}
	s.trackState(c, fasthttp.StateIdle)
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
