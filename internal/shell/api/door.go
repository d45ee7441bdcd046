package api

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	systemclock "github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/xp"
)

const (
	// PerPoll is the most operations that may start between two polls, and fewestPerPoll the least.
	PerPoll       = 64
	fewestPerPoll = 4
	// longestPoll is how long the polls of a full proxy should take. A checkout waits for about ten of them,
	// at several proxies. Shorter ones would make smaller batches, and so cost more for each operation.
	longestPoll = admission.Target / 4
	// DoorPatience is how long one may wait at the door. It leaves time for an answer before its client sends a copy.
	DoorPatience = admission.Patience / 2
	// paceMemory is about how many polls their length is averaged over.
	paceMemory = 8
)

// door admits as much new work as the proxy has time for, without being told how much that is.
//
// Go's poller serves all files in the order in which they became ready. An alarm that is due at once goes to
// the back of that line. When it rings, the peers, the disk and the answers have all had their turn, and a
// few more operations may start. So work that is under way always comes first, and new work gets
// exactly the time that is left, also on a machine that is shared.
//
// How many may start decides only how long a poll takes, and follows that. It cannot cut to no purpose: with
// fewer the polls come sooner, and a proxy at which anybody waits is never idle. High priority is not held
// to it, so a proxy's own shoppers can still buy while its time goes to the work of others.
//
// Invariant: the alarm is set while half of the quota is used, and so while anyone waits.
type door struct {
	round   func()
	mu      sync.Mutex
	quota   Quota
	armed   bool
	refused int
	untold  []untold
	turns   admission.Turns
	line    admission.Line[chan<- verdict]
	alarm   interface {
		After(time.Duration)
		Close()
	}
	setAt  time.Duration // when the alarm last was
	closed bool
}

// Quota is how many operations may start between two polls. The lab's timed simulator uses it too.
type Quota struct {
	started int           // since the last poll
	held    [3]float64    // how much of PerPoll is withheld
	poll    time.Duration // how long one has lately taken
}

func (q *Quota) size(p object.Priority) float64 { return PerPoll - q.held[p] }

// HasRoom reports whether another operation may start before the next poll.
func (q *Quota) HasRoom(p object.Priority) bool { return float64(q.started) < q.size(p) }

// Start counts an operation, and reports whether it is time to ask for a poll.
func (q *Quota) Start() (pollDue bool) {
	q.started++
	return float64(q.started) >= q.size(object.Low)/2
}

var xpPolls = [3]time.Duration{time.Hour, xp.Ms("PN", 50), xp.Ms("PL", 20)}

// Polled renews the quota, given how long ago the poll was asked for.
func (q *Quota) Polled(took time.Duration) {
	q.poll += (took - q.poll) / paceMemory
	for p := range object.Priority(3) {
		change := min(max(float64(xpPolls[p])/float64(took+1), 0.5), 1.1)
		q.held[p] = PerPoll - min(max(q.size(p)*change, fewestPerPoll), PerPoll)
	}
	q.started = 0
}

// Gap is the time in which the line moves up by one.
func (q *Quota) Gap(p object.Priority) time.Duration {
	return time.Duration(float64(q.poll) / q.size(p))
}

var xpAsk, xpDoor = xp.Names("ask"), xp.Names("door")
var xpShort = [3]time.Duration{DoorPatience, xp.Ms("DN", 80), xp.Ms("DL", 10)}
var xpWaits = [3]time.Duration{DoorPatience, DoorPatience, xp.Ms("LOWWAIT", 150)}
var xpPoll = xp.Ms("POLL", 12)
var xpRefuse = int(xp.Num("REFUSE", 9))
var xpLastHigh atomic.Int64

// xpPlaying is false while the lab loads and audits, since it then makes no checkouts.
func xpPlaying(p object.Priority) bool {
	return systemclock.Mono()-time.Duration(xpLastHigh.Load()) < 300*time.Millisecond
}

// verdict is what becomes of a request at the door.
type verdict struct {
	refused    bool
	retryAfter time.Duration
}

// atDoor makes a handler's requests pass the door. Usual is their priority, unless a module or the caller says otherwise.
func (s *Server) atDoor(usual object.Priority, handle handler) handler {
	return func(x *exchange) *problem {
		if p := x.parsePriority(); p != nil {
			return p
		}
		claim := admission.Claim{Priority: max(s.priorityOf(x, usual), x.priority), Caller: x.caller(), User: x.identity != nil, Cost: admission.ReadCost}
		if !x.IsGet() {
			claim.Cost = admission.WriteCost + admission.Bytes(min(max(x.Request.Header.ContentLength(), 0), maxTxnBody))
		}
		if claim.Priority == object.High {
			xpLastHigh.Store(int64(systemclock.Mono()))
		}
		xp.Add(xpAsk[claim.Priority], 1)
		if b, ok := s.backend.(interface{ Shedding() bool }); ok && b.Shedding() {
			xp.Add("shed", 1)
			x.conn.socket.credit = operationCredit
			return fromRequest(object.Unavailable, "this proxy holds a sale; use another", true)
		}
		if xpRefuse <= int(claim.Priority) && xpPlaying(claim.Priority) {
			x.conn.socket.credit = operationCredit
			p := overloaded.because(doorFull)
			p.retryAfter = 40 * time.Second
			return p
		}
		if v := s.door.pass(claim); v.refused {
			xp.Add(xpDoor[claim.Priority], 1)
			x.conn.socket.credit = operationCredit // it has been paced like an operation
			p := overloaded.because(doorFull)
			p.retryAfter = v.retryAfter
			return p
		}
		return handle(x)
	}
}

// priorityOf is the declared priority of the procedure that a request calls, or else the usual.
func (s *Server) priorityOf(x *exchange, usual object.Priority) object.Priority {
	if declared, is := s.rules.current().priorities[x.name()]; is && bytes.HasPrefix(x.URI().PathOriginal(), []byte("/v1/call/")) {
		return declared
	}
	return usual
}

func (x *exchange) parsePriority() *problem {
	text := x.header("Fletch-Priority")
	if len(text) == 0 {
		return nil
	}
	priority, known := object.ParsePriority(string(text))
	if !known {
		return invalid.because("Fletch-Priority is high, normal or low, not %.40q", text)
	}
	x.priority = priority
	return nil
}

// pass returns when it is a request's turn, or that has not come in time.
func (d *door) pass(claim admission.Claim) verdict {
	d.mu.Lock()
	now := systemclock.Mono()
	if d.hasRoom(claim.Priority) {
		d.start()
		d.mu.Unlock()
		return verdict{}
	}
	told := make(chan verdict, 1)
	if d.line.TurnsAway(claim, xpShort[claim.Priority], d.quota.Gap(claim.Priority), now) {
		d.refuse(told, claim.Priority, now)
	} else {
		d.line.Add(admission.Waiter[chan<- verdict]{Claim: claim, Since: now, Deadline: now + xpWaits[claim.Priority], Request: told})
	}
	d.mu.Unlock()
	return <-told
}

type untold struct {
	told     chan<- verdict
	priority object.Priority
}

var xpRefusals, xpNormal, xpLifo = int(xp.Num("K", 160)), int(xp.Num("NF", 16)), xp.Num("LIFO", 1) > 0

func (d *door) refuse(told chan<- verdict, priority object.Priority, now time.Duration) {
	if d.refused >= xpRefusals && !d.closed {
		d.untold = append(d.untold, untold{told, priority})
		return
	}
	d.refused++
	told <- verdict{refused: true, retryAfter: d.turns.Give(priority, now)}
	if d.refused >= xpRefusals/2 {
		d.arm()
	}
}

func (d *door) hasRoom(priority object.Priority) bool { return d.closed || d.quota.HasRoom(priority) }

func (d *door) start() {
	d.turns.Count(systemclock.Mono())
	if d.quota.Start() {
		d.arm()
	}
}

func (d *door) arm() {
	if d.armed || d.closed {
		return
	}
	if d.alarm == nil {
		alarm, err := systemclock.NewAlarm()
		if err != nil { // no file is to be had just now
			d.quota.started = 0
			return
		}
		d.alarm = alarm
		go alarm.Run(func() {
			if d.round != nil {
				d.round()
			}
			d.polled(systemclock.Mono())
		})
	}
	d.armed = true
	d.setAt = systemclock.Mono()
	d.alarm.After(0)
}

func (d *door) polled(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.quota.Polled(now - d.setAt)
	d.armed = false
	xp.Mean("poll", float64((now - d.setAt).Milliseconds()))
	xp.Mean("quota", d.quota.size(object.Low))
	xp.Mean("quotaN", d.quota.size(object.Normal))
	d.admit()
	for _, late := range d.line.Expire(DoorPatience, false, now) {
		d.untold = append(d.untold, untold{late.Request, late.Priority})
	}
	xp.Mean("untold", float64(len(d.untold)))
	for d.refused = 0; d.refused < xpRefusals && len(d.untold) > 0; {
		var last untold
		if xpLifo {
			last, d.untold = d.untold[len(d.untold)-1], d.untold[:len(d.untold)-1]
		} else {
			last, d.untold = d.untold[0], d.untold[1:]
		}
		d.refuse(last.told, last.priority, now)
	}
}

func (d *door) admit() {
	for d.line.Len() > 0 && d.hasRoom(d.line.Highest()) {
		d.line.Next().Request <- verdict{}
		d.start()
	}
}

// close lets everyone through from now on.
func (d *door) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.alarm != nil && !d.closed {
		d.alarm.Close()
	}
	d.closed = true
	d.admit()
}
