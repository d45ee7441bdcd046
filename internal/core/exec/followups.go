package exec

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// clockSlack is how long a follow-up may wait here for this shelf's clocks to agree that it is due.
const clockSlack = object.Millis(1000)

// screenFollowUp is screen for a request to run a follow-up. It looks for no receipt: the
// follow-up may run if, and only if, its carrier is here and still has it.
//
// The answers that it gives without a run need no commit. They only tell the origin to
// look at its own shelf again.
func (x *runner) screenFollowUp(r *wire.OpRequest, w *Waiter, complete bool, run runFunc) (ended bool) {
	if x.Lacks(r.Op.Keys[r.Op.Step.Carrier]) {
		return false
	}
	f := x.subject(r.Op)
	switch wall, known := x.Leader.Clock.Wall(); {
	case f == nil || f.Progress.Failed:
		x.sendBack(r, object.ConditionFailed)
	case !known:
		r.NeedsTime = r.NeedsTime || x.Leader.Clock.Timeless() // so that it steps aside
		return false
	case wall < f.Due()-clockSlack:
		x.sendBack(r, object.Unavailable)
	default:
		return wall >= f.Due() && run(r, w, complete)
	}
	return true
}

// subject is the follow-up that an operation acts on, or nil if it acts on none or its carrier lacks it.
func (x *runner) subject(op *object.Operation) *object.FollowUp {
	if op.Step == nil {
		return nil
	}
	return x.Object(op.Keys[op.Step.Carrier]).FollowUp(op.Step.FollowUp)
}

// yetToDrop reports whether an operation would drop a follow-up that is still there, and so cannot have
// run before, whatever its date. Clocks that put a follow-up off may also have shut its carrier to new IDs.
func (x *runner) yetToDrop(op *object.Operation) bool {
	return op.Step != nil && op.Step.Action == object.DropFollowUp && x.subject(op) != nil
}

func (x *runner) sendBack(r *wire.OpRequest, status object.Status) {
	x.Queues.release(r.Op.Keys)
	x.Env.Send(r.ReplyTo.Proxy, x.answer(r, object.Outcome{Status: status}))
}

// contextOf is what a call's ctx tells. It is not known while its origin is too new for this proxy's atlas.
func (x *runner) contextOf(r *wire.OpRequest, subject *object.FollowUp, wall object.Millis) (ctx object.Context, known bool) {
	if subject != nil {
		return subject.Context(wall), true
	}
	origin := x.Env.View.Proxy(r.ReplyTo.Proxy)
	if origin == nil {
		return ctx, false
	}
	return object.Context{Now: wall, Region: x.Env.View.Regions[origin.Region].Name}, true
}

// Schedule returns what starts the shelf's follow-ups in this term.
func (x *Executor) Schedule(proxy followup.Proxy) *followup.Schedule {
	return followup.NewSchedule(x.shelf.Env, x.shelf.Leader, x.runner.followUps, proxy, x)
}

// Awaits implements followup.Executor.
func (x *Executor) Awaits(carrier object.Key, id object.OpID) bool {
	q := x.queues.Get(carrier)
	return q != nil && slices.ContainsFunc(q.Waiters, func(w *Waiter) bool {
		return w.Request.Op.RunsFollowUp() && w.Request.Op.Step.FollowUp == id
	})
}
