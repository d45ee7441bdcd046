package sim

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// clockSlack allows for the age of the clocks that a proxy has heard of.
const clockSlack = 2 * time.Second

// departure is what was so when an attempt left its client.
type departure struct {
	at   time.Duration
	wall object.Millis
	// ran is set if some client had been told the operation's outcome.
	ran bool
}

func (cs *clients) noteAttempt(e *clientOp, m *Machine) departure {
	if e.Op.Call != nil {
		var version uint64 // a machine that is down may start with any
		if m.Running() {
			version = cs.deploys.versions[cs.deploys.in(m.process.atlas).number]
		}
		e.oldestCode = min(e.oldestCode, version)
	}
	return departure{cs.cluster.now, cs.cluster.Wall(), e.Outcome.Status.Ran()}
}

// judge catches answers that are wrong whatever the rest of the history says.
func (cs *clients) judge(e *clientOp, sent departure, outcome object.Outcome) {
	c, date := cs.cluster, e.Op.ID.Time()
	switch status := outcome.Status; {
	case status == object.TooOld && !cs.mayBeTooOld(e):
		violate("#%d is called too old %v after the date in its ID, though receipts are kept for %v",
			e.number, time.Duration(c.Wall()-date)*time.Millisecond, c.options.Settings.Receipts)
	case status == object.Invalid && !cs.maySeemEarly(e, sent):
		violate("#%d is called invalid: %s", e.number, outcome.Detail)
	case status == object.IDReused:
		violate("#%d is said to reuse its ID", e.number)
	case status == object.NoProcedure:
		cs.judgeNoProcedure(e, sent)
	case status.Ran() && e.Op.Call != nil:
		ran, named := cs.deploys.named(outcome)
		if version, seen := cs.deploys.versions[ran.number]; named && seen && version < e.oldestCode {
			violate("#%d ran version %d of its module, and was sent only to proxies that had version %d", e.number, version, e.oldestCode)
		}
	}
}

func (cs *clients) judgeNoProcedure(e *clientOp, sent departure) {
	if _, found := cs.deploys.lacking(e.Op.Call.Function); !found {
		violate("#%d is told that there is no %s, which was never removed", e.number, e.Op.Call.Function)
	}
	if sent.ran && !cs.cluster.forgot(e.Op.ID) {
		violate("#%d has run, and its retry is told that there is no such procedure", e.number)
	}
}

// maySeemEarly reports whether a proxy may take an ID for one from the future. It knows the
// time only from messages, and those may be half a minute old.
func (cs *clients) maySeemEarly(e *clientOp, sent departure) bool {
	return e.Op.ID.Time() > sent.wall+millis(futureLimit/2) || cs.cluster.clocks.misledSince(sent.at)
}

// mayBeTooOld reports whether a receipt as old as an operation's can have been dropped.
func (cs *clients) mayBeTooOld(e *clientOp) bool {
	c, date := cs.cluster, e.Op.ID.Time()
	return date <= c.Wall()-millis(c.options.Settings.Receipts-clockSlack) || c.forgot(e.Op.ID) ||
		date <= c.clocks.exposed || c.clocks.misledSince(e.Sent) || c.clocks.mayShutOut(date)
}
