package load

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	// maxOpen bounds one operation's attempts that are waiting for an answer.
	maxOpen = 4
	// The first quickTries follow a failure at once, and later ones after retryPause.
	quickTries = 4
	retryPause = 100 * time.Millisecond
)

// flight is one operation, from when it is due until its last attempt is over.
//
// It has no goroutine of its own: an overloaded sale leaves hundreds of thousands
// waiting. Each attempt borrows one, and one alarm decides when the next starts.
// Attempts stay open, so that late answers are checked too, unless another needs
// the connection: see share.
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
	alarm  *alarm
	target *endpoint // of the newest attempt
	turns  int       // times that it turned to another proxy
	stay   bool      // the next attempt goes to target again
	failed bool      // some attempt has, since the newest was opened
	// notBefore honours Retry-After.
	notBefore           time.Duration
	left                time.Duration // when the first attempt did
	open                []*try        // the attempts that are not over
	attempts, throttled int
	longest             time.Duration // of the attempts
	unsure              bool          // some attempt may have taken effect
	detail              string        // of the newest failure
	heldBack            bool          // the generator kept some attempt waiting
	over                bool
}

// ending is how the wait for an operation ended.
type ending struct {
	status object.Status // a refusal only if every attempt was refused
	detail string
	at     time.Duration
	faulty bool // a procedure had an error
	// admitted is how long the attempt took that was answered.
	admitted time.Duration
}

// fly starts an operation, and lends its goroutine to the first attempt.
func (d *Driver) fly(ctx context.Context, op *workload.Op, due time.Duration, rules Rules, ended func(*flight, ending)) {
	f := &flight{Driver: d, ctx: ctx, op: op, rules: rules, due: due, ended: ended}
	f.unsure = op.ID != (object.OpID{})
	if !f.unsure && !op.IsRead() {
		op.ID = newID()
	}
	d.flying.Add(1)
	now := d.Now()
	f.mu.Lock()
	f.record = history.Begin(op.Running(), now)
	f.left = now
	f.wakeAt(now + rules.Silence)
	first := f.aim(now)
	if op.Duplicate {
		second := &try{to: d.routes.turn(op.Region, 1, first.to, now), ready: now}
		f.open = append(f.open, second)
		go f.start(second)
	}
	f.mu.Unlock()
	f.start(first)
}

// loyalty is how long loading stays with a proxy that serves nothing. A starved one may divert its clients for good.
const loyalty = 5 * time.Second

// loyal reports whether only the operation's own proxy will do.
func (f *flight) loyal(now time.Duration) bool {
	if !f.rules.loyal {
		return false
	}
	served := time.Duration(f.routes.usual(f.op, true, now).heard.Load())
	return now-max(served, f.rules.loyalSince) < loyalty
}

// aim opens an attempt, and chooses its proxy.
func (f *flight) aim(now time.Duration) *try {
	switch {
	case f.target == nil:
		f.target = f.routes.usual(f.op, f.loyal(now), now)
	case !f.stay && !f.loyal(now):
		f.turns++
		f.target = f.routes.turn(f.op.Region, f.turns, f.target, now)
	}
	f.stay, f.failed = false, false
	f.attempts++
	t := &try{to: f.target, ready: now}
	if f.attempts > 1 {
		t.overdue = now-f.due >= f.rules.Silence
		t.late = now-f.due >= stuckAfter
	}
	f.open = append(f.open, t)
	return t
}

// queued counts the open attempts that have yet to depart.
func (f *flight) queued() (n int) {
	for _, t := range f.open {
		if !t.departed {
			n++
		}
	}
	return n
}

// supersede offers the connections of the attempts under way to any that lack one.
func (f *flight) supersede() {
	for _, t := range f.open {
		if t.interrupt != nil {
			t.share.supersede(t)
		}
	}
}

// start sends an attempt as soon as it has a slot.
func (f *flight) start(t *try) {
	t.share = f.budget.shareFor(f.op)
	t.share.admit(t, f.Now, func(waited bool) { f.depart(t, waited) })
}

// depart makes an attempt that has its slot.
func (f *flight) depart(t *try, waited bool) {
	now, ctx := f.Now(), context.Background()
	f.mu.Lock()
	needless := f.over && (waited || f.attempts > 1)
	if !f.over {
		f.wakeAt(now + f.rules.Silence)
		f.heldBack = f.heldBack || now-t.ready > retryPause
	}
	if waited && f.attempts == 1 {
		f.left = now
	}
	if _, ok := f.config.System.(Interruptible); ok {
		ctx, t.interrupt = context.WithCancel(ctx)
	}
	t.departed = true
	t.sent = t.interrupt == nil
	t.left.Store(int64(now))
	f.mu.Unlock()

	reply := Reply{Outcome: object.Outcome{Status: object.Unavailable}}
	if !needless {
		reply = f.send(ctx, t)
	}
	f.hear(t, reply, ctx.Err() != nil && !reply.Status.Ran())
}

func (f *flight) send(ctx context.Context, t *try) (reply Reply) {
	to := t.to
	var oneWay time.Duration
	if f.config.Delays {
		oneWay = world.RTT(f.op.Region, to.region) / 2
	}
	time.Sleep(oneWay)
	if system, ok := f.config.System.(Interruptible); ok {
		reply = system.AttemptUntil(ctx, to.address, f.op, t.overdue, func(queued time.Duration) { f.sending(t, queued) })
	} else {
		reply = f.config.System.Attempt(to.address, f.op)
	}
	if status := reply.Status; status.Ran() || status == object.Overloaded {
		to.trust(f.Now())
		f.routes.learn(f.op, reply.Holder)
	} else if ctx.Err() == nil {
		f.routes.suspect(to, f.rules.Silence, f.Now())
	}
	time.Sleep(oneWay)
	return reply
}

func (f *flight) sending(t *try, queued time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	t.sent = true
	t.left.Add(int64(queued))
	f.heldBack = f.heldBack || queued > retryPause
}

func (f *flight) hear(t *try, reply Reply, interrupted bool) {
	now := f.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	t.share.release(t)
	f.open = slices.DeleteFunc(f.open, func(other *try) bool { return other == t })
	f.longest = max(f.longest, now-t.leftAt())
	f.record.Answer(reply.Outcome, now)
	f.unsure = f.unsure || !reply.Status.Refused()
	f.heldBack = f.heldBack || interrupted
	switch {
	case interrupted: // no failure of the proxy's, so the next attempt comes no sooner
		f.interrupted.Add(1)
	case f.over:
	case reply.Status.Ran() && now <= f.due+f.rules.Timeout:
		f.end(ending{status: reply.Status, detail: reply.Detail, at: now, faulty: reply.Error, admitted: now - t.leftAt()})
	case reply.Status.Ran():
		f.end(ending{status: object.TimedOut, detail: reply.Detail, at: now})
	default:
		f.fail(t.to, reply, now)
	}
	f.landIfDone()
}

// fail sets the time of the next attempt. A 429 is about the objects and not the
// proxy, so the shopper stays.
func (f *flight) fail(from *endpoint, reply Reply, now time.Duration) {
	f.detail, f.failed = reply.Detail, true
	f.recorder.add(func() { f.noteFailure(reply.Outcome) })
	if reply.Status == object.Overloaded {
		f.throttled++
		f.stay = from == f.target
	}
	pause := min(reply.RetryAfter, cmp.Or(f.rules.longestPause, reply.RetryAfter))
	if f.rules.Callers == Rude && pause > 0 {
		pause = retryPause
	}
	if f.attempts >= quickTries {
		pause = max(pause, retryPause)
	}
	f.notBefore = max(f.notBefore, now+pause)
	f.wakeAt(f.notBefore)
}

func (f *flight) wakeAt(at time.Duration) {
	f.alarm.cancel()
	f.alarm = f.alarms.set(min(at, f.due+f.rules.Timeout), f.Now, f.wake)
}

func (f *flight) wake() {
	now := f.Now()
	f.mu.Lock()
	throttled := f.stay
	next := f.next(now)
	f.mu.Unlock()
	switch {
	case next == nil:
	case throttled:
		f.throttledValve.add(func() { f.workerPool.do(func() { f.start(next) }) })
	case next.late:
		f.lateValve.add(func() { f.workerPool.do(func() { f.start(next) }) })
	default:
		f.start(next)
	}
}

// next decides, after a failure or a silence, whether to try again and where.
func (f *flight) next(now time.Duration) *try {
	switch {
	case f.over:
	case now >= f.due+f.rules.Timeout || f.ctx.Err() != nil:
		f.giveUp(now)
	case now < f.notBefore:
		f.wakeAt(f.notBefore)
	case f.queued() > 0: // its departure sets the alarm again
		f.wakeAt(f.due + f.rules.Timeout)
	case !f.failed && now < f.copyAt():
		f.wakeAt(f.copyAt())
	case len(f.open) >= maxOpen || len(f.open) > 0 && f.loyal(now):
		f.wakeAt(now + f.rules.Silence)
		f.supersede()
	default:
		f.wakeAt(f.due + f.rules.Timeout)
		if len(f.open) > 0 {
			f.routes.suspect(f.target, f.rules.Silence, now)
			f.supersede()
		}
		return f.aim(now)
	}
	return nil
}

// copyAt is when the newest attempt will have met with enough silence.
func (f *flight) copyAt() time.Duration {
	if len(f.open) == 0 {
		return 0
	}
	newest := f.open[len(f.open)-1]
	since := newest.silentSince()
	if f.rules.Callers == Loyal {
		since = min(max(since, time.Duration(newest.to.heard.Load())), since+Loyalty-f.rules.Silence)
	}
	return since + f.rules.Silence
}

func (f *flight) giveUp(now time.Duration) {
	status := object.Unavailable
	if f.unsure || len(f.open) > f.queued() {
		status = object.TimedOut
	}
	f.end(ending{status: status, detail: f.detail, at: now})
	f.landIfDone()
}

func (f *flight) end(how ending) {
	f.over = true
	f.alarm.cancel()
	f.supersede()
	for _, t := range f.open {
		f.heldBack = f.heldBack || !t.departed && how.at-t.ready > retryPause
		if t.departed {
			f.longest = max(f.longest, how.at-t.leftAt())
		}
	}
	f.ended(f, how)
}

func (f *flight) landIfDone() {
	if !f.over || len(f.open) > 0 {
		return
	}
	if !f.unsure {
		f.record.Refuse(object.Unavailable)
	}
	f.recorder.add(func() { f.land(f.op, &f.record) })
}
