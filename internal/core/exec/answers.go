package exec

import (
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// throttleTimeout is how long an operation waits for the throttle before it is refused.
const throttleTimeout = 2 * time.Second

// account adds an operation to the access statistics, and tells its origin which of its objects are hot.
func (x *runner) account(r *wire.OpRequest, answer *wire.Answer) {
	now, origin := x.Env.Now, r.ReplyTo.Proxy
	if r.Op.ReadsOne() {
		x.Stats.Worked(now)
	} else if r.Op.Step == nil { // see countDemand
		x.Stats.Ran(r.Op, answer.Outcome.Status == object.Succeeded, origin, x.Env.RegionOf(origin), now)
	}
	x.tellOfHeat(answer, r.Op.Keys)
}

func (x *runner) answer(r *wire.OpRequest, outcome object.Outcome) *wire.Answer {
	answer := newAnswer(x.Env, x.Leader, r.ReplyTo, r.Route, outcome)
	if r.Op.RunsFollowUp() {
		answer.Outcome = object.Outcome{Status: outcome.Status} // nobody waits for the rest
	}
	return answer
}

// reply sends the answer to an operation that has just run, once that has committed.
func (x *runner) reply(r *wire.OpRequest, answer *wire.Answer) {
	to, ranAt := r.ReplyTo.Proxy, x.Env.Now
	if !x.Env.Near(to) && !r.Route.Retry && x.replyViaCourier(r, answer) {
		return
	}
	x.Leader.OnCommit(custody.NewEntry, func() {
		answer.Commit = x.Env.Now - ranAt
		fillPlaces(answer, r.Op, x.Leader.Committed)
		// The entry's parcels go first, so that a lent object is home before its client's next request.
		x.Leader.AfterCallbacks(func() { x.Env.Send(to, answer) })
	})
}

func (x *runner) replyViaCourier(r *wire.OpRequest, answer *wire.Answer) bool {
	ranAt := x.Env.Now
	return x.Leader.Courier.SendViaCourier(r.ReplyTo.Proxy, r.Op.Keys[0], answer.Msgsize(), func(commitAt time.Duration) wire.Message {
		answer.Commit = commitAt - ranAt
		fillPlaces(answer, r.Op, x.Leader.Draft)
		return answer
	})
}

// fillPlaces tells where an operation's objects are, by a state that is committed when its answer leaves.
func fillPlaces(answer *wire.Answer, op *object.Operation, state *shelf.State) {
	answer.Places = make([]object.Place, len(op.Keys))
	for i, key := range op.Keys {
		if o := state.Objects.Get(key); o == nil {
			answer.Places[i] = state.Forwards.Get(key)
		} else if o.Home == 0 {
			answer.Places[i] = object.Place{Shelf: state.ID, Moves: o.Moves}
		}
	}
}

// answerNoReceipt answers a request that came only for its receipt, and has none. The commit
// proves that this shelf still has the object, and so would have had the receipt.
func (x *runner) answerNoReceipt(r *wire.OpRequest) {
	answer := x.answer(r, object.Outcome{Status: object.NoProcedure})
	send := func() { x.Env.Send(r.ReplyTo.Proxy, answer) }
	x.Leader.OnCommit(custody.NewEntry, send)
	x.Queues.MarkDirty(r.Op.Keys[0])
}

// refuseUnlessItCanWait deals with a throttled request, and reports whether it refused it.
func (x *runner) refuseUnlessItCanWait(r *wire.OpRequest, w *Waiter) bool {
	if w == nil && x.Queues.hasRoom(r) || w != nil && x.Env.Now-w.Since < throttleTimeout && x.Queues.recount(w) {
		return false
	}
	x.refuse(r, budget.Throttled)
	return true
}

// refuse ends an attempt for good. It must have got as far as running, because only then is
// it certain that no copy of it has run before.
//
// What an operation costs is known only here. By now its origin may have sent it again, or the
// network may have copied it, so turning down this copy would not stop the next. A refusal is
// therefore committed as a receipt, like any outcome. That receipt is for this attempt alone,
// so the client's retry under the same ID can still run.
func (x *runner) refuse(r *wire.OpRequest, why string) {
	x.Env.Note(&r.Route, wire.Committing)
	answer := x.answer(r, object.Outcome{Status: object.Overloaded, Detail: why})
	if r.Op.Writes > 0 && !r.Op.RunsFollowUp() {
		x.Leader.Courier.Union(r.Op.Keys)
		x.receipts.record(r.Op, attemptID(r.Op.ID, r.ReplyTo), &answer.Outcome, r.Op.ReceiptFingerprint())
	}
	x.Queues.release(r.Op.Keys)
	x.reply(r, answer)
}
