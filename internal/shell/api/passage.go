package api

import (
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// passage takes a connection's ordinary requests, one at a time, through the gate and the core to their answers: see desk.parse.
//
// A request waits tens of milliseconds for the core, and all that it holds meanwhile leaves the processor's caches. So here it
// holds no goroutine, no buffer and nothing of fasthttp's. Nor does it at the gate, where thousands wait just when the proxy has no time
// to find them memory. The gate says when it starts, and another job of the crew answers it. Both take the same steps as Server.handle.
type passage struct {
	server *Server
	conn   *conn
	// deliver sends the answer that a desk has. The passage is then free.
	deliver func(*desk)
	// text is the request under way, and waiting its exchange while the core has it.
	text    []byte
	waiting *exchange
	replied func()
}

func (p *passage) open(s *Server, c *conn, deliver func(*desk)) {
	answer := p.answer
	*p = passage{server: s, conn: c, deliver: deliver, replied: func() { s.crew.Do(answer) }}
}

// queue refuses a request that has been parsed and may not start yet, or puts it in line.
func (p *passage) queue(d *desk, read *admit.Visit) {
	s, x := p.server, p.newExchange(d)
	claim := s.claimOf(x)
	if retryAfter, refused := s.gate.TurnsAway(read, claim); refused {
		p.refuse(d, x, retryAfter)
		return
	}
	_ = x.parseTimeout() // a bad one is reported when the request starts
	timeout := x.Timeout
	s.release(x)
	p.keep(d)
	p.conn.Socket.Rest()
	s.gate.Wait(read, claim, timeout)
}

// resume starts or refuses the request that has waited in line.
func (p *passage) resume(d *desk, v *admit.Visit) {
	d.parse(p.server, p.conn, p.text) // it has been parsed before
	x := p.newExchange(d)
	x.Arrived = p.conn.began
	x.Waited = max(v.Waited, time.Since(x.Arrived))
	if v.Task == admit.Start {
		p.start(d, x)
	} else {
		p.refuse(d, x, v.RetryAfter)
	}
}

// keep copies a request that is about to lose its desk, unless it lies elsewhere.
func (p *passage) keep(d *desk) {
	if &d.text[0] == &d.input[0] {
		p.text = append(p.text[:0], d.text...)
	} else {
		p.text = d.text
	}
}

func (p *passage) newExchange(d *desk) *exchange {
	x := p.server.newExchange(p.conn, &d.ctx)
	x.route, x.param, x.chunks = d.route, d.param, d.body
	return x
}

// start hands a request that the gate has let in to the core, unless something else refuses it.
func (p *passage) start(d *desk, x *exchange) {
	s := p.server
	x.passed = true
	switch refusal := s.prepare(x); {
	case refusal != nil:
		p.send(d, x, refusal)
	case s.objects.CanStart(&x.incoming) && p.conn.Commit():
		p.conn.Socket.Rest()
		p.keep(d)
		x.beginPause(p.text)
		p.waiting = x
		s.objects.Start(&x.incoming, p.replied)
	default:
		p.send(d, x, s.guarded(x, s.run))
	}
}

// refuse answers a request for the gate, without a look at its token or its body.
func (p *passage) refuse(d *desk, x *exchange, retryAfter time.Duration) {
	s := p.server
	x.unverified = true
	p.conn.Socket.StopTiming()
	s.allowOrigin(x)
	_ = x.parsePriority() // for the metrics
	p.send(d, x, s.overflow(x, retryAfter))
}

// answer is the job that follows the core's reply.
func (p *passage) answer() {
	d, x := desks.Get().(*desk), p.waiting
	defer d.giveBack()
	p.waiting = nil
	x.endPause(d)
	p.send(d, x, p.server.guarded(x, p.server.hearReply))
}

func (p *passage) send(d *desk, x *exchange, failure *problem.Problem) {
	p.server.conclude(x, failure)
	p.deliver(d)
}
