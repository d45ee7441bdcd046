package recovery

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// partBytes bounds the log entries of a plan.
	partBytes = 256 << 10
	// arrowBytes is about what a name or a forward adds to one, beside its key.
	arrowBytes = 16
	// namesPerTick bounds one round of the core, during which a leader sends no heartbeat.
	// It is not scaled, since at a few names a tick a recovery would take minutes.
	namesPerTick = 8 << 10
)

// Loader puts a recovery's plan into the log of its hidden successor, during one term. It does nothing in any other shelf.
//
// The log has the buckets first, and then the names in order. Each part says through which name it goes, and
// the last has the report's sources. That is all that the next leader needs to go on.
type Loader struct {
	env    *env.Env
	leader *custody.Leader

	reader  *reader  // nil until the atlas has the inputs, and once the last part is proposed
	planner *planner // nil until the summaries have come
	spoiled bool     // the inputs are of no use
}

// NewLoader returns the loader for a leader's term.
func NewLoader(e *env.Env, leader *custody.Leader) *Loader { return &Loader{env: e, leader: leader} }

// Hear takes a page of an inventory.
func (l *Loader) Hear(m *wire.Inventory) {
	if l.reader != nil {
		l.reader.onPage(m)
	}
}

// Tick proposes the next part if it can be made, and asks for the pages that are due.
func (l *Loader) Tick() {
	inputs, loaded := l.env.View.Shelf(l.leader.ID()).Inputs, l.leader.Draft.Recovery
	if inputs == nil || loaded.Complete() || l.spoiled {
		l.reader = nil
		return
	}
	if l.reader == nil {
		l.reader = newReader(l.env, l.leader.ID(), inputs, loaded.Reached())
	}
	if l.planner == nil {
		l.beginPlan(inputs)
	}
	if room := l.leader.Bulk.Room(l.leader.ID()); l.planner != nil && room > 0 && l.leader.Tenure.MayLoad() {
		l.load(nextPart(l.leader.Draft, l.planner, l.reader, min(room, l.env.Scale.Of(partBytes))))
	}
	l.reader.ask()
	l.spoiled = l.spoiled || l.reader.gone()
}

func (l *Loader) beginPlan(inputs *atlas.Inputs) {
	summaries := l.reader.summaries()
	if summaries == nil {
		return
	}
	for _, s := range l.env.View.Shelves[:inputs.Newest] {
		if s.State == atlas.Retired && summaries[s.ID] == nil { // before the cut, so its marks are final
			summaries[s.ID] = &shelf.Summary{Taken: s.Took}
		}
	}
	var err error
	if l.planner, err = newPlanner(l.leader.ID(), inputs, summaries); err != nil {
		l.env.Log.Warn("a recovery needs a new cut", "successor", l.leader.ID(), "error", err)
		l.spoiled = true
		return
	}
	l.planner.erasures = l.env.View.Erasures
}

// nextPart makes the part of a plan that follows those in a state. It returns nil if a page must come first.
func nextPart(loaded *shelf.State, plan *planner, names *reader, limit int) *shelf.Revival {
	if loaded.Recovery == nil {
		return plan.buckets()
	}
	part := &shelf.Revival{}
	for n, bytes := 0, 0; n < namesPerTick && bytes < limit; n++ {
		records := names.next()
		if len(records) == 0 {
			break
		}
		objects, arrows := len(part.Objects), len(part.Names)+len(part.Forwards)
		plan.decide(part, records)
		if len(part.Objects) > objects {
			bytes += part.Objects[objects].Size()
		}
		if len(part.Names)+len(part.Forwards) > arrows {
			bytes += arrowBytes + len(records[0].Key)
		}
	}
	if names.done() {
		part.Report.Sources = plan.sources
	} else if part.Report.Through == "" {
		return nil
	}
	return part
}

func (l *Loader) load(part *shelf.Revival) {
	if part == nil {
		return
	}
	l.leader.Do(shelf.Change{Revive: part})
	l.leader.Bulk.Sent(l.leader.ID(), part.Msgsize())
	l.leader.OnCommit(custody.Urgent, func() {})
}

// LogPart logs the keys of a part that has committed, because the atlas lists only so many, and not for ever.
// Every replica calls it, since the leader may fail just then. A part that is replayed after the recovery has been logged before.
func LogPart(e *env.Env, successor object.ShelfID, part *shelf.Revival) {
	if r := &part.Report; r.Revived.Count+r.Absent.Count+r.Lost.Count+r.Buckets > 0 && e.View.Losses().IsSuccessor(successor) {
		e.Log.Warn("recovered", "successor", successor, "revived", r.Revived.Keys, "absent", r.Absent.Keys, "lost", r.Lost.Keys, "buckets", r.Buckets)
	}
}

// Report adds to the shelf's report how far the plan has got.
func (l *Loader) Report(report atlas.ShelfReport) atlas.ShelfReport {
	switch planned, loaded := l.env.View.Shelf(l.leader.ID()), l.leader.Committed.Recovery; {
	case planned.Inputs == nil || planned.Recovery != nil:
	case loaded.Complete():
		report.Recovery = loaded
	case l.reader != nil:
		report.WaitingOn = l.reader.late()
	default:
		report.Spoiled = l.spoiled
	}
	return report
}
