package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// pins follows guest calls through the logs. A guest counts as having run at its host's entry. It checks that
//
//   - a host serves only a party that is out in its home's log, and not before a marker that the party came after;
//   - a pinned object does not move, and gets only the value and the receipt of its reply;
//   - a party is back only with all its replies stored, unless its host is lost;
//   - a host drops a reply only once its home's log has it, or that home has ended.
type pins struct {
	byKey map[object.Key]*pinned
	// lentAfter has the marker that precedes each party that is out.
	lentAfter map[partyID]atlas.Version
	// owed has the receipts of the guests that have run, until their homes have them.
	owed map[object.OpID]bool
	ran  int
}

type partyID struct {
	home, host object.ShelfID
	number     uint64
}

type pinned struct {
	party partyID
	owed  *object.Value // the value that the reply has, until it is stored
}

func newPins() pins {
	return pins{byKey: map[object.Key]*pinned{}, lentAfter: map[partyID]atlas.Version{}, owed: map[object.OpID]bool{}}
}

func receiptOfPin(pin *shelf.Pin) object.OpID {
	if pin.Step != nil {
		return pin.ID.OfRun()
	}
	return pin.ID
}

func (w *checker) partyOut(id partyID) *shelf.Party {
	out := w.log(id.home).state.GuestLane(id.host).Out
	at := slices.IndexFunc(out, func(p *shelf.Party) bool { return p.Number == id.number })
	if at < 0 {
		violate("party %s is not out", brief(id))
	}
	return out[at]
}

func (w *checker) lend(s *shelf.State, c *shelf.Change) {
	id := partyID{s.ID, c.Lend.Host, c.Lend.Number}
	for _, key := range c.Lend.Keys() {
		w.mustBeCurrent(s, key)
		w.mustBeFree(s, key)
		w.pins.byKey[key] = &pinned{party: id}
	}
	w.pins.lentAfter[id] = s.Cut
	s.Apply(c)
}

func (w *checker) mustBeFree(s *shelf.State, key object.Key) {
	if p := w.pins.byKey[key]; p != nil {
		violate("shelf %d has used %s, which is pinned for %s", s.ID, key, brief(p.party))
	}
}

func (w *checker) serve(s *shelf.State, c *shelf.Change) {
	id := partyID{c.Served.Home, s.ID, c.Served.Number}
	party, replies := w.partyOut(id), c.Served.Decode()
	if len(replies) > 0 && len(replies) != len(party.Pins) || c.Served.Cut != s.Cut || s.Cut < w.pins.lentAfter[id] || s.FencedLost(id.home) {
		violate("party %s of %d guests, from after cut %d, has got %d replies after cut %d", brief(id), len(party.Pins), w.pins.lentAfter[id], len(replies), s.Cut)
	}
	for i, reply := range replies {
		if reply.Outcome == nil {
			continue
		}
		if s.Sealed {
			violate("shelf %d is sealed, and has run a guest", s.ID)
		}
		for _, write := range reply.Writes {
			w.owe(s, id, write)
		}
		if pin := &party.Pins[i]; pin.Step == nil || !reply.Outcome.Error {
			receipt := object.Receipt{ID: receiptOfPin(pin)}
			receipt.Outcome, _ = reply.Outcome.MarshalMsg(nil)
			w.record(receipt)
			w.pins.owed[receipt.ID] = true
		}
		w.pins.ran++
	}
	s.Apply(c)
}

// owe takes a guest's write to an object at home, which has taken effect now.
func (w *checker) owe(host *shelf.State, id partyID, write shelf.Written) {
	p, before := w.pins.byKey[write.Key], w.current[write.Key].Object
	if p == nil || p.party != id || write.After.Version != before.Version+1 {
		violate("party %s has written version %d of %s", brief(id), write.After.Version, brief(before))
	}
	p.owed = &write.After
	after := &object.Object{Key: write.Key, Value: write.After.JSON, Version: write.After.Version}
	w.fed.noteWrite(host.ID, before, after)
	w.note(after, before.Version)
	w.noteShrinking(after, len(before.Value), before.Version)
}

// stores takes a change to an object, and reports whether it is a reply's write or receipt. Those have been noted before.
func (w *checker) stores(s *shelf.State, c *shelf.Change) bool {
	p := w.pins.byKey[edited(c)]
	switch {
	case p == nil || c.Write == nil && c.Record == nil:
		return false
	case c.Record != nil:
		id := c.Record.Receipt.ID
		if !w.pins.owed[id] || !bytes.Equal(c.Record.Receipt.Outcome, w.receipts[id]) {
			violate("%s is pinned, and has got the receipt of %v", c.Record.Key, id)
		}
		delete(w.pins.owed, id)
		s.Apply(c)
	default:
		s.Apply(c)
		if o := s.Objects.Get(c.Write.Key); p.owed == nil || p.owed.Version != o.Version || !bytes.Equal(p.owed.JSON, o.Value) {
			violate("%s is pinned, and has become %s for the reply %s", o.Key, brief(o), brief(p.owed))
		}
		p.owed = nil
	}
	w.hold(s, edited(c))
	return true
}

func (w *checker) back(s *shelf.State, c *shelf.Change) {
	id := partyID{s.ID, c.Back.Host, c.Back.Number}
	party, lost := w.partyOut(id), s.FencedLost(id.host)
	host := w.log(id.host).state
	if served := host.GuestLane(s.ID).Served(id.number); !lost && (served == nil && !host.Sealed || served != nil && s.Cut < served.Cut && !host.Sealed) {
		violate("party %s is back after cut %d, and its host has %s", brief(id), s.Cut, brief(served))
	}
	for i := range party.Pins {
		pin := &party.Pins[i]
		unstored := w.pins.owed[receiptOfPin(pin)]
		for _, key := range pin.Keys {
			unstored = unstored || w.pins.byKey[key].owed != nil
			delete(w.pins.byKey, key)
		}
		if unstored && !lost {
			violate("party %s is back without the reply to %v", brief(id), pin.ID)
		}
	}
	delete(w.pins.lentAfter, id)
	s.Apply(c)
}

func (w *checker) collect(s *shelf.State, c *shelf.Change) {
	if home := c.Collected.Home; c.Collected.Through > w.log(home).state.GuestLane(s.ID).Done() && !w.void[home] && w.atlas.Shelf(home).State != atlas.Retired {
		violate("shelf %d has dropped %s, which that shelf has yet to store", s.ID, brief(c.Collected))
	}
	s.Apply(c)
}

// mustHaveReply checks an object that is revived while its guest is out. If the host lives, it has the last value.
func (w *checker) mustHaveReply(o *object.Object) {
	if p := w.pins.byKey[o.Key]; p != nil && p.owed != nil && o.Exists() && !w.atlas.IsLost(p.party.host) && !bytes.Equal(o.Value, p.owed.JSON) {
		violate("%s is revived, though shelf %d has the reply %s", brief(o), p.party.host, brief(p.owed))
	}
}

// auditGuests reports a party that is out, or a reply that is kept, which at rest none may be.
func (w *checker) auditGuests(a *atlas.Atlas) error {
	for _, id := range slices.Sorted(maps.Keys(w.logs)) {
		for _, lane := range w.logs[id].state.GuestLanes {
			if len(lane.Out)+len(lane.Kept) > 0 && !a.Shelf(id).Ended() {
				return fmt.Errorf("shelf %d has %d parties at shelf %d, and keeps %d replies for it", id, len(lane.Out), lane.Peer, len(lane.Kept))
			}
		}
	}
	return nil
}
