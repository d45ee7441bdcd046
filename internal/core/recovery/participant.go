// Package recovery recovers a shelf whose majority is gone for good, once an
// operator has had the atlas declare it lost. It promises that
//
//   - no object or bucket is revived that a live shelf has or will get;
//   - no state is revived if any record shows that a later one existed;
//   - nothing is revived while the lost shelf may still be serving, unless an operator
//     has sworn that it has stopped;
//   - no version or move count repeats, and no operation ID that the lost shelf may have
//     run runs on anything revived;
//   - every name that anyone knows to be affected is in the findings.
//
// It cannot promise that what it revives had the last acknowledged write.
//
// The lost shelf's replicas freeze (relic.go), and every live shelf shuns it in its
// own log (package custody). A new shelf, the heir, fetches the best frozen log and
// questions all live shelves (inquest.go), which go on working meanwhile
// (witness.go). It then revives what is nowhere else (verdict.go). Only the verdict
// is durable, and each part of it makes its objects live like any others, so a new
// leader or a new heir simply starts again.
package recovery

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Participant is a shelf's part in recoveries, during one reign: as a witness, and
// perhaps as the heir.
type Participant struct {
	leader *custody.Leader
	router *locate.Router

	watch       *watch
	coordinator *coordinator
	idleAt      atlas.Version // a version under which the shelf has no inquest to hold
	// plan has the parts that are still to be made, one in each entry.
	plan       []*shelf.Revival
	committing bool
}

// New returns the clerk of a reign.
func New(leader *custody.Leader, router *locate.Router) *Participant {
	return &Participant{leader: leader, router: router}
}

// Receive takes mail for a keeper that is open, and reports whether it was about a recovery.
func (c *Participant) Receive(m wire.ShelfMessage) bool {
	switch m := m.(type) {
	case *wire.InventoryRequest:
		c.onInventoryRequest(m)
	case *wire.InventoryPage:
		if c.coordinator != nil {
			c.coordinator.hear(m)
		}
	default:
		return false
	}
	return true
}

// Tick runs the timers.
func (c *Participant) Tick() {
	if !c.leader.Open() {
		return
	}
	c.tickWatch()
	switch view := c.router.View; {
	case c.committing:
	case len(c.plan) > 0:
		c.commitPart()
	case c.coordinator != nil && c.coordinator.round.Epoch == view.RecoveryEpoch():
		if c.plan = c.coordinator.tick(); c.plan != nil {
			c.coordinator = nil
		}
	case c.idleAt != view.Version:
		if c.coordinator = newCoordinator(c.leader, c.router); c.coordinator == nil {
			c.idleAt = view.Version
		}
	}
}

func (c *Participant) commitPart() {
	part := c.plan[0]
	c.plan, c.committing = c.plan[1:], true
	c.leader.Revive(part)
	c.leader.OnCommit(custody.Urgent, func() {
		c.committing = false
		// The atlas lists only so many keys, and not for ever.
		f := &part.Report
		c.router.Log.Warn("recovered", "heir", c.leader.ID(), "revived", f.Revived.Keys, "absent", f.Absent.Keys, "lost", f.Lost.Keys, "buckets", f.Buckets)
	})
}

// Report adds what concerns recoveries to the shelf's report.
func (c *Participant) Report(report atlas.ShelfReport) atlas.ShelfReport {
	report.FenceBlocked = c.leader.FenceBlocked()
	if c.coordinator != nil {
		report.WaitingOn = c.coordinator.waitingOn()
	}
	found := c.leader.Committed.Recovery
	if found == nil || len(found.Sources) == 0 || !c.router.View.IsRecovering(c.leader.ID()) {
		return report
	}
	// The recovery is over only when fresh IDs can run on what it revived.
	if wall, known := c.leader.Wall(); known && wall > found.Horizon {
		report.Recovery = found
	}
	return report
}
