// Package recovery recovers a shelf whose majority is gone for good, once an
// operator has had the atlas declare it lost. It promises that
//
//   - no object or bucket is revived that a live shelf has or will get;
//   - no state is revived if any record shows that a later one existed;
//   - nothing is revived while the lost shelf may still be serving, unless an operator
//     has said that it has stopped;
//   - no version or move count repeats, and no operation ID that the lost shelf may have
//     run runs on anything revived;
//   - every name that anyone knows to be affected is in the report.
//
// It cannot promise that what it revives had the last acknowledged write.
//
// The lost shelf's replicas freeze (frozen.go), and every live shelf fences it in its
// own log (package custody). A new shelf, the successor, fetches the best frozen log and
// asks all live shelves for their inventories (coordinator.go). They go on working
// meanwhile (responder.go). The successor then revives what is nowhere else (plan.go).
// Only the plan's parts are durable, and each makes its objects live like any others,
// so a new leader or a new successor simply starts again. A new successor also lists what a lost one
// had revived (unreported.go).
package recovery

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// partsInFlight keeps a plan's pace from depending on how far apart the successor's replicas are.
const partsInFlight = 4

// Participant is a shelf's part in recoveries, during one term. It answers for a live
// shelf, and in a successor it also runs the coordinator and commits its plan.
type Participant struct {
	env    *env.Env
	leader *custody.Leader
	router *locate.Router

	question    *question
	watch       *watch
	inventories uint64 // how many have been taken
	coordinator *coordinator
	idleAt      atlas.Version // a version under which the shelf has nothing to recover
	// plan has the parts that are still to be proposed, one at each tick.
	plan       []*shelf.Revival
	committing int // the parts that are proposed, and not yet committed
}

// New returns the participant for a leader's term.
func New(e *env.Env, leader *custody.Leader, router *locate.Router) *Participant {
	return &Participant{env: e, leader: leader, router: router}
}

// Receive takes a message for a leader that is open, and reports whether it was about a recovery.
func (p *Participant) Receive(m wire.ShelfMessage) bool {
	switch m := m.(type) {
	case *wire.InventoryRequest:
		p.onInventoryRequest(m)
	case *wire.InventoryPage:
		if p.coordinator != nil {
			p.coordinator.onPage(m)
		}
	default:
		return false
	}
	return true
}

// Tick runs the timers.
func (p *Participant) Tick() {
	if !p.leader.Open() {
		return
	}
	if p.watch != nil {
		p.watch.work.run()
	}
	if p.question != nil && p.env.Now-p.question.heardAt > watchTime {
		p.question = nil
	}
	p.tickWatch()
	switch view := p.env.View; {
	case len(p.plan) > 0 && p.committing < partsInFlight:
		p.commitPart()
	case p.committing > 0:
	case p.coordinator != nil && p.coordinator.round.Epoch == view.RecoveryEpoch():
		p.plan = p.coordinator.tick()
		if p.plan != nil {
			p.coordinator = nil
		}
	case p.idleAt != view.Version:
		p.coordinator = newCoordinator(p.env, p.leader, p.router)
		if p.coordinator == nil {
			p.idleAt = view.Version
		}
	}
}

func (p *Participant) commitPart() {
	part := p.plan[0]
	p.plan = p.plan[1:]
	p.committing++
	p.leader.Revive(part)
	p.leader.OnCommit(custody.Urgent, func() {
		p.committing--
		// The log gets all the keys, because the atlas lists only so many, and not for ever.
		f := &part.Report
		p.env.Log.Warn("recovered", "successor", p.leader.ID(), "revived", f.Revived.Keys, "absent", f.Absent.Keys, "lost", f.Lost.Keys, "buckets", f.Buckets)
	})
}

// Report adds what concerns recoveries to the shelf's report.
func (p *Participant) Report(report atlas.ShelfReport) atlas.ShelfReport {
	report.FenceBlocked = p.leader.FenceBlocked()
	if p.coordinator != nil {
		report.WaitingOn = p.coordinator.waitingOn()
	}
	recovered := p.leader.Committed.Recovery
	if recovered == nil || len(recovered.Sources) == 0 || !p.env.View.IsRecovering(p.leader.ID()) {
		return report
	}
	report.Recovery = recovered
	return report
}
