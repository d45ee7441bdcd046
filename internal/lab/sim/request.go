package sim

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/proxy"
)

// request is a client's connection to a process.
type request struct {
	hangUp   func()
	answered bool
}

const (
	clientDelay = 100 * time.Microsecond
	// grace is how long after its timeout a request may go unanswered.
	grace = time.Second
)

// ask carries a call to a machine and its answer back. The answer is refused if
// nothing runs there, and broken if the process ends first. It holds the core
// to answering each call once, and in time.
func ask[T any](m *Machine, timeout time.Duration, refused, broken T, done func(T), call func(*proxy.Proxy, func(T))) {
	c := m.cluster
	reply := func(answer T) { c.After(clientDelay, func() { done(answer) }) }
	c.After(clientDelay, func() {
		p := m.process
		if p == nil {
			reply(refused)
			return
		}
		r := &request{hangUp: func() { reply(broken) }}
		p.requests = append(p.requests, r)
		p.accept(input{call: func(core *proxy.Proxy) {
			p.after(timeout+grace, func() { p.expect(r) })
			call(core, func(answer T) {
				p.close(r)
				reply(answer)
			})
		}})
	})
}

func (p *process) close(r *request) {
	if r.answered {
		violate("%s answered a request twice", p.machine)
	}
	r.answered = true
	i := slices.Index(p.requests, r)
	p.requests = slices.Delete(p.requests, i, i+1)
}

// expect insists on the answer to an overdue request, once the process has been
// awake for long enough to give it.
func (p *process) expect(r *request) {
	switch {
	case r.answered:
	case p.paused || p.cluster.now < p.resumed+grace:
		p.after(grace, func() { p.expect(r) })
	default:
		violate("%s left a request unanswered beyond its timeout", p.machine)
	}
}

func (p *process) hangUp() {
	for _, r := range p.requests {
		r.hangUp()
	}
}

var (
	refusedAnswer = proxy.Answer{Outcome: object.Outcome{Status: object.Unavailable, Detail: "connection refused"}}
	brokenAnswer  = proxy.Answer{Outcome: object.Outcome{Status: object.TimedOut, Detail: "connection broken"}}
)

// Submit sends an operation to the machine. As with all requests, done is
// called once, some time later, whatever happens to the machine.
func (m *Machine) Submit(op *object.Operation, timeout time.Duration, done func(proxy.Answer)) {
	ask(m, timeout, refusedAnswer, brokenAnswer, done, func(core *proxy.Proxy, reply func(proxy.Answer)) {
		core.Submit(op, timeout, reply)
	})
}

// Read asks the machine for one object.
func (m *Machine) Read(key object.Key, timeout time.Duration, done func(proxy.Answer)) {
	ask(m, timeout, refusedAnswer, brokenAnswer, done, func(core *proxy.Proxy, reply func(proxy.Answer)) {
		core.Read(key, timeout, reply)
	})
}

// Where asks the machine to follow its arrows.
func (m *Machine) Where(key object.Key, timeout time.Duration, done func(proxy.Location)) {
	failed := proxy.Location{Status: object.Unavailable}
	ask(m, timeout, failed, failed, done, func(core *proxy.Proxy, reply func(proxy.Location)) {
		core.Where(key, timeout, reply)
	})
}

// List asks the machine for a page of keys.
func (m *Machine) List(q proxy.Query, timeout time.Duration, done func(proxy.Page)) {
	failed := proxy.Page{Status: object.Unavailable}
	ask(m, timeout, failed, failed, done, func(core *proxy.Proxy, reply func(proxy.Page)) {
		core.List(q, timeout, reply)
	})
}

// Command asks the machine for a change to the atlas.
func (m *Machine) Command(c atlas.Command, timeout time.Duration, done func(proxy.Verdict)) {
	failed := proxy.Verdict{Status: object.TimedOut, Detail: "no connection"}
	ask(m, timeout, failed, failed, done, func(core *proxy.Proxy, reply func(proxy.Verdict)) {
		core.Command(c, timeout, reply)
	})
}

// Survey asks the machine how the cluster is.
func (m *Machine) Survey(timeout time.Duration, done func(*atlas.Survey)) {
	ask(m, timeout, nil, nil, done, func(core *proxy.Proxy, reply func(*atlas.Survey)) {
		core.Survey(timeout, reply)
	})
}

// RecoverAtlas asks the machine to found the atlas's group anew.
func (m *Machine) RecoverAtlas(stopped []string, done func(proxy.Verdict)) {
	failed := proxy.Verdict{Status: object.TimedOut, Detail: "no connection"}
	ask(m, Timeout, failed, failed, done, func(core *proxy.Proxy, reply func(proxy.Verdict)) {
		core.RecoverAtlas(stopped, reply)
	})
}

// ConfirmDisk tells the machine that its disk is current.
func (m *Machine) ConfirmDisk() {
	ask(m, Timeout, nil, nil, func([]object.ShelfID) {}, func(core *proxy.Proxy, reply func([]object.ShelfID)) {
		reply(core.ConfirmDisk())
	})
}
