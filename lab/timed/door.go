package timed

import (
	"fmt"
	"math"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/lab/workload"
)

// door stands in for the API's, with the same line and the same quota. The polls of Go's runtime are not
// simulated: one ends when the next round begins. So a second processor does not make them come sooner.
type door struct {
	process *process
	line    admission.Line[*attempt]
	quota   api.Quota
	turns   admission.Turns
	askedAt time.Duration       // when the next poll was asked for, or 0
	modules map[string]compiled // by name
}

type compiled struct {
	source     string
	priorities map[string]object.Priority
}

// knock lets a request in, has it wait for its turn, or refuses it.
func (d *door) knock(a *attempt) {
	p, claim := d.process, d.claimOf(a.flight.op)
	now := p.region.now
	d.turns.Count(now)
	if d.line.Len()+len(p.unread) == 0 && d.quota.HasRoom(claim.Priority) && p.processor.shellKeepsUp(now) {
		d.start(a)
	} else if d.line.TurnsAway(claim, api.DoorPatience, d.quota.Gap(claim.Priority), now) {
		d.refuse(a, d.turns.Give(claim.Priority, now))
	} else {
		d.line.Add(admission.Waiter[*attempt]{Claim: claim, Since: now, Deadline: math.MaxInt64, Request: a})
	}
	p.nudge()
}

func (d *door) claimOf(op *workload.Op) admission.Claim {
	claim := admission.Claim{Priority: object.Low, Caller: op.Caller, User: op.User != nil, Cost: admission.ReadCost}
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
	if d.askedAt != 0 {
		d.quota.Polled(now - d.askedAt)
		d.askedAt = 0
	}
	for d.line.Len() > 0 && d.quota.HasRoom(d.line.Highest()) {
		d.start(d.line.Next().Request)
	}
	for _, late := range d.line.Expire(api.DoorPatience, false, now) {
		d.refuse(late.Request, d.turns.Give(late.Priority, now))
	}
}

func (d *door) start(a *attempt) {
	p := d.process
	pollDue := d.quota.Start()
	if pollDue && d.askedAt == 0 {
		d.askedAt = p.region.now
	}
	p.processor.inShell(inRequests, httpCost)
	if len(p.requests) < maxRequests {
		p.requests = append(p.requests, a)
	} else {
		p.answer(a, node.Answer{Outcome: object.Outcome{Status: object.Unavailable, Detail: "this proxy is too busy"}})
	}
}

// refuse takes as long as any other exchange.
func (d *door) refuse(a *attempt, retryAfter time.Duration) {
	d.process.processor.inShell(inRequests, httpCost)
	d.process.answer(a, node.Answer{Outcome: object.Outcome{Status: object.Overloaded, Detail: "this proxy is full"}, RetryAfter: retryAfter})
}
