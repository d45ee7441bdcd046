package sim

import (
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
)

// clients play a workload and record what they see.
type clients struct {
	*workload
	clientOps []*clientOp // all, in the order of their first attempts
	busy      int         // operations and listings under way
	knownKeys knownKeys
	stopped   bool // no new operations
	// throttled counts the attempts that were refused because a holder was full.
	throttled int
	// idled is how long listings have paused because they had asked a proxy that is dead or has been removed.
	idled time.Duration
	// givers has the last machine to have handed each object to a courier.
	givers map[object.Key]*Machine
	// answer, if set, is told of each write as it gets its outcome.
	answer func(*object.Operation)
}

// clientOp is one operation or read, over all of its attempts.
type clientOp struct {
	history.Record
	number     int
	patient    bool // it tries until it has an outcome
	attempts   int  // under way
	mayHaveRun bool // some attempt may have taken effect unseen
	over       bool
	// oldestCode is the lowest version of the module that any of its origins had.
	oldestCode uint64
	then       func()               // is called if it succeeds
	ran        func(object.Outcome) // is called once it has an outcome
}

func newClients(c *Cluster, plan Plan) *clients {
	return &clients{workload: newWorkload(c, plan), knownKeys: knownKeys{}}
}

// start schedules the whole load. Some of it comes in clumps, because
// operations that overlap are the ones that can go wrong.
func (cs *clients) start(length time.Duration) {
	var at time.Duration
	for range cs.Operations {
		if cs.rng.chance(0.6) {
			at = cs.rng.between(0, length)
		}
		cs.later(at+cs.rng.between(0, 30*time.Millisecond), cs.any)
	}
	begin := cs.rng.between(0, length/2)
	end := begin + cs.rng.between(length/10, length/2)
	for range cs.Streak {
		cs.later(cs.rng.between(begin, end), func() { cs.send(cs.operation(cs.keys[0])) })
	}
	if cs.Rush > 0 {
		cs.rush(cs.rng.between(0, length-rushTime))
	}
	for range cs.Floods {
		cs.later(cs.rng.between(0, length), cs.flood)
	}
	for range cs.Bursts {
		cs.later(cs.rng.between(0, length), cs.burst)
	}
	if cs.Checkouts > 0 {
		cs.checkouts(length)
	}
	if cs.SellOut > 0 {
		cs.sellOut(length)
	}
	if cs.Chasers > 0 {
		cs.startChasing(length)
	}
}

const rushTime = 2 * time.Second

// rush mostly writes the one key alone. Operations with several keys are slower, and would keep the rate too low.
func (cs *clients) rush(begin time.Duration) {
	key := cs.keys[1]
	for range cs.Rush {
		cs.later(begin+cs.rng.between(0, rushTime), func() {
			if cs.rng.chance(0.02) {
				cs.send(cs.operation(key))
			} else {
				cs.send(cs.put(key, cs.newValue()))
			}
		})
	}
}

// flood sends more operations on one key at once than a round takes on. Most are calls.
func (cs *clients) flood() {
	for sent := 0; sent < 500; {
		if op := cs.operation(cs.keys[1]); op.Call != nil || cs.rng.chance(0.03) {
			cs.send(op)
			sent++
		}
	}
}

func (cs *clients) later(d time.Duration, action func()) {
	cs.cluster.After(d, func() {
		if !cs.stopped {
			action()
		}
	})
}

func (cs *clients) any() {
	switch n := cs.rng.IntN(200); {
	case n < 1:
		deploy := atlas.Command{Deploy: &atlas.Module{Name: module, Source: cs.deploys.next(cs.rng, cs.Renames).source()}}
		cs.origin("").Command(deploy, time.Second, func(node.CommandResult) {})
	case n < 3:
		cs.list(pick(cs.rng, "", keepPrefix, "once/"))
	case n < 5:
		cs.origin("").Where(cs.key(), time.Second, func(node.Location) {})
	case n < 15:
		cs.comeAndGo(cs.newKey("once/", cs.regions))
	default:
		cs.plain()
	}
}

func (cs *clients) plain() {
	if cs.rng.chance(cs.Reads) {
		cs.read(cs.key())
	} else {
		cs.send(cs.operation(cs.key()))
	}
}

// comeAndGo creates a key, deletes it for good, and looks for it afterwards.
func (cs *clients) comeAndGo(key object.Key) {
	soon := func(action func()) { cs.later(cs.rng.scale(time.Millisecond, 8*time.Second), action) }
	cs.send(cs.put(key, cs.newValue())).then = func() {
		soon(func() {
			cs.send(cs.put(key, nil)).then = func() {
				cs.knownKeys.vanished(key, cs.cluster.now)
				soon(func() { cs.read(key) })
			}
		})
	}
}

func (cs *clients) read(key object.Key) *clientOp {
	return cs.readAt(key, nil)
}

func (cs *clients) readAt(key object.Key, m *Machine) *clientOp {
	return cs.begin(history.BeginRead(key, cs.cluster.now), m)
}

func (cs *clients) send(op *object.Operation) *clientOp {
	return cs.sendAt(op, nil)
}

func (cs *clients) sendAt(op *object.Operation, m *Machine) *clientOp {
	cs.knownKeys.sent(op)
	e := cs.begin(history.Begin(op, cs.cluster.now), m)
	if cs.rng.chance(cs.Twins) {
		cs.attempt(e, cs.origin(op.Keys[0]))
	}
	return e
}

// begin makes an operation's first attempt, at a machine that it draws if none is given.
func (cs *clients) begin(record history.Record, m *Machine) *clientOp {
	e := &clientOp{Record: record, number: len(cs.clientOps), oldestCode: math.MaxUint64, patient: cs.stopped || !cs.rng.chance(cs.Impatient)}
	cs.clientOps = append(cs.clientOps, e)
	cs.busy++
	if m == nil {
		m = cs.origin(e.Op.Keys[0])
	}
	cs.attempt(e, m)
	return e
}

func (cs *clients) attempt(e *clientOp, m *Machine) {
	c := cs.cluster
	timeout := pick(cs.rng, 10*time.Second, 3*time.Second, time.Second, cs.rng.scale(5*time.Millisecond, time.Second))
	if c.options.Trace != nil {
		c.tracef("#%d to p%d %s for %v: %s", e.number, m.ID(), m, timeout, brief(e.Op))
	}
	e.attempts++
	sent := cs.noteAttempt(e, m)
	e.Op.Traced = e.number%4 == 0
	if cs.Callers > 1 {
		e.Op.Caller = object.Caller(e.number % cs.Callers)
		e.Op.Priority = object.Priority(e.number % len(object.Priorities))
	}
	origin := m.ID()
	done := func(a node.Answer) {
		if c.options.Trace != nil {
			c.tracef("#%d from p%d %s: %s", e.number, m.ID(), m, brief(a))
		}
		e.attempts--
		checkTrace(origin, a)
		if a.RetryAfter > 0 {
			cs.throttled++
		}
		if !e.over && e.Op.Writes > 0 && a.Outcome.Status == object.Succeeded && cs.rng.chance(cs.Chasers) {
			cs.chase(pick(cs.rng, e.Op.Keys[:e.Op.Writes]...), c.MachineOf(a.Holder))
		}
		if !e.over && !e.IsRead() && a.Outcome.Status.Ran() && cs.rng.chance(cs.Bystanders) {
			cs.readOthers()
		}
		cs.judge(e, sent, a.Outcome)
		cs.answered(e, a.Outcome)
	}
	if e.IsRead() {
		m.Read(e.Op.Keys[0], timeout, done)
	} else {
		m.Submit(&e.Op, timeout, done)
	}
}

func (cs *clients) answered(e *clientOp, outcome object.Outcome) {
	cs.cluster.digest.add(uint64(cs.cluster.now), uint64(e.number), uint64(outcome.Status))
	cs.judgeShortage(e, outcome)
	e.Answer(outcome, cs.cluster.now)
	e.mayHaveRun = e.mayHaveRun || !outcome.Status.Refused()
	switch {
	case e.over:
	case outcome.Status.Ran():
		cs.finish(e)
		cs.followUp(e)
	case e.attempts > 0:
	case e.patient && !cs.hopeless(e, outcome.Status):
		cs.cluster.After(cs.rng.scale(10*time.Millisecond, 500*time.Millisecond), func() { cs.attempt(e, cs.origin("")) })
	default:
		if !e.mayHaveRun {
			e.Refuse(outcome.Status)
		}
		cs.finish(e)
	}
}

// hopeless reports whether nothing promises an outcome to a client that tries again.
func (cs *clients) hopeless(e *clientOp, status object.Status) bool {
	fromTheFuture := e.Op.ID.Time() > cs.cluster.Wall()+millis(futureLimit)
	return fromTheFuture || status == object.TooOld || status == object.Invalid || status == object.NoProcedure
}

func (cs *clients) finish(e *clientOp) {
	e.over = true
	cs.busy--
}

func (cs *clients) followUp(e *clientOp) {
	for i, version := range e.Outcome.Versions {
		cs.seen[e.Keys()[i]] = version
	}
	cs.knownKeys.ran(&e.Record)
	if cs.answer != nil && e.Op.Writes > 0 {
		cs.answer(&e.Op)
	}
	if e.ran != nil {
		e.ran(e.Outcome)
	}
	if e.then != nil && e.Outcome.Status == object.Succeeded {
		e.then()
	}
	if e.Op.Writes > 0 && cs.rng.chance(cs.Echoes) {
		cs.later(cs.rng.between(0, 12*time.Second), func() { cs.echo(e) })
	}
}

// echo sends a finished operation again, or another under its ID.
func (cs *clients) echo(e *clientOp) {
	m := cs.origin("")
	if cs.rng.chance(0.9) {
		cs.attempt(e, m)
		return
	}
	impostor := cs.put(e.Op.Keys[0], cs.newValue())
	impostor.ID, impostor.Epoch = e.Op.ID, e.Op.Epoch
	m.Submit(impostor, time.Second, func(a node.Answer) {
		if a.Outcome.Status.Ran() {
			violate("another request under the ID of #%d was answered with %s", e.number, brief(a))
		}
	})
}

// unfinished describes one operation that is still under way.
func (cs *clients) unfinished() string {
	i := slices.IndexFunc(cs.clientOps, func(e *clientOp) bool { return !e.over })
	if i < 0 {
		return "a listing"
	}
	return "#" + brief(i) + " " + brief(cs.clientOps[i].Op)
}

// records is the history. A write whose outcome no client learned gets the one
// that the logs have, as if it were answered now, or else counts as refused. That
// only narrows the orders that the checker may accept, and spares it a search
// that grows exponentially with the unknown writes.
func (cs *clients) records() []history.Record {
	records := make([]history.Record, len(cs.clientOps))
	for i, e := range cs.clientOps {
		records[i] = e.Record
		if e.Op.Writes == 0 {
			continue
		}
		switch outcome, ran := cs.cluster.checker.outcome(e.Op.ID); {
		case ran && e.Outcome.Status.Refused():
			violate("#%d was refused, and ran", i)
		case !ran && e.Outcome.Status.Ran():
			violate("#%d was answered, and no log has it", i)
		case ran:
			records[i].Answer(outcome, cs.cluster.now)
		default:
			records[i].Refuse(object.Unavailable)
		}
	}
	return records
}
