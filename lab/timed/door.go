package timed

import (
	"fmt"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/lab/workload"
)

// requestTimeout is the API's default.
const requestTimeout = 10 * time.Second

// door stands in for the API's, with the same doorway. Its alarm waits behind all that the shell has
// yet to read, and a poll ends when the next round begins after that.
type door struct {
	process *process
	doorway admit.Doorway[*attempt]
	// admitted were let in, and wait for the shell to have time for them.
	admitted []*attempt
	askedAt  time.Duration          // when the next poll was asked for, or 0
	rang     bool                   // its alarm has been read since
	diverts  bool                   // see node.Output
	modules  map[string]compiled    // by name
	known    map[object.Caller]bool // the users whose tokens it has checked
}

type compiled struct {
	source     string
	priorities map[string]object.Priority
}

// knock lets a request in, has it wait for its turn, or refuses it.
func (d *door) knock(a *attempt) {
	p, claim := d.process, d.claimOf(a.flight)
	now := p.region.now
	switch {
	case d.diverts:
		d.refuse(a, node.Answer{Outcome: object.Outcome{Status: object.Unavailable, Detail: node.Diverting}, RetryAtOnce: true})
	case !d.doorway.Enters(claim, now):
		d.doorway.Wait(claim, a, requestTimeout, now, d.tell)
	case len(d.admitted)+len(p.unread) == 0 && p.processor.shellKeepsUp(now):
		d.start(a)
	default:
		d.admitted = append(d.admitted, a)
	}
	d.arm()
	p.nudge()
}

func (d *door) claimOf(f *flight) admission.Claim {
	op := f.op
	claim := admission.Claim{Priority: object.Low, Caller: f.request.Caller, User: op.User != nil, Cost: admission.ReadCost}
	if op.IsRead() || op.Kind == workload.FollowUp {
		return claim
	}
	claim.Cost = admission.WriteCost + admission.Bytes(op.Size())
	claim.Priority = object.Normal
	if op.Call != nil {
		if declared, is := d.priorities(op.Call.Module)[op.Call.Function]; is {
			claim.Priority = declared
		}
	}
	return claim
}

// priorities has those that a module declares in the proxy's atlas.
func (d *door) priorities(name string) map[string]object.Priority {
	deployed := d.process.atlas.Module(name)
	if deployed == nil {
		return nil
	}
	if d.modules[name].source != deployed.Source {
		module, err := procedure.Compile(name, deployed.Source)
		if err != nil {
			panic(fmt.Sprintf("timed: %s is deployed, and does not compile: %v", name, err))
		}
		d.modules[name] = compiled{deployed.Source, module.Priorities()}
	}
	return d.modules[name].priorities
}

// poll lets some in, and refuses those who have waited too long.
func (d *door) poll() {
	now := d.process.region.now
	for _, a := range d.admitted {
		d.start(a)
	}
	d.admitted = nil
	if d.rang {
		d.rang = false
		d.doorway.Polled(now-d.askedAt, now, d.tell)
		d.askedAt = 0
		d.arm()
	}
}

func (d *door) arm() {
	if d.askedAt == 0 && d.doorway.WantsPoll() {
		d.askedAt = d.process.region.now
		d.process.unread = append(d.process.unread, d)
	}
}

func (d *door) readBy(*process) { d.rang = true }

// busy reports whether it needs a round.
func (d *door) busy() bool { return len(d.admitted) > 0 || d.askedAt != 0 }

func (d *door) tell(a *attempt, v admit.Verdict) {
	if v.Refused {
		d.refuse(a, node.Answer{Outcome: object.Outcome{Status: object.Overloaded, Detail: "this proxy is full"}, RetryAfter: v.RetryAfter})
	} else {
		d.start(a)
	}
}

func (d *door) start(a *attempt) {
	p := d.process
	p.processor.inShell(inRequests, httpCost)
	d.identify(a.flight.request)
	if len(p.requests) < maxRequests {
		p.requests = append(p.requests, a)
	} else {
		p.answer(a, node.Answer{Outcome: object.Outcome{Status: object.Unavailable, Detail: "this proxy is too busy"}})
	}
}

// refuse takes as long as any other exchange.
func (d *door) refuse(a *attempt, refusal node.Answer) {
	d.process.processor.inShell(inRequests, httpCost)
	d.identify(a.flight.request)
	d.process.answer(a, refusal)
}
