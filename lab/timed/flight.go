package timed

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// How a shopper retries. These follow packages load and rest.
const (
	silence      = time.Second // before another proxy is tried as well
	avoidFor     = 2 * time.Second
	maxOpen      = 4
	quickTries   = 4
	breather     = 100 * time.Millisecond
	answerWithin = 11 * time.Second
)

// flight is one operation, from when it is due until its last attempt is over.
type flight struct {
	*shoppers
	op      *workload.Op
	request *object.Operation // what the API makes of op
	due     time.Duration
	ended   func(*flight, object.Status) // called once, when the shopper stops waiting

	record history.Record
	target *member // of the newest attempt
	turns  int     // times that it turned to another proxy
	stay   bool    // the next attempt goes to target again

	open                []*attempt
	wakeAt, notBefore   time.Duration
	attempts, throttled int
	longest             time.Duration // of the attempts
	admitted            time.Duration // the one that was answered
	unsure              bool          // some attempt may have taken effect
	over                bool
	trace               *trace // nil unless it is traced
}

// attempt is one request. The shopper's region has it until it is sent and once it is
// back, and the proxy's in between, when the shopper touches only watched.
type attempt struct {
	flight  *flight
	to      *member
	sent    time.Duration
	watched bool // its timeout is in the queue

	position   int // in process.open
	outcome    object.Outcome
	retryAfter time.Duration
	holder     string // the name of the one to go to next time, if any
}

func (s *shoppers) fly(op *workload.Op, due time.Duration, trace *trace, ended func(*flight, object.Status)) {
	now := s.region.now
	f := &flight{shoppers: s, op: op, due: due, ended: ended, trace: trace}
	f.unsure = op.ID != object.OpID{}
	if !f.unsure && !op.IsRead() {
		op.ID = object.NewOpID(wall(now), s.region.rand.Uint64(), s.region.rand.Uint64())
	}
	f.record = history.Begin(op.Running(), now)
	f.request = authenticated(op)
	s.flying++
	f.target = s.routes.usual(op)
	f.try()
	if op.Duplicate {
		f.send(s.routes.turn(1, f.target))
	}
}

func (f *flight) try() {
	f.attempts++
	f.send(f.target)
	f.setAlarm(f.region.now + silence)
}

func (f *flight) send(to *member) {
	r := f.region
	a := &attempt{flight: f, to: to, sent: r.now}
	f.open = append(f.open, a)
	f.trace.sent(a)
	r.schedule(to.region, r.now+r.oneWay[to.region.index]+r.draw(hopDelay), (*request)(a))
}

// request is an attempt's arrival at its proxy.
type request attempt

func (r *request) happen() {
	if a := (*attempt)(r); a.to.process == nil {
		a.fail(object.Unavailable, "connection refused")
	} else {
		a.to.process.accept(a)
	}
}

func (a *attempt) fail(status object.Status, detail string) {
	a.outcome = object.Outcome{Status: status, Detail: detail}
	a.sendBack(a.to.region.now)
}

// setAnswer keeps what the API would say of an answer.
func (a *attempt) setAnswer(answer node.Answer) {
	a.outcome = answer.Outcome
	if holder := a.to.process.atlas.Proxy(answer.Holder); answer.Direct && holder != nil {
		a.holder = holder.Name
	}
	if status := a.outcome.Status; (status == object.Overloaded || status == object.Unavailable) && !answer.RetryAtOnce {
		a.retryAfter = answer.RetryAfter.Truncate(time.Second) + time.Second
	}
}

func (a *attempt) sendBack(at time.Duration) {
	here, home := a.to.region, a.flight.region
	here.schedule(home, at+here.oneWay[home.index]+here.draw(hopDelay), (*response)(a))
}

type response attempt

func (r *response) happen() { r.flight.hear((*attempt)(r), r.outcome, r.retryAfter) }

func (f *flight) hear(a *attempt, outcome object.Outcome, retryAfter time.Duration) {
	i := slices.Index(f.open, a)
	if i < 0 {
		return
	}
	f.open = slices.Delete(f.open, i, i+1)
	now, status := f.region.now, outcome.Status
	if status.Ran() || status == object.Overloaded {
		f.routes.trust(a.to)
		if f.cluster.layout.Direct && f.op.Kind != workload.Create {
			f.routes.holders.Learn(string(f.op.Keys[0]), a.holder)
		}
	} else {
		f.routes.suspect(a.to)
	}
	f.longest = max(f.longest, now-a.sent)
	f.trace.answered(a, outcome, now)
	f.record.Answer(outcome, now)
	f.unsure = f.unsure || !status.Refused()
	switch {
	case f.over:
	case status.Ran():
		f.admitted = now - a.sent
		f.end(status)
	default:
		f.fail(a.to, outcome, retryAfter)
	}
	f.landIfDone()
}

// fail sets the time of the next attempt. A 429 is about the objects and not the
// proxy, so the shopper stays.
func (f *flight) fail(at *member, outcome object.Outcome, pause time.Duration) {
	f.noteFailure(outcome)
	if outcome.Status == object.Overloaded {
		f.throttled++
		f.stay = at == f.target
	}
	if f.cluster.config.Callers == load.Rude && pause > 0 {
		pause = breather
	}
	if f.attempts >= quickTries {
		pause = max(pause, breather)
	}
	f.notBefore = max(f.notBefore, f.region.now+pause)
	f.setAlarm(f.notBefore)
}

func (f *flight) setAlarm(at time.Duration) {
	f.wakeAt = min(at, f.due+report.Timeout)
	f.region.queue.push(f.wakeAt, f)
}

// happen decides, after a failure or a silence, whether to try again and where.
func (f *flight) happen() {
	f.watchAttempts()
	switch now := f.region.now; {
	case f.over || now != f.wakeAt:
	case now >= f.due+report.Timeout:
		f.giveUp()
	case now < f.notBefore:
		f.setAlarm(f.notBefore)
	case len(f.open) >= maxOpen || len(f.open) > 0 && f.loyal():
		f.setAlarm(now + silence)
	case now < f.loyalUntil():
		f.setAlarm(f.loyalUntil())
	default:
		f.retry()
	}
}

// loyalUntil is when a loyal caller's proxy will have shown no life for long enough, while an attempt is open there.
func (f *flight) loyalUntil() time.Duration {
	i := slices.IndexFunc(f.open, func(a *attempt) bool { return a.to == f.target })
	if f.cluster.config.Callers != load.Loyal || i < 0 {
		return 0
	}
	return min(f.routes.of(f.target).heard+silence, f.open[i].sent+load.Loyalty)
}

// loyal reports whether it must keep to its own proxy, because that decides where objects start.
func (f *flight) loyal() bool { return f.op.Kind == workload.Create }

func (f *flight) retry() {
	if len(f.open) > 0 {
		f.routes.suspect(f.target)
	}
	if !f.stay && !f.loyal() {
		f.turns++
		f.target = f.routes.turn(f.turns, f.target)
	}
	f.stay = false
	f.noteRetry(f.op)
	f.try()
}

// watchAttempts sets timeouts only now, since nearly all attempts end before the first alarm.
func (f *flight) watchAttempts() {
	for _, a := range f.open {
		if !a.watched {
			a.watched = true
			f.region.queue.push(a.sent+answerWithin, action(func() {
				f.hear(a, object.Outcome{Status: object.TimedOut, Detail: "no answer on the connection"}, 0)
			}))
		}
	}
}

func (f *flight) giveUp() {
	if f.unsure || len(f.open) > 0 {
		f.end(object.TimedOut)
	} else {
		f.end(object.Unavailable)
	}
	f.landIfDone()
}

func (f *flight) end(status object.Status) {
	f.over = true
	for _, a := range f.open {
		f.longest = max(f.longest, f.region.now-a.sent)
	}
	f.ended(f, status)
}

func (f *flight) landIfDone() {
	if !f.over || len(f.open) > 0 {
		return
	}
	if !f.unsure {
		f.record.Refuse(object.Unavailable)
	}
	f.land(f.op, &f.record)
}
