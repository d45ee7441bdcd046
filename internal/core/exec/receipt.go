package exec

import (
	"bytes"
	"slices"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// An object spills the older half of its receipts when they are too many, and all when they are too large.
const (
	carriedReceipts = 256
	carriedBytes    = 256 << 10
)

// receiptLookup is what is known of an operation ID.
type receiptLookup struct {
	receipt *object.Receipt
	tooOld  bool
}

// or prefers a receipt to none.
func (r receiptLookup) or(other receiptLookup) receiptLookup {
	if r.receipt == nil && other.receipt != nil {
		return other
	}
	return r
}

// findReceipt looks for an errand's outcome, or the refusal of its attempt, in all that
// this shelf has of an object's receipts.
func (x *Executor) findReceipt(o *object.Object, e *wire.OpRequest) receiptLookup {
	return x.findReceiptByID(o, e.Op.ID).or(x.findReceiptByID(o, attemptID(e.Op.ID, e.ReplyTo)))
}

func (x *Executor) findReceiptByID(o *object.Object, id object.OpID) receiptLookup {
	if receipt, found := o.Receipt(id); found {
		return receiptLookup{receipt: new(receipt)}
	}
	if o.Dropped.Has(id.Time()) {
		return receiptLookup{tooOld: true}
	}
	if !slices.ContainsFunc(o.Spills, func(s object.Spill) bool { return s.Shelf == x.id && s.Dates.Has(id.Time()) }) {
		return receiptLookup{}
	}
	// Only committed receipts are spilled, so one is in the archive or still with
	// the committed object.
	if committed := x.leader.Committed.Objects[o.Key]; committed != nil {
		if receipt, found := committed.Receipt(id); found {
			return receiptLookup{receipt: new(receipt)}
		}
	}
	return x.archived(o.Key, id)
}

func (x *Executor) archived(key object.Key, id object.OpID) receiptLookup {
	archive := x.leader.Committed.Archive
	if receipt, found := archive.Find(key, id); found {
		return receiptLookup{receipt: new(receipt)}
	}
	return receiptLookup{tooOld: archive.Expired.Has(id.Time())}
}

// searched reports whether no other shelf's archive can have an errand's receipt.
// If one might, a waiter asks there.
func (x *Executor) searched(o *object.Object, e *wire.OpRequest, w *waiter) bool {
	all := true
	ask := w != nil && (w.searchedAt == 0 || x.router.Now-w.searchedAt > askAgainAfter)
	for _, spill := range o.Spills {
		if spill.Shelf == x.id || !spill.Dates.Has(e.Op.ID.Time()) || w != nil && slices.ContainsFunc(w.searched, spill.Equal) {
			continue
		}
		if all = false; !ask {
			break
		}
		if s := x.router.View.Shelf(spill.Shelf); s != nil && s.Ended() {
			x.router.SendToShelf(&wire.LookupResponse{To: x.id, Spill: spill, Key: o.Key, Age: w.age, RequestID: e.ReplyTo.RequestID, TooOld: true})
			continue
		}
		if w.searchedAt != 0 {
			x.router.RefreshLeader(spill.Shelf)
		}
		x.router.SendToShelf(&wire.Lookup{From: x.id, Spill: spill, Key: o.Key, Age: w.age, RequestID: e.ReplyTo.RequestID})
	}
	if ask && !all {
		w.searchedAt = x.router.Now
	}
	return all
}

func (x *Executor) onLookup(m *wire.Lookup) {
	attempt := attemptID(m.Age.ID, wire.ReplyTo{Proxy: m.Age.Origin, RequestID: m.RequestID})
	found := x.archived(m.Key, m.Age.ID).or(x.archived(m.Key, attempt))
	if found.receipt != nil && !x.node.Throttles().Reads.Take(len(found.receipt.Outcome), x.router.Now) {
		return // it will be asked for again
	}
	x.readBarrier(m, func() { // a deposed leader may lack the spill
		x.router.SendToShelf(&wire.LookupResponse{To: m.From, Spill: m.Spill, Key: m.Key, Age: m.Age, RequestID: m.RequestID, Receipt: found.receipt, TooOld: found.tooOld})
	})
}

func (x *Executor) onFound(m *wire.LookupResponse) {
	switch w := x.waiters[m.Age]; {
	case w == nil || w.opRequest.Op.Keys[0] != m.Key || w.opRequest.ReplyTo.RequestID != m.RequestID:
	case m.Receipt != nil || m.TooOld:
		x.replayReceipt(w.opRequest, receiptLookup{m.Receipt, m.TooOld})
		x.dismiss(w)
	default:
		w.searched = append(w.searched, m.Spill)
		x.markDirty(m.Key)
	}
}

// replayReceipt answers an errand whose ID has been seen before, or may have been.
func (x *Executor) replayReceipt(e *wire.OpRequest, found receiptLookup) {
	answer := x.answer(e.ReplyTo, e.Route, object.Outcome{})
	switch {
	case found.receipt == nil:
		answer.Outcome = object.Outcome{Status: object.TooOld, Detail: "the operation ID is too old to tell whether it ran"}
	case found.receipt.Fingerprint != e.Fingerprint():
		answer.Outcome = object.Outcome{Status: object.IDReused, Detail: "the operation ID has been used for a different request"}
	default:
		if _, err := answer.Outcome.UnmarshalMsg(found.receipt.Outcome); err != nil {
			panic("gather: damaged receipt: " + err.Error())
		}
	}
	if e.Route.Retry && !e.BenignRetry {
		x.leader.BackOffCouriers(e.ReplyTo.Proxy)
	}
	x.leader.OnCommit(custody.Urgent, func() { x.router.Send(e.ReplyTo.Proxy, answer) })
}

// deny answers an errand that only came for its receipt, and has none. The commit
// proves that this shelf still has the object, and so would have had the receipt.
func (x *Executor) deny(e *wire.OpRequest) {
	answer := x.answer(e.ReplyTo, e.Route, object.Outcome{Status: object.NoProcedure})
	x.leader.OnCommit(custody.NewEntry, func() { x.router.Send(e.ReplyTo.Proxy, answer) })
	x.markDirty(e.Op.Keys[0])
}

// record stores a receipt with an operation's first key.
func (x *Executor) record(op *object.Operation, id object.OpID, outcome *object.Outcome) {
	var scratch [512]byte
	encoded, _ := outcome.MarshalMsg(scratch[:0])
	key := x.object(op.Keys[0]).Key
	receipt := object.Receipt{ID: id, Fingerprint: op.Fingerprint(), Outcome: bytes.Clone(encoded)}
	x.leader.Do(shelf.Change{Record: &shelf.Record{Key: key, Receipt: receipt}})
	x.spill(key)
}

func (x *Executor) spill(key object.Key) {
	drafted, committed := x.object(key), x.leader.Committed.Objects[key]
	if committed == nil || committed.Moves != drafted.Moves || !committed.Dropped.Equal(drafted.Dropped) {
		return
	}
	// Equal first receipts mean that the committed ones are still the draft's first.
	old := committed.Receipts
	if len(old) == 0 || old[0].ID != drafted.Receipts[0].ID || len(drafted.Receipts) < len(old) {
		return
	}
	count := 0
	if object.ReceiptBytes(old) > carriedBytes {
		count = len(old)
	} else if len(old) > carriedReceipts {
		count = max(len(old)/2, len(old)-carriedReceipts/2)
	}
	if count > 0 {
		x.leader.Do(shelf.Change{Spill: &shelf.Spill{Key: key, Count: count, Past: x.router.Past()}})
	}
}
