package fence

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/fanout"
)

// Permits and the lease on the atlas end by clocks, and machines can be frozen together with all their clocks.
// A proof rests on none. It shows that this proxy's atlas has every recovery that had revived an object, and every
// revocation that had been confirmed, when a request arrived. It is one of two answers to a question that was asked after that:
//
//  1. All the voters of a shelf that is led here echo a stamp, and the atlas has each loss and revocation in that shelf's log.
//     Every shelf logs a loss before anything is revived, and a revocation before it is confirmed. A shelf that is
//     itself lost cannot hear all its voters, since its recovery has frozen one.
//  2. Most proxies show no newer atlas. Most have saved a loss or a revocation by then too, and any two majorities meet.
//
// The first takes one round trip to a nearby region. The second is for when voters are missing, and asks every proxy.
// All requests that have arrived by then share a question. spec/permits.pml models both.

// rollCallPatience is how long the voters of a shelf get, before all proxies are asked. It outlasts any round trip.
const rollCallPatience = 300 * time.Millisecond

// Prover gets proofs for the requests that wait for one. Each is open at the shell, or is the read of a feed
// or the try of a message, and all of those are bounded.
type Prover struct {
	env     *env.Env
	catchUp *CatchUp
	// wholeShelf finds a shelf that is led here and has lately heard all its voters, or returns nil.
	wholeShelf func() *custody.Leader

	// Requests that arrived before asOf have their proof. Wanted is the arrival of the latest that needs one.
	asOf, wanted time.Duration
	waiting      []proofWait

	askedAt, polledAt time.Duration
	pollingSince      time.Duration // the first poll that no proof has followed
	rollCalls         []rollCall    // unanswered, oldest first, and none older than a second
}

// NewProver takes the means to both kinds of proof.
func NewProver(e *env.Env, wholeShelf func() *custody.Leader, c *CatchUp) *Prover {
	return &Prover{env: e, wholeShelf: wholeShelf, catchUp: c}
}

// rollCall asks all voters of a shelf for an echo.
type rollCall struct {
	leader    *custody.Leader
	stamp, at time.Duration
}

type proofWait struct {
	arrived, deadline time.Duration
	done              func(proved bool)
}

// want has a proof fetched for a request that may come to await it.
func (p *Prover) want(arrived time.Duration) { p.wanted = max(p.wanted, arrived) }

// Await calls done once a request has its proof, or at the deadline.
func (p *Prover) Await(arrived, deadline time.Duration, done func(proved bool)) {
	if arrived < p.asOf {
		done(true)
		return
	}
	p.want(arrived)
	p.waiting = append(p.waiting, proofWait{arrived, deadline, done})
}

// Ask begins a round, so its questions leave after all the requests that are dated earlier.
func (p *Prover) Ask() {
	now := p.env.Now
	if p.wanted < p.asOf || p.wanted == 0 || p.wanted == now {
		return
	}
	if p.wanted >= p.askedAt {
		p.askedAt = now
		if leader := p.wholeShelf(); leader != nil {
			p.rollCalls = append(p.rollCalls, rollCall{leader, leader.Tenure.AskAll(), now})
		}
	}
	if at, needed := p.pollAt(); needed && at <= now {
		p.polledAt = now
		p.pollingSince = cmp.Or(p.pollingSince, now)
		p.catchUp.pingAll()
	}
}

// GiveUpRollCalls is for when a voter may have died.
func (p *Prover) GiveUpRollCalls() { p.rollCalls = nil }

// pollAt is when all proxies should be asked next, unless a proof comes first.
func (p *Prover) pollAt() (at time.Duration, needed bool) {
	at = p.polledAt + p.catchUp.askAllEvery()/4
	if p.wanted < p.polledAt { // this only makes up for lost messages
		at = p.polledAt + p.catchUp.askAllEvery() + rollCallPatience
	}
	if p.pollingSince != 0 {
		at = max(at, p.polledAt+fanout.ShortPause(len(p.env.View.Proxies), p.polledAt-p.pollingSince))
	}
	if len(p.rollCalls) > 0 {
		at = max(at, p.rollCalls[0].at+rollCallPatience)
	}
	return at, p.wanted >= max(p.asOf, 1) && (p.wanted >= p.polledAt || len(p.waiting) > 0)
}

// Wake is when ask has something to do, if it will.
func (p *Prover) Wake() (at time.Duration, needed bool) {
	at, needed = p.pollAt()
	if p.wanted >= max(p.asOf, p.askedAt, 1) {
		return p.wanted + 1, true
	}
	return at, needed
}

// Advance takes the proofs that have come, and ends the waits that they cover.
func (p *Prover) Advance() {
	asOf := max(p.asOf, p.env.MostAgreed)
	for _, call := range slices.Backward(p.rollCalls) {
		if call.at > asOf && call.leader.Tenure.Attests(call.stamp) {
			asOf = call.at
		}
	}
	p.rollCalls = slices.DeleteFunc(p.rollCalls, func(call rollCall) bool {
		return call.at <= asOf || p.env.Now-call.at > time.Second || !call.leader.Open()
	})
	if asOf > p.asOf {
		p.asOf = asOf
		p.pollingSince = 0
		p.end(true, func(w proofWait) bool { return w.arrived < asOf })
	}
}

// Tick ends the waits whose time is up. At a proxy that is out of touch they end early, so that clients go elsewhere.
func (p *Prover) Tick(outOfTouch bool) {
	now := p.env.Now
	p.end(false, func(w proofWait) bool { return w.deadline <= now || outOfTouch && now-w.arrived >= CutOffAfter })
}

func (p *Prover) end(proved bool, due func(proofWait) bool) {
	var ended []proofWait
	p.waiting = slices.DeleteFunc(p.waiting, func(w proofWait) bool {
		if due(w) {
			ended = append(ended, w)
		}
		return due(w)
	})
	for _, w := range ended {
		w.done(proved)
	}
}

// Unproved is the detail of a failure for want of a proof.
const Unproved = "too few proxies answer to show that this one has missed no recovery or revocation"
