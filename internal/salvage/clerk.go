// Package salvage recovers a shelf whose majority is gone for good, once an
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
package salvage

import (
	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/custody"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

// Clerk is a shelf's part in recoveries, during one reign: as a witness, and
// perhaps as the heir.
type Clerk struct {
	keeper *custody.Keeper
	router *route.Router

	watch   *watch
	inquest *inquest
	idleAt  atlas.Version // a version under which the shelf has no inquest to hold
	// verdict has the parts that are still to be made, one in each entry.
	verdict    []*shelf.Revival
	committing bool
}

// New returns the clerk of a reign.
func New(keeper *custody.Keeper, router *route.Router) *Clerk {
	return &Clerk{keeper: keeper, router: router}
}

// Receive takes mail for a keeper that is open, and reports whether it was about a recovery.
func (c *Clerk) Receive(m wire.Mail) bool {
	switch m := m.(type) {
	case *wire.Summons:
		c.onSummons(m)
	case *wire.Testimony:
		if c.inquest != nil {
			c.inquest.hear(m)
		}
	default:
		return false
	}
	return true
}

// Tick runs the timers.
func (c *Clerk) Tick() {
	if !c.keeper.Open() {
		return
	}
	c.tickWatch()
	switch view := c.router.View; {
	case c.committing:
	case len(c.verdict) > 0:
		c.pronounce()
	case c.inquest != nil && c.inquest.round.Era == view.Era():
		if c.verdict = c.inquest.tick(); c.verdict != nil {
			c.inquest = nil
		}
	case c.idleAt != view.Version:
		if c.inquest = openInquest(c.keeper, c.router); c.inquest == nil {
			c.idleAt = view.Version
		}
	}
}

func (c *Clerk) pronounce() {
	part := c.verdict[0]
	c.verdict, c.committing = c.verdict[1:], true
	c.keeper.Revive(part)
	c.keeper.After(func() {
		c.committing = false
		// The atlas lists only so many keys, and not for ever.
		f := &part.Findings
		c.router.Log.Warn("recovered", "heir", c.keeper.ID(), "revived", f.Revived.Keys, "absent", f.Absent.Keys, "lost", f.Lost.Keys, "buckets", f.Buckets)
	})
}

// Report adds what concerns recoveries to the shelf's report.
func (c *Clerk) Report(report atlas.ShelfReport) atlas.ShelfReport {
	report.Bereft = c.keeper.Bereft()
	if c.inquest != nil {
		report.Holdup = c.inquest.holdup()
	}
	found := c.keeper.Committed.Findings
	if found == nil || len(found.Sources) == 0 || !c.router.View.Inherits(c.keeper.ID()) {
		return report
	}
	// The recovery is over only when fresh IDs can run on what it revived.
	if wall, known := c.keeper.Wall(); known && wall > found.Horizon {
		report.Findings = found
	}
	return report
}
