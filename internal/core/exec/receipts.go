package exec

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// An object spills the older half of its receipts when they are too many, and all when they are too large.
const (
	carriedReceipts = 256
	carriedBytes    = 256 << 10
)

// receipts keeps a write from running twice. The receipts themselves are replicated state.
//
// Invariant: the receipt of a write that has run is in one of three places. It is with the
// operation's first object, or in the archive of a shelf that the object lists among its
// spills, or it has been dropped and its date is marked as such. So whoever has the object
// and has searched those archives knows that the write ran, did not run, or is too old to tell.
type receipts struct {
	env    *env.Env
	router *locate.Router
	leader *custody.Leader
	node   Node
}

// receiptLookup is what is known of an operation ID.
type receiptLookup struct {
	receipt *object.Receipt
	tooOld  bool
}

// or prefers a receipt to none.
func (l receiptLookup) or(other receiptLookup) receiptLookup {
	if l.receipt == nil && other.receipt != nil {
		return other
	}
	return l
}

// spillSearch is one waiter's search of other shelves' archives.
type spillSearch struct {
	done    []object.Spill // known not to have its receipt
	askedAt time.Duration  // 0 until it has asked
}

// attemptID is the ID under which the refusal of an attempt is stored. It has the same date
// as the operation's ID, and so expires with it, and a UUID version that no client's ID has.
func attemptID(id object.OpID, replyTo wire.ReplyTo) object.OpID {
	id[6] = id[6]&0x0f | 0x80
	attempt := replyTo.RequestID ^ uint64(replyTo.Proxy)*0x9e3779b97f4a7c15
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])^attempt)
	return id
}

// findReceipt looks for a request's outcome, or the refusal of its attempt, in all that a
// shelf has of the receipts of its first object, which must be in the draft.
func findReceipt(draft, committed *shelf.State, r *wire.OpRequest) receiptLookup {
	o := draft.Objects.Get(r.Op.Keys[0])
	return findByID(draft, committed, o, r.Op.ID).or(findByID(draft, committed, o, attemptID(r.Op.ID, r.ReplyTo)))
}

func findByID(draft, committed *shelf.State, o *object.Object, id object.OpID) receiptLookup {
	if receipt, found := draft.Objects.Receipt(o.Key, id); found {
		return receiptLookup{receipt: new(receipt)}
	}
	if o.Dropped.Has(id.Time()) {
		return receiptLookup{tooOld: true}
	}
	if !slices.ContainsFunc(o.Spills, func(s object.Spill) bool { return s.Shelf == committed.ID && s.Dates.Has(id.Time()) }) {
		return receiptLookup{}
	}
	// Only committed receipts are spilled. Until the spill itself commits, they are still
	// with the committed object, and after that in the archive.
	if receipt, found := committed.Objects.Receipt(o.Key, id); found {
		return receiptLookup{receipt: new(receipt)}
	}
	return findArchived(committed, o.Key, id)
}

func findArchived(committed *shelf.State, key object.Key, id object.OpID) receiptLookup {
	archive := committed.Archive
	if receipt, found := archive.Find(key, id); found {
		return receiptLookup{receipt: new(receipt)}
	}
	return receiptLookup{tooOld: archive.Expired.Has(id.Time())}
}

// maySend charges a receipt, if one was found, to the throttle of reads. It returns false if
// the receipt must wait.
func (s *receipts) maySend(found receiptLookup) bool {
	return found.receipt == nil || s.node.Throttles().Reads.Take(len(found.receipt.Outcome), s.env.Now)
}

// searchSpills reports whether no other shelf's archive can have a request's receipt. If one
// might, and the request is a waiter, it asks there.
func (s *receipts) searchSpills(o *object.Object, r *wire.OpRequest, w *Waiter) (finished bool) {
	finished = true
	mayAsk := w != nil && (w.search.askedAt == 0 || s.env.Now-w.search.askedAt > AskAgainAfter)
	for _, spill := range o.Spills {
		if spill.Shelf == s.leader.ID() || !spill.Dates.Has(r.Op.ID.Time()) || w != nil && slices.ContainsFunc(w.search.done, spill.Equal) {
			continue
		}
		if !mayAsk {
			return false
		}
		finished = false
		s.lookUp(o.Key, spill, w)
	}
	if !finished {
		w.search.askedAt = s.env.Now
	}
	return finished
}

// lookUp asks another shelf for a waiter's receipt. The archive of a shelf that has ended is gone.
func (s *receipts) lookUp(key object.Key, spill object.Spill, w *Waiter) {
	self, requestID := s.leader.ID(), w.Request.ReplyTo.RequestID
	if there := s.env.View.Shelf(spill.Shelf); there != nil && there.Ended() {
		s.router.SendToShelf(&wire.LookupResponse{To: self, Spill: spill, Key: key, Age: w.age, RequestID: requestID, TooOld: true})
		return
	}
	if s.router.Outages.Stranded(spill.Shelf) {
		w.warn(s.env)
	}
	if w.search.askedAt != 0 {
		s.router.RefreshLeader(spill.Shelf)
	}
	s.router.SendToShelf(&wire.Lookup{From: self, Spill: spill, Key: key, Age: w.age, RequestID: requestID})
}

// onLookup searches this shelf's archive for another shelf.
func (s *receipts) onLookup(m *wire.Lookup) {
	attempt := attemptID(m.Age.ID, wire.ReplyTo{Proxy: m.Age.Origin, RequestID: m.RequestID})
	found := findArchived(s.leader.Committed, m.Key, m.Age.ID).or(findArchived(s.leader.Committed, m.Key, attempt))
	if !s.maySend(found) {
		return // it will be asked for again
	}
	respond := func() {
		s.router.SendToShelf(&wire.LookupResponse{To: m.From, Spill: m.Spill, Key: m.Key, Age: m.Age, RequestID: m.RequestID, Receipt: found.receipt, TooOld: found.tooOld})
	}
	if !s.leader.ReadBarrier(respond) { // a deposed leader may lack the spill
		s.node.Park(m)
	}
}

// replay answers a request whose ID has been seen before, or may have been.
func (s *receipts) replay(r *wire.OpRequest, found receiptLookup) {
	s.env.Note(&r.Route, wire.Replaying)
	answer := newAnswer(s.env, s.leader, r.ReplyTo, r.Route, object.Outcome{})
	answer.Behind = s.node.Behind(r.ReplyTo.Proxy)
	switch {
	case found.receipt == nil:
		answer.Outcome = object.Outcome{Status: object.TooOld, Detail: "the operation ID is too old to tell whether it ran"}
	case found.receipt.Fingerprint != r.Fingerprint() && r.ReceiptFor != wire.AnyRequest:
		answer.Outcome = object.Outcome{Status: object.IDReused, Detail: "the operation ID has been used for a different request"}
	default:
		if _, err := answer.Outcome.UnmarshalMsg(found.receipt.Outcome); err != nil {
			panic("exec: damaged receipt: " + err.Error())
		}
	}
	if r.Route.Retry && !r.BenignRetry { // the first answer was lost, perhaps by a courier
		s.leader.BackOffCouriers(r.ReplyTo.Proxy)
	}
	s.leader.OnCommit(custody.Urgent, func() { s.env.Send(r.ReplyTo.Proxy, answer) })
}

// record stores a receipt with an operation's first object.
func (s *receipts) record(op *object.Operation, id object.OpID, outcome *object.Outcome) {
	var scratch [512]byte
	encoded, _ := outcome.MarshalMsg(scratch[:0])
	key := s.leader.Draft.Objects.Get(op.Keys[0]).Key
	receipt := object.Receipt{ID: id, Fingerprint: op.Fingerprint(), Outcome: bytes.Clone(encoded)}
	s.leader.Do(shelf.Change{Record: &shelf.Record{Key: key, Receipt: receipt}})
	if count := spillCount(s.leader.Draft.Objects.Get(key), s.leader.Committed.Objects.Get(key), s.env.Scale); count > 0 {
		s.leader.Do(shelf.Change{Spill: &shelf.Spill{Key: key, Count: count, Past: s.env.Past()}})
	}
}

// spillCount is how many of an object's oldest receipts should move to the archive now.
// Only committed ones may.
func spillCount(drafted, committed *object.Object, scale env.Scale) int {
	if committed == nil || committed.Moves != drafted.Moves || !committed.Dropped.Equal(drafted.Dropped) {
		return 0
	}
	old, most := committed.Receipts, scale.Of(carriedReceipts)
	switch {
	case len(old) == 0 || old[0].ID != drafted.Receipts[0].ID || len(drafted.Receipts) < len(old):
		return 0 // the committed receipts are no longer the draft's oldest
	case object.ReceiptBytes(old) > scale.Of(carriedBytes):
		return len(old)
	case len(old) > most:
		return max(len(old)/2, len(old)-most/2)
	}
	return 0
}
