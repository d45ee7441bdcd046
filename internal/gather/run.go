package gather

import (
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

// attempt ends an errand if it can: from its receipt or, if all its objects are
// here, by running it. The waiter is nil for an errand that has just arrived.
func (d *Desk) attempt(e *wire.Errand, w *waiter, complete bool) (ended bool) {
	if e.Op.Writes > 0 {
		carrier := d.object(e.Op.Keys[0])
		if carrier == nil {
			return false
		}
		switch found := d.recall(carrier, e); {
		case found.receipt != nil && !d.office.Throttles().Reads.Take(len(found.receipt.Outcome), d.router.Now):
			return false
		case found.receipt != nil || found.tooOld:
			d.repeat(e, found)
			return true
		case !complete || !d.searched(carrier, e, w):
			return false
		case e.Recall != 0:
			d.deny(e)
			return true
		}
		if wall, known := d.keeper.Wall(); !known || e.Op.ID.Time() > wall+object.MaxLead {
			return false
		}
	}
	if complete && !d.throttle(e.Op).Open(e.Throttled, d.router.Now) {
		return d.giveUp(e, w) // without running its procedure again
	}
	return complete && !d.share.RoundFull() && d.run(e, w)
}

// run executes an operation on the draft, and answers once that has committed.
// A costly call may instead be left with the scheduler. It then keeps no object
// from others, and comes back like a new arrival.
func (d *Desk) run(e *wire.Errand, w *waiter) bool {
	op, now := e.Op, d.router.Now
	values := make([]object.Value, 0, object.MaxKeys)
	for _, key := range op.Keys {
		values = append(values, d.object(key).Visible())
	}
	var effects object.Effects
	if op.Txn != nil {
		effects = op.Txn.Run(op.Keys, values)
	} else if module := d.office.Module(op.Call.Module, e.Module); module != nil {
		var finished bool
		if effects, finished = d.share.Run(e, module, values, now); !finished {
			d.router.Send(e.Asker.Proxy, &wire.Deferred{Ticket: e.Asker.Ticket})
			return true
		}
	} else {
		return false
	}
	if fits, refused := d.fit(e, w, values, &effects); !fits {
		return refused
	}

	d.Counts.Runs++
	answer := d.answer(e.Asker, e.Seek, d.store(op, effects))
	if w != nil {
		answer.Gather = now - w.since
	}
	d.account(e, answer)
	d.reply(e, answer)
	d.share.Worked()
	return true
}

// reply sends the answer to an operation that has just run, once that has committed.
func (d *Desk) reply(e *wire.Errand, answer *wire.Answer) {
	to, ranAt := e.Asker.Proxy, d.router.Now
	if !d.router.Near(to) && !e.Seek.Again && d.keeper.Entrust(to, e.Op.Keys[0], answer.Msgsize(), func(commitAt time.Duration) wire.Message {
		answer.Commit, answer.Places = commitAt-ranAt, locate(e.Op, d.keeper.Draft)
		return answer
	}) {
		return
	}
	d.keeper.Confirm(func() {
		answer.Commit, answer.Places = d.router.Now-ranAt, locate(e.Op, d.keeper.Committed)
		// Behind any parcels of this entry, so that a visitor is home before its user's next step.
		d.keeper.Last(func() { d.router.Send(to, answer) })
	})
}

// store makes an operation's changes, and returns its outcome.
func (d *Desk) store(op *object.Operation, effects object.Effects) object.Outcome {
	for _, put := range effects.Puts {
		if o := d.object(op.Keys[put.Key]); o.Exists() || len(put.Value) > 0 {
			d.keeper.Write(o, put.Value)
		}
	}
	outcome := effects.Outcome
	outcome.Versions = make([]object.Version, len(op.Keys))
	for i, key := range op.Keys {
		outcome.Versions[i] = d.object(key).Visible().Version
	}
	d.keeper.Tie(op.Keys)
	if op.Writes > 0 {
		d.record(op, op.ID, &outcome)
	}
	return outcome
}

// account tells placement of an operation, and lets go of its objects.
func (d *Desk) account(e *wire.Errand, answer *wire.Answer) {
	now, origin := d.router.Now, e.Asker.Proxy
	d.ledger.Ran(e.Op.Keys, origin, d.router.RegionOf(origin), now)
	d.release(e.Op)
	for i, key := range e.Op.Keys[:e.Op.Writes] {
		if answer.Credit == 0 {
			answer.Credit, answer.Rationed = d.ledger.Credit(key, origin, d.office.Lag(), now), uint8(i)
		}
	}
}

// release lets an operation's objects go on to others, or home.
func (d *Desk) release(op *object.Operation) {
	for _, key := range op.Keys {
		if c := d.claims[key]; c != nil {
			c.awaited, c.served = 0, true
		}
		d.stir(key)
	}
}

// locate tells where an operation's objects are, by a state that is committed when its answer leaves.
func locate(op *object.Operation, state *shelf.State) []object.Place {
	places := make([]object.Place, len(op.Keys))
	for i, key := range op.Keys {
		if o := state.Objects[key]; o == nil {
			places[i] = state.Notes[key]
		} else if o.Home == 0 {
			places[i] = object.Place{Shelf: state.ID, Moves: o.Moves}
		}
	}
	return places
}

// onNames lists what the shelf's buckets have lent.
func (d *Desk) onNames(m *wire.Names) {
	answer := &wire.Named{From: d.id, Ticket: m.Asker.Ticket, Buckets: d.keeper.Committed.BucketIDs()}
	answer.Keys, answer.More = d.keeper.Committed.Names(m.Prefix, m.After, m.Limit)
	d.prove(m, func() { d.router.Send(m.Asker.Proxy, answer) })
}
