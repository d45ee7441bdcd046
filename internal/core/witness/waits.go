package witness

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// News of a commit waits for a secondWitness in one of three places: an answer at its origin (Confirm), other
// messages at their sender (Delays), and what leaves by the shell before that may have it (WhenWitnessed): a message to an endpoint,
// a feed's records, or a part of a cut.

// Confirm releases an answer for use at this proxy, once all that it shows has its witnesses. With no room to wait, it releases nil.
func (w *Witness) Confirm(a *wire.Answer, release func(*wire.Answer)) {
	mark := cmp.Or(a.Mark, w.Committed(a.Shelf)) // an answer of this proxy's own may have none
	if a.Outcome.Status.Refused() {
		mark = object.Mark{}
	}
	saved := release
	if a.Holder != w.env.Self && !w.logged(a.Mark) { // otherwise its own log is its memory
		w.saver.hurry(a.Mark)
		saved = func(a *wire.Answer) { w.saver.afterSave(a, release) }
	}
	if waits := w.second.want(mark); !waits {
		saved(a)
	} else if held := w.second.hold(heldNews{mark: mark, size: a.Outcome.Size(), release: func() { saved(a) }}); held {
		w.OnHeld(a, 2*witnessPatience)
	} else {
		release(nil)
	}
}

// logged reports whether this proxy votes in a shelf, and has a marked entry in the log on its disk.
func (w *Witness) logged(mark object.Mark) bool {
	group := w.replicas.ShelfGroup(mark.Shelf)
	return group != nil && group.HasSynced(mark)
}

// AfterSave calls then once a watched state's mark is on this disk, unless there is no room to wait. Its sender has seen to any second witness.
func (w *Witness) AfterSave(m *wire.WatchAnswer, then func()) {
	w.saver.afterSave(&wire.Answer{Mark: m.Mark, Outcome: object.Outcome{Result: m.State.Value}}, func(saved *wire.Answer) {
		if saved != nil {
			then()
		}
	})
}

// Delays takes over a message, and reports that it did, if it may leave only once a commit has a witness. With no room to wait, it is lost.
func (w *Witness) Delays(to object.ProxyID, m wire.Message) bool {
	mark := w.owed(to, m)
	if waits := w.second.want(mark); waits {
		w.second.hold(heldNews{mark: mark, size: payloadOf(m), release: func() { w.Transmit(to, m) }})
		return true
	}
	a, answers := m.(*wire.Answer)
	return answers && w.passesWord(to, a)
}

// passesWord takes over an answer for a fellow voter, if a courier sees to its witness. It sends that one's word
// ahead of the answer, so that the voter need not ask another region again.
func (w *Witness) passesWord(to object.ProxyID, a *wire.Answer) bool {
	if to == w.env.Self || a.Mark.Index == 0 || a.Outcome.Status.Refused() {
		return false
	}
	u := w.second.shelf(a.Mark.Shelf)
	if a.Mark.Compare(u.byCourier) > 0 || !slices.Contains(u.members, to) {
		return false
	}
	release := func() {
		if a.Mark.Compare(u.saved) <= 0 {
			w.Transmit(to, &wire.MarkSaved{Mark: u.saved})
		}
		w.Transmit(to, a)
	}
	if !w.second.want(a.Mark) || !w.second.hold(heldNews{mark: a.Mark, size: payloadOf(a), release: release, passing: true}) {
		release()
	}
	return true
}

// owed marks the commit that a message tells of, if its receiver will not see to a witness.
func (w *Witness) owed(to object.ProxyID, m wire.Message) object.Mark {
	view := w.env.View
	witnesses := func(members []object.ProxyID) bool {
		return view.Proxy(to) != nil && reliableWitness(view, view.Proxy(to), members)
	}
	mark, id := wire.MarkOf(m)
	switch m := m.(type) {
	case *wire.NamesResponse: // the receivers of these six note no mark, and so cannot tell if one has outlasted an inquiry
		return w.Committed(m.From)
	case *wire.FollowUpsResponse:
		return w.Committed(m.From)
	case *wire.UpdateDirectory:
		return w.Committed(m.From)
	case *wire.DirectoryUpdated:
		return w.Committed(m.From)
	case *wire.GiveCommitted:
		return w.Committed(m.Giver)
	case *wire.Fenced:
		if len(m.Took) > 0 {
			return w.Committed(m.Taker)
		}
	case *wire.WatchAnswer:
		if !witnesses(view.Members(id)) {
			return w.Committed(id)
		}
	case *wire.Flush: // it must follow its parcel
		if !logsMarks(view) && !witnesses(view.Members(m.From)) {
			return w.Committed(m.From)
		}
	default:
		if !logsMarks(view) && moves(m) && !witnesses(view.Members(id)) {
			return cmp.Or(*mark, w.Committed(id)) // a message to this proxy has none
		}
		// It might arrive after an inquiry that has not waited for its receiver.
		if mark != nil && !witnesses(nil) {
			return *mark
		}
	}
	return object.Mark{}
}

// moves reports whether a message is a parcel, or the news of a take. Once logs have marks, its receiver's log is its witness.
func moves(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Parcel, *wire.Taken:
		return true
	case *wire.Relay:
		return m.CarriesParcel()
	}
	return false
}

// WhenWitnessed calls done once all that a shelf had committed here by some time has a witness,
// or with false if there is no room to wait. One wait covers a whole backlog.
func (w *Witness) WhenWitnessed(id object.ShelfID, at time.Duration, done func(bool)) {
	if at < w.witnessedAt[id] {
		done(true)
		return
	}
	mark, now := w.Committed(id), w.env.Now
	release := func() {
		w.witnessedAt[id] = max(w.witnessedAt[id], now)
		done(true)
	}
	if waits := w.second.want(mark); !waits {
		release()
	} else if held := w.second.hold(heldNews{mark: mark, release: release}); !held {
		done(false)
	}
}

// Covers reports whether all that a shelf had committed here by some time has a witness. If not, it has one asked.
func (w *Witness) Covers(id object.ShelfID, at time.Duration) (witnessed bool) {
	w.WhenWitnessed(id, at, func(found bool) { witnessed = found })
	return witnessed
}

// payloadOf is about the size of a message.
func payloadOf(m wire.Message) int {
	switch m := m.(type) {
	case *wire.Answer:
		return m.Outcome.Size()
	case *wire.Parcel:
		return m.Parcel.Size()
	case *wire.WatchAnswer:
		return len(m.State.Value)
	}
	return len(wire.Append(nil, m))
}
