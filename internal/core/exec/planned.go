package exec

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/timeshare"
)

// planned has the waiters of a swamped shelf whose objects have all come, and whose calls the helper is to run.
// They go at the end of the next plan, and are tried when that ends or is dropped. They keep their objects meanwhile.
// Each waiter gets only one such place, so none is put off for longer than one plan.
type planned struct {
	waiters []*Waiter
	open    bool // a plan is about to be made
}

// takes reports whether a waiter that has all its objects is left for the end of a plan.
func (p *planned) takes(w *Waiter) bool {
	if p.open && w.planning == unplanned && w.Request.Op.Call != nil && w.Request.Op.Step == nil && !w.Request.NeedsTime {
		w.planning = inPlan
		p.waiters = append(p.waiters, w)
	}
	return w.planning == inPlan
}

// planning is a waiter's progress through planned.
type planning uint8

const (
	unplanned planning = iota
	inPlan
	pastPlan
)

// ForeseeWaiters ends a plan with the waiters that RunWaiters has left for it.
func (x *Executor) ForeseeWaiters(plan *timeshare.Plan) {
	for _, w := range x.planned.waiters {
		if x.queues.has(w) {
			x.Foresee(w.Request, plan)
		}
	}
}

// RunPlanned tries those waiters.
func (x *Executor) RunPlanned() {
	for _, w := range x.planned.waiters {
		w.planning = pastPlan
		x.try(w)
		if x.queues.has(w) {
			x.queues.postpone(w.Request.Op.Keys[0]) // the round may have had no room
		}
	}
	x.planned.waiters = slices.Delete(x.planned.waiters, 0, len(x.planned.waiters))
}
