package load

import (
	"context"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/lab/history"
	"github.com/halden-market/fletch/internal/lab/workload"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/world"
)

const (
	// maxOpen bounds one operation's attempts that are waiting for an answer.
	maxOpen = 4
	// The first quickTries follow a failure at once, and later ones after breather.
	quickTries = 4
	breather   = 100 * time.Millisecond
)

// flight is one operation, from when it is due until its last attempt is over.
//
// It has no goroutine of its own: an overloaded sale leaves hundreds of thousands
// waiting. Each attempt borrows one, and one timer decides when the next starts.
// Attempts are never cancelled, so that late answers are checked too.
type flight struct {
	*Driver
	ctx   context.Context
	op    *workload.Op
	rules Rules
	due   time.Duration
	// ended is called once, under mu, when the shopper stops waiting.
	ended func(*flight, ending)

	mu     sync.Mutex
	record history.Record
	timer  *time.Timer
	target *endpoint // of the newest attempt
	turns  int       // times that it turned to another proxy
	stay   bool      // the next attempt goes to target again
	// notBefore honours Retry-After.
	notBefore time.Duration
	left      time.Duration // when the first attempt did
	// open counts the attempts that are not over, and queued those of them that
	// have yet to depart.
	open, queued        int
	attempts, throttled int
	unsure              bool   // some attempt may have taken effect
	detail              string // of the newest failure
	heldBack            bool   // the generator kept some attempt waiting
	over                bool
}

// ending is how the wait for an operation ended.
type ending struct {
	status object.Status // a refusal only if every attempt was refused
	detail string
	at     time.Duration
}

// fly starts an operation, and lends its goroutine to the first attempt.
func (d *Driver) fly(ctx context.Context, op *workload.Op, due time.Duration, rules Rules, ended func(*flight, ending)) {
	f := &flight{Driver: d, ctx: ctx, op: op, rules: rules, due: due, ended: ended}
	if f.unsure = op.ID != (object.OpID{}); !f.unsure && !op.IsRead() {
		op.ID = newID()
	}
	d.flying.Add(1)
	now := d.Now()
	f.mu.Lock()
	f.record, f.left = history.Begin(&op.Operation, now), now
	f.timer = time.AfterFunc(rules.Silence, f.wake)
	first := f.aim(now)
	if op.Duplicate {
		second := d.routes.turn(op.Region, 1, first, now)
		f.open, f.queued = f.open+1, f.queued+1
		go f.attempt(second, now)
	}
	f.mu.Unlock()
	f.attempt(first, now)
}

// aim opens an attempt, and chooses its proxy.
func (f *flight) aim(now time.Duration) *endpoint {
	switch {
	case f.target == nil:
		f.target = f.routes.usual(f.op, f.rules.loyal, now)
	case !f.stay && !f.rules.loyal:
		f.turns++
		f.target = f.routes.turn(f.op.Region, f.turns, f.target, now)
	}
	f.stay = false
	f.open, f.queued, f.attempts = f.open+1, f.queued+1, f.attempts+1
	return f.target
}

func (f *flight) attempt(to *endpoint, since time.Duration) {
	slots := f.budget.slotsFor(f.op)
	if slots.take(func() { f.depart(to, slots, since, true) }) {
		f.depart(to, slots, since, false)
	}
}

// depart makes an attempt that has its slot, and that has been ready since some time.
func (f *flight) depart(to *endpoint, slots *slots, since time.Duration, waited bool) {
	now := f.Now()
	f.mu.Lock()
	f.queued--
	needless := f.over && (waited || f.attempts > 1)
	if !f.over {
		f.wakeAt(now+f.rules.Silence, now)
		f.heldBack = f.heldBack || now-since > breather
	}
	if waited && f.attempts == 1 {
		f.left = now
	}
	f.mu.Unlock()

	reply := Reply{Outcome: object.Outcome{Status: object.Unavailable}}
	if !needless {
		reply = f.send(to)
	}
	slots.give()
	f.hear(to, reply)
}

func (f *flight) send(to *endpoint) Reply {
	var oneWay time.Duration
	if f.config.Delays {
		oneWay = world.RTT(f.op.Region, to.region) / 2
	}
	time.Sleep(oneWay)
	reply := f.config.System.Attempt(to.address, f.op)
	if status := reply.Status; status.Ran() || status == object.Overloaded {
		to.trust(f.Now())
	} else {
		f.routes.suspect(to, f.rules.Silence, f.Now())
	}
	time.Sleep(oneWay)
	return reply
}

func (f *flight) hear(from *endpoint, reply Reply) {
	now := f.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open--
	f.record.Answer(reply.Outcome, now)
	f.unsure = f.unsure || !reply.Status.Refused()
	switch {
	case f.over:
	case reply.Status.Ran() && now <= f.due+f.rules.Patience:
		f.end(ending{reply.Status, reply.Detail, now})
	case reply.Status.Ran():
		f.end(ending{object.TimedOut, reply.Detail, now})
	default:
		f.fail(from, reply, now)
	}
	f.landIfDone()
}

// fail sets the time of the next attempt. A 429 is about the objects and not the
// proxy, so the shopper stays.
func (f *flight) fail(from *endpoint, reply Reply, now time.Duration) {
	f.detail = reply.Detail
	f.scribe.add(func() { f.noteFailure(reply.Outcome) })
	if reply.Status == object.Overloaded {
		f.throttled++
		f.stay = from == f.target
	}
	pause := reply.RetryAfter
	if f.attempts >= quickTries {
		pause = max(pause, breather)
	}
	f.notBefore = max(f.notBefore, now+pause)
	f.wakeAt(f.notBefore, now)
}

func (f *flight) wakeAt(at, now time.Duration) { f.timer.Reset(min(at, f.due+f.rules.Patience) - now) }

func (f *flight) wake() {
	now := f.Now()
	f.mu.Lock()
	throttled := f.stay
	next := f.next(now)
	f.mu.Unlock()
	switch {
	case next == nil:
	case throttled:
		f.valve.add(func() { f.crew.do(func() { f.attempt(next, now) }) })
	default:
		f.attempt(next, now)
	}
}

// next decides, after a failure or a silence, whether to try again and where.
func (f *flight) next(now time.Duration) *endpoint {
	switch {
	case f.over:
	case now >= f.due+f.rules.Patience || f.ctx.Err() != nil:
		f.giveUp(now)
	case now < f.notBefore:
		f.wakeAt(f.notBefore, now)
	case f.queued > 0: // its departure sets the timer again
		f.wakeAt(f.due+f.rules.Patience, now)
	case f.open >= maxOpen || f.open > 0 && f.rules.loyal:
		f.wakeAt(now+f.rules.Silence, now)
	default:
		f.wakeAt(f.due+f.rules.Patience, now)
		if f.open > 0 {
			f.routes.suspect(f.target, f.rules.Silence, now)
		}
		return f.aim(now)
	}
	return nil
}

func (f *flight) giveUp(now time.Duration) {
	status := object.Unavailable
	if f.unsure || f.open > f.queued {
		status = object.TimedOut
	}
	f.end(ending{status, f.detail, now})
	f.landIfDone()
}

func (f *flight) end(how ending) {
	f.over = true
	f.timer.Stop()
	f.ended(f, how)
}

func (f *flight) landIfDone() {
	if !f.over || f.open > 0 {
		return
	}
	if !f.unsure {
		f.record.Refuse(object.Unavailable)
	}
	f.scribe.add(func() { f.land(f.op, &f.record) })
}
