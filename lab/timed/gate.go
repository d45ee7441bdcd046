package timed

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/lab/workload"
)

// requestTimeout is the API's default.
const requestTimeout = 10 * time.Second

// What the gate's steps cost. Reading is a part of httpCost too.
const readCost, refusalCost = 13 * us, 16 * us

// gatekeeper stands in for the API's, with the same gate. Its alarm waits behind all that the shell has
// yet to read, and a poll ends when the next round begins after that.
type gatekeeper struct {
	process      *process
	gate         admit.Gate[*attempt]
	polling      bool
	crowdedUntil time.Duration
	rang         bool // the alarm of that poll has been read
	// These are those of node.Output.
	diverts, overflows bool
	modules            map[string]compiled    // by name
	known              map[object.Caller]bool // the users whose tokens it has checked
}

type compiled struct {
	source     string
	priorities map[string]object.Priority
}

// notice has a request read in its turn.
func (k *gatekeeper) notice(a *attempt) {
	k.gate.Notice(a, partyOf(a.flight.op), a.flight.request.Caller, k.process.region.now)
	k.process.nudge()
}

func partyOf(op *workload.Op) admit.Party {
	if op.User != nil {
		return admit.Users
	}
	return admit.Services
}

func (k *gatekeeper) claimOf(f *flight) admit.Claim {
	op := f.op
	claim := admit.Claim{Priority: object.Low, Reads: true, Party: partyOf(op), Caller: f.request.Caller}
	claim.Name = xxhash.Sum64(binary.AppendVarint([]byte(op.Keys[0]), int64(f.due)))
	if op.IsRead() || op.Kind == workload.FollowUp {
		return claim
	}
	claim.Priority, claim.Reads, claim.Bytes = object.Normal, false, op.Size()
	if op.Call != nil {
		if declared, is := k.priorities(op.Call.Module)[op.Call.Function]; is {
			claim.Priority = declared
		}
	}
	return claim
}

// priorities has those that a module declares in the proxy's atlas.
func (k *gatekeeper) priorities(name string) map[string]object.Priority {
	deployed := k.process.atlas.Module(name)
	if deployed == nil {
		return nil
	}
	if k.modules[name].source != deployed.Source {
		module, err := procedure.Compile(name, deployed.Source)
		if err != nil {
			panic(fmt.Sprintf("timed: %s is deployed, and does not compile: %v", name, err))
		}
		k.modules[name] = compiled{deployed.Source, module.Priorities()}
	}
	return k.modules[name].priorities
}

// work takes all the steps that the gate hands out before a round.
func (k *gatekeeper) work() {
	p := k.process
	if k.rang {
		k.polling, k.rang = false, false
		if k.gate.Crowded() {
			k.crowdedUntil = p.region.now + admit.GatePatience
		}
		k.gate.Overflows = k.overflows
		k.gate.Polled(p.region.now)
	}
	for {
		step, found := k.gate.Next(p.region.now)
		if !found {
			break
		}
		before := p.processor.shell
		k.take(&step)
		k.gate.Charge(&step, p.processor.shell-before)
	}
	if !k.polling && k.gate.WantsPoll() {
		k.polling = true
		p.unread = append(p.unread, k)
	}
}

func (k *gatekeeper) take(step *admit.Step[*attempt]) {
	a, now := step.Visitor, k.process.region.now
	switch step.Task {
	case admit.Start:
		k.start(a)
	case admit.Refuse:
		k.refuse(a, step.RetryAfter)
	default:
		k.process.processor.inShell(inRequests, readCost)
		if k.gate.Enters(step, now) {
			k.start(a)
			return
		}
		claim := k.claimOf(a.flight)
		if retryAfter, refused := k.gate.TurnsAway(step, claim, now); refused {
			k.refuse(a, retryAfter)
		} else {
			k.gate.Wait(step, claim, admit.GatePatience, now)
		}
	}
}

func (k *gatekeeper) readBy(*process) { k.rang = true }

// busy reports whether it needs a round.
func (k *gatekeeper) busy() bool { return k.gate.Waiting() > 0 || k.polling }

var diversion = node.Answer{Outcome: object.Outcome{Status: object.Unavailable, Detail: node.Diverting}, RetryAtOnce: true}

func (k *gatekeeper) start(a *attempt) {
	p := k.process
	p.processor.inShell(inRequests, httpCost-readCost)
	if k.diverts {
		p.answer(a, diversion)
		return
	}
	k.identify(a.flight.request)
	if len(p.requests) < maxRequests {
		p.requests = append(p.requests, a)
	} else {
		p.answer(a, node.Answer{Outcome: object.Outcome{Status: object.Unavailable, Detail: "this proxy is too busy"}})
	}
}

func (k *gatekeeper) refuse(a *attempt, retryAfter time.Duration) {
	k.process.processor.inShell(inRequests, refusalCost)
	if k.diverts || k.overflows {
		k.process.answer(a, diversion)
	} else {
		k.process.answer(a, node.Answer{Outcome: object.Outcome{Status: object.Overloaded, Detail: admit.GateFull}, RetryAfter: retryAfter})
	}
}
