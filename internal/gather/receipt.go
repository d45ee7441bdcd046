package gather

import (
	"bytes"
	"slices"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

// An object spills the older half of its receipts when they are too many, and all when they are too large.
const (
	carriedReceipts = 256
	carriedBytes    = 256 << 10
)

// recollection is what is known of an operation ID.
type recollection struct {
	receipt *object.Receipt
	tooOld  bool
}

// or prefers a receipt to none.
func (r recollection) or(other recollection) recollection {
	if r.receipt == nil && other.receipt != nil {
		return other
	}
	return r
}

// recall looks for an errand's outcome, or the refusal of its attempt, in all that
// this shelf has of an object's receipts.
func (d *Desk) recall(o *object.Object, e *wire.Errand) recollection {
	return d.recallID(o, e.Op.ID).or(d.recallID(o, attemptID(e.Op.ID, e.Asker)))
}

func (d *Desk) recallID(o *object.Object, id object.OpID) recollection {
	if receipt, found := o.Receipt(id); found {
		return recollection{receipt: new(receipt)}
	}
	if o.Dropped.Has(id.Time()) {
		return recollection{tooOld: true}
	}
	if !slices.ContainsFunc(o.Spills, func(s object.Spill) bool { return s.Shelf == d.id && s.Dates.Has(id.Time()) }) {
		return recollection{}
	}
	// Only committed receipts are spilled, so one is in the archive or still with
	// the committed object.
	if committed := d.keeper.Committed.Objects[o.Key]; committed != nil {
		if receipt, found := committed.Receipt(id); found {
			return recollection{receipt: new(receipt)}
		}
	}
	return d.archived(o.Key, id)
}

func (d *Desk) archived(key object.Key, id object.OpID) recollection {
	archive := d.keeper.Committed.Archive
	if receipt, found := archive.Find(key, id); found {
		return recollection{receipt: new(receipt)}
	}
	return recollection{tooOld: archive.Expired.Has(id.Time())}
}

// searched reports whether no other shelf's archive can have an errand's receipt.
// If one might, a waiter asks there.
func (d *Desk) searched(o *object.Object, e *wire.Errand, w *waiter) bool {
	all := true
	ask := w != nil && (w.searchedAt == 0 || d.router.Now-w.searchedAt > askAgainAfter)
	for _, spill := range o.Spills {
		if spill.Shelf == d.id || !spill.Dates.Has(e.Op.ID.Time()) || w != nil && slices.ContainsFunc(w.searched, spill.Equal) {
			continue
		}
		if all = false; !ask {
			break
		}
		if s := d.router.View.Shelf(spill.Shelf); s != nil && s.Ended() {
			d.router.Post(&wire.Found{To: d.id, Spill: spill, Key: o.Key, Age: w.age, Ticket: e.Asker.Ticket, TooOld: true})
			continue
		}
		if w.searchedAt != 0 {
			d.router.Doubt(spill.Shelf)
		}
		d.router.Post(&wire.Lookup{From: d.id, Spill: spill, Key: o.Key, Age: w.age, Ticket: e.Asker.Ticket})
	}
	if ask && !all {
		w.searchedAt = d.router.Now
	}
	return all
}

func (d *Desk) onLookup(m *wire.Lookup) {
	attempt := attemptID(m.Age.ID, wire.Asker{Proxy: m.Age.Origin, Ticket: m.Ticket})
	found := d.archived(m.Key, m.Age.ID).or(d.archived(m.Key, attempt))
	if found.receipt != nil && !d.office.Throttles().Reads.Take(len(found.receipt.Outcome), d.router.Now) {
		return // it will be asked for again
	}
	d.prove(m, func() { // a deposed leader may lack the spill
		d.router.Post(&wire.Found{To: m.From, Spill: m.Spill, Key: m.Key, Age: m.Age, Ticket: m.Ticket, Receipt: found.receipt, TooOld: found.tooOld})
	})
}

func (d *Desk) onFound(m *wire.Found) {
	switch w := d.waiters[m.Age]; {
	case w == nil || w.errand.Op.Keys[0] != m.Key || w.errand.Asker.Ticket != m.Ticket:
	case m.Receipt != nil || m.TooOld:
		d.repeat(w.errand, recollection{m.Receipt, m.TooOld})
		d.dismiss(w)
	default:
		w.searched = append(w.searched, m.Spill)
		d.stir(m.Key)
	}
}

// repeat answers an errand whose ID has been seen before, or may have been.
func (d *Desk) repeat(e *wire.Errand, found recollection) {
	answer := d.answer(e.Asker, e.Seek, object.Outcome{})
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
	if e.Seek.Again && !e.Excused {
		d.keeper.Mistrust(e.Asker.Proxy)
	}
	d.keeper.After(func() { d.router.Send(e.Asker.Proxy, answer) })
}

// deny answers an errand that only came for its receipt, and has none. The commit
// proves that this shelf still has the object, and so would have had the receipt.
func (d *Desk) deny(e *wire.Errand) {
	answer := d.answer(e.Asker, e.Seek, object.Outcome{Status: object.NoProcedure})
	d.keeper.Confirm(func() { d.router.Send(e.Asker.Proxy, answer) })
	d.stir(e.Op.Keys[0])
}

// record stores a receipt with an operation's first key.
func (d *Desk) record(op *object.Operation, id object.OpID, outcome *object.Outcome) {
	var scratch [512]byte
	encoded, _ := outcome.MarshalMsg(scratch[:0])
	key := d.object(op.Keys[0]).Key
	receipt := object.Receipt{ID: id, Fingerprint: op.Fingerprint(), Outcome: bytes.Clone(encoded)}
	d.keeper.Do(shelf.Change{Record: &shelf.Record{Key: key, Receipt: receipt}})
	d.spill(key)
}

func (d *Desk) spill(key object.Key) {
	drafted, committed := d.object(key), d.keeper.Committed.Objects[key]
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
		d.keeper.Do(shelf.Change{Spill: &shelf.Spill{Key: key, Count: count, Past: d.router.Past()}})
	}
}
