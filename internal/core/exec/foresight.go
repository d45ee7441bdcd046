package exec

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

// earlyStamps has the stamps with which follow-ups have asked for the time while they were still in the work queue.
// A follow-up has no date. If it asked only when its turn came, it would become a waiter, and no plan could have its call.
// A stamp is this term's, and is made after its request has arrived, so it checks the time just as a waiter's does.
type earlyStamps map[*object.Operation]time.Duration

// earlyStampLife outlasts any wait in the work queue.
const earlyStampLife = 2 * time.Second

func (s earlyStamps) expire(now time.Duration) {
	maps.DeleteFunc(s, func(_ *object.Operation, stamp time.Duration) bool { return now-stamp > earlyStampLife })
}

// AskTimeEarly has the time checked for a request that is about to be queued, if it is the first try
// of a follow-up that will run here. It reports whether it did.
func (x *Executor) AskTimeEarly(r *wire.OpRequest) bool {
	if !r.Op.RunsFollowUp() || r.Route.Retry || !x.Holds(r.Route.Key) {
		return false
	}
	x.runner.timing.early[r.Op] = x.shelf.Leader.AskTime()
	return true
}

// KnowsTime reports whether a request could be told the time at once.
func (x *Executor) KnowsTime(r *wire.OpRequest) bool {
	_, checked := x.runner.timeFor(r, nil)
	return checked
}

// Foresee adds a request to a plan if it is likely to run as soon as it is served. It reports
// whether it did, and changes nothing else.
func (x *Executor) Foresee(r *wire.OpRequest, plan *timeshare.Plan) bool {
	if r.Op.Call == nil || r.Prepaid > 0 {
		return false
	}
	call, ready := x.runner.foresee(*r)
	return ready && plan.Add(call, x.shelf.Object)
}

// spoilsPlan reports whether a request has come past the work queue of a swamped holder, and had better join the next plan.
// A stand-in gets many such from its other shelf.
func (x *Executor) spoilsPlan(r *wire.OpRequest) bool {
	plan := &x.scheduler.Speculation
	return x.shelf.Stats.Swamped && !plan.Expects(r.Op) && plan.SpoiledBy(r.Op)
}

// foresee takes a copy, since a request that is queued still belongs to its sender.
func (x *runner) foresee(r wire.OpRequest) (call timeshare.Call, ready bool) {
	if r.Op.Step != nil {
		return x.foreseeFollowUp(&r)
	}
	if first := x.Object(r.Op.Keys[0]); first != nil {
		if _, hasRun := first.Receipt(r.Op.ID); hasRun { // all later guesses would build on a second run
			return call, false
		}
		if r.Op.Writes > 0 && !x.receipts.searchSpills(first, &r, nil) { // it will wait for a lookup
			return call, false
		}
	}
	return x.callOf(&r, nil, r.Op, nil)
}

func (x *runner) foreseeFollowUp(r *wire.OpRequest) (call timeshare.Call, ready bool) {
	if x.timing.early[r.Op] == 0 || x.Lacks(r.Op.Keys[r.Op.Step.Carrier]) {
		return call, false
	}
	f := x.subject(r.Op)
	if f == nil || f.Progress.Failed || followup.Delayed(x.Env, x.guard, f) {
		return call, false
	}
	call, ready = x.callOf(r, nil, f.Operation(), f)
	return call, ready && call.Context.Now >= f.Due()
}
