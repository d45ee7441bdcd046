package exec

import (
	"time"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// attempt ends an errand if it can: from its receipt or, if all its objects are
// here, by running it. The waiter is nil for an errand that has just arrived.
func (x *Executor) attempt(e *wire.OpRequest, w *waiter, complete bool) (ended bool) {
	if e.Op.Writes > 0 {
		carrier := x.object(e.Op.Keys[0])
		if carrier == nil {
			return false
		}
		switch found := x.findReceipt(carrier, e); {
		case found.receipt != nil && !x.node.Throttles().Reads.Take(len(found.receipt.Outcome), x.router.Now):
			return false
		case found.receipt != nil || found.tooOld:
			x.replayReceipt(e, found)
			return true
		case !complete || !x.searched(carrier, e, w):
			return false
		case e.ReceiptFor != 0:
			x.deny(e)
			return true
		}
		if wall, known := x.leader.Wall(); !known || e.Op.ID.Time() > wall+object.MaxLead {
			return false
		}
	}
	if complete && !x.throttle(e.Op).Open(e.Throttled, x.router.Now) {
		return x.giveUp(e, w) // without running its procedure again
	}
	return complete && !x.share.RoundFull() && x.run(e, w)
}

// run executes an operation on the draft, and answers once that has committed.
// A costly call may instead be left with the scheduler. It then keeps no object
// from others, and comes back like a new arrival.
func (x *Executor) run(e *wire.OpRequest, w *waiter) bool {
	op, now := e.Op, x.router.Now
	values := make([]object.Value, 0, object.MaxKeys)
	for _, key := range op.Keys {
		values = append(values, x.object(key).Visible())
	}
	var effects object.Effects
	if op.Txn != nil {
		effects = op.Txn.Run(op.Keys, values)
	} else if module := x.node.Module(op.Call.Module, e.Module); module != nil {
		var finished bool
		if effects, finished = x.share.Run(e, module, values, now); !finished {
			x.router.Send(e.ReplyTo.Proxy, &wire.Deferred{RequestID: e.ReplyTo.RequestID})
			return true
		}
	} else {
		return false
	}
	if fits, refused := x.fit(e, w, values, &effects); !fits {
		return refused
	}

	x.Counts.Runs++
	answer := x.answer(e.ReplyTo, e.Route, x.store(op, effects))
	if w != nil {
		answer.Gather = now - w.since
	}
	x.account(e, answer)
	x.reply(e, answer)
	x.share.Worked()
	return true
}

// reply sends the answer to an operation that has just run, once that has committed.
func (x *Executor) reply(e *wire.OpRequest, answer *wire.Answer) {
	to, ranAt := e.ReplyTo.Proxy, x.router.Now
	if !x.router.Near(to) && !e.Route.Retry && x.leader.SendViaCourier(to, e.Op.Keys[0], answer.Msgsize(), func(commitAt time.Duration) wire.Message {
		answer.Commit, answer.Places = commitAt-ranAt, placesOf(e.Op, x.leader.Draft)
		return answer
	}) {
		return
	}
	x.leader.OnCommit(custody.NewEntry, func() {
		answer.Commit, answer.Places = x.router.Now-ranAt, placesOf(e.Op, x.leader.Committed)
		// Behind any parcels of this entry, so that a visitor is home before its user's next step.
		x.leader.AfterCallbacks(func() { x.router.Send(to, answer) })
	})
}

// store makes an operation's changes, and returns its outcome.
func (x *Executor) store(op *object.Operation, effects object.Effects) object.Outcome {
	for _, put := range effects.Puts {
		if o := x.object(op.Keys[put.Key]); o.Exists() || len(put.Value) > 0 {
			x.leader.Write(o, put.Value)
		}
	}
	outcome := effects.Outcome
	outcome.Versions = make([]object.Version, len(op.Keys))
	for i, key := range op.Keys {
		outcome.Versions[i] = x.object(key).Visible().Version
	}
	x.leader.Union(op.Keys)
	if op.Writes > 0 {
		x.record(op, op.ID, &outcome)
	}
	return outcome
}

// account tells placement of an operation, and lets go of its objects.
func (x *Executor) account(e *wire.OpRequest, answer *wire.Answer) {
	now, origin := x.router.Now, e.ReplyTo.Proxy
	x.stats.Ran(e.Op.Keys, origin, x.router.RegionOf(origin), now)
	x.release(e.Op)
	for i, key := range e.Op.Keys[:e.Op.Writes] {
		if answer.Credit == 0 {
			answer.Credit, answer.CreditKey = x.stats.Credit(key, origin, x.node.Lag(), now), uint8(i)
		}
	}
}

// release lets an operation's objects go on to others, or home.
func (x *Executor) release(op *object.Operation) {
	for _, key := range op.Keys {
		if c := x.queues[key]; c != nil {
			c.awaited, c.served = 0, true
		}
		x.markDirty(key)
	}
}

// placesOf tells where an operation's objects are, by a state that is committed when its answer leaves.
func placesOf(op *object.Operation, state *shelf.State) []object.Place {
	places := make([]object.Place, len(op.Keys))
	for i, key := range op.Keys {
		if o := state.Objects[key]; o == nil {
			places[i] = state.Forwards[key]
		} else if o.Home == 0 {
			places[i] = object.Place{Shelf: state.ID, Moves: o.Moves}
		}
	}
	return places
}

// onNames lists what the shelf's buckets have lent.
func (x *Executor) onNames(m *wire.NamesRequest) {
	answer := &wire.NamesResponse{From: x.id, RequestID: m.ReplyTo.RequestID, Buckets: x.leader.Committed.BucketIDs()}
	answer.Keys, answer.More = x.leader.Committed.Names(m.Prefix, m.After, m.Limit)
	x.readBarrier(m, func() { x.router.Send(m.ReplyTo.Proxy, answer) })
}
