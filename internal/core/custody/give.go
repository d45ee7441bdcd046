package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	parcelBytes = 1 << 20 // a parcel is closed once it has this much
	outboxLimit = 8192    // parcels on one lane
	resendLimit = 512     // parcels sent again at once
	probeLimit  = 8       // and on mere silence
	// resendAfter, plus a round trip, is how long a taker may stay silent before
	// parcels are sent again, and stalledAfter before it is given no more.
	resendAfter  = 400 * time.Millisecond
	stalledAfter = time.Second
)

// lane is what a reign knows of a lane beyond the shelf's state.
type lane struct {
	waitingSince time.Duration // for the taker's next word; 0 if no parcel is out
	sentAt       time.Duration
	usedAt       time.Duration
	rewoundAt    time.Duration // when all its parcels were last sent again

	gap        bool           // a parcel has come out of turn since the last that was taken
	early      []*wire.Parcel // ordinary parcels that have overtaken the next, in order
	confirming bool           // a Taken is waiting for the next entry
	takenAt    time.Duration  // when one was last sent
}

func (k *Leader) lane(id shelf.Lane) *lane {
	l := k.lanes[id]
	if l == nil {
		l = &lane{usedAt: k.router.Now}
		k.lanes[id] = l
	}
	return l
}

// CanGive reports whether a shelf seems able to take a parcel soon. Giving to one
// that is not is safe, but the objects are out of reach until it is.
func (k *Leader) CanGive(to object.ShelfID) bool {
	return to != k.ID() && k.router.View.IsOpen(to) && !k.router.View.Shelf(to).Stranded && !k.Draft.FencedLost(to) &&
		!k.stalled(shelf.Lane{Peer: to}) && !k.stalled(shelf.Lane{Peer: to, Express: true})
}

func (k *Leader) stalled(id shelf.Lane) bool {
	l := k.lanes[id]
	return l != nil && l.waitingSince != 0 &&
		(k.router.Now-l.waitingSince > stalledAfter || len(k.Draft.Lane(id).Outbox) >= outboxLimit)
}

// Give sends objects to another shelf, by express as far as they can go that way.
func (k *Leader) Give(to object.ShelfID, transfers ...shelf.Transfer) {
	partner := k.partnered(to)
	var express, ordinary []shelf.Transfer
	for _, transfer := range transfers {
		if partner && k.clean(transfer.Key) {
			delete(k.dirty, transfer.Key)
			delete(k.untouched, transfer.Key)
			express = append(express, transfer)
		} else {
			ordinary = append(ordinary, transfer)
		}
	}
	k.giveAll(shelf.Lane{Peer: to, Express: true}, express)
	k.giveAll(shelf.Lane{Peer: to}, ordinary)
}

// GiveTogether is Give for objects that should arrive at once: none goes by
// express unless all can.
func (k *Leader) GiveTogether(to object.ShelfID, transfers ...shelf.Transfer) {
	if slices.ContainsFunc(transfers, func(l shelf.Transfer) bool { return !k.clean(l.Key) }) {
		k.giveAll(shelf.Lane{Peer: to}, transfers)
	} else {
		k.Give(to, transfers...)
	}
}

// clean reports whether an object has no history that rules out an express parcel.
func (k *Leader) clean(key object.Key) bool { return k.dirty[key] == nil || k.untouched[key] }

func (k *Leader) giveAll(id shelf.Lane, transfers []shelf.Transfer) {
	for len(transfers) > 0 {
		n := 0
		for bytes := 0; n < len(transfers) && bytes < parcelBytes; n++ {
			bytes += k.Draft.Objects[transfers[n].Key].Size()
		}
		k.give(&shelf.Give{Lane: id, Objects: transfers[:n:n]})
		transfers = transfers[n:]
	}
}

func (k *Leader) give(g *shelf.Give) {
	parcel, returning := k.pack(g)
	offer := &wire.Parcel{Parcel: parcel}
	for _, o := range parcel.Objects {
		if usage, worthSending := k.Listener.Left(o.Key); worthSending {
			offer.Usage = append(offer.Usage, usage)
		}
	}
	k.Moves += uint64(len(g.Objects))
	k.maintenance.moved(g.Lane.Peer, len(g.Objects))
	if g.Lane.Express {
		k.Express += uint64(len(g.Objects))
		k.dispatch(offer)
	} else {
		for _, transfer := range g.Objects {
			k.Touch(transfer.Key)
		}
		if len(g.Buckets) > 0 || !k.parcelViaCourier(offer) {
			k.OnCommit(NewEntry, func() { k.dispatch(offer) })
		}
	}
	k.OnCommit(Lazy, func() { k.gone(parcel, returning) })
}

// pack makes the give in the draft. It also tells which objects are on their way home.
func (k *Leader) pack(g *shelf.Give) (parcel *shelf.Parcel, returning []bool) {
	returning = make([]bool, len(g.Objects))
	for i, transfer := range g.Objects {
		returning[i] = k.Draft.Objects[transfer.Key].Home == g.Lane.Peer
		delete(k.batch().writes, transfer.Key)
	}
	// Nobody waits for an express give to commit, so it can share a later entry.
	k.applyLazy(shelf.Change{Give: g})
	outbox := k.Draft.Lane(g.Lane).Outbox
	if k.Gave != nil {
		k.Gave(outbox[len(outbox)-1])
	}
	return outbox[len(outbox)-1], returning
}

// Departing finds an object that has been given, in a parcel that cannot leave
// until that commits.
func (k *Leader) Departing(key object.Key) *object.Object {
	if k.Exposed(key) {
		return nil // it may have left, and changed since
	}
	note := k.Draft.Forwards[key]
	id := shelf.Lane{Peer: note.Shelf}
	for _, parcel := range k.Draft.Lane(id).Outbox[len(k.sendable(id)):] {
		for _, o := range parcel.Objects {
			if o.Key == key && o.Moves == note.Moves {
				return o
			}
		}
	}
	return nil
}

// gone spreads the news of a committed give. The tree does not hear of visits:
// its arrows lead to the object's home, whose note leads on.
func (k *Leader) gone(parcel *shelf.Parcel, returning []bool) {
	for i, o := range parcel.Objects {
		a := object.Arrow{Key: o.Key, Place: object.Place{Shelf: parcel.Taker, Moves: o.Moves}}
		k.maintenance.addForward(a, k.router.Now)
		if o.Home == 0 && !returning[i] {
			k.router.Point(a)
			k.router.Reverse(parcel.Taker, a)
		}
	}
}

// Stay ends the visit of an object that will not go home.
func (k *Leader) Stay(key object.Key) {
	o := k.Draft.Objects[key]
	home, a := o.Home, object.Arrow{Key: key, Place: object.Place{Shelf: k.ID(), Moves: o.Moves}}
	k.applyLazy(shelf.Change{Stay: key})
	k.Touch(key)
	k.OnCommit(Urgent, func() {
		k.router.Point(a)
		k.router.Reverse(home, a)
	})
}

// Allocate creates a stub for a name that a bucket on this shelf has not lent.
func (k *Leader) Allocate(key object.Key) {
	k.Do(shelf.Change{Allocate: key})
	k.Touch(key)
}

func (k *Leader) dispatch(offer *wire.Parcel) {
	k.router.Send(k.router.Holder(offer.Parcel.Taker), k.stamp(offer, k.router.Now))
}

// stamp completes a parcel's first offer, and waits for its taker from when it leaves.
func (k *Leader) stamp(offer *wire.Parcel, leavesAt time.Duration) *wire.Parcel {
	id := shelf.Lane{Peer: offer.Parcel.Taker, Express: offer.Parcel.Express}
	l := k.lane(id)
	if l.usedAt = k.router.Now; l.waitingSince == 0 {
		l.waitingSince, l.sentAt = leavesAt, leavesAt
	}
	offer.Term, offer.Committed = k.Term, k.Committed.Lane(id).Given
	return offer
}

func (k *Leader) onTaken(m *wire.Taken) {
	id := shelf.Lane{Peer: m.Taker, Express: m.Express}
	if m.Unconfirmed {
		k.router.SendToShelf(&wire.GiveCommitted{Giver: k.ID(), Taker: m.Taker, Number: k.Committed.Lane(id).Given})
	}
	if outbox := k.Draft.Lane(id).Outbox; len(outbox) == 0 {
		return
	} else if m.Final {
		k.retrieve(id, m.Number)
	} else if m.Number >= outbox[0].Number {
		k.applyLazy(shelf.Change{Forget: &shelf.Through{Lane: id, Number: m.Number}})
		l := k.lane(id)
		if l.waitingSince, l.sentAt = k.router.Now, k.router.Now; len(k.sendable(id)) == 0 {
			l.waitingSince = 0
		}
	}
	if m.Gap && !m.Final && k.router.Now-k.lane(id).rewoundAt > k.laneTimeout(id) {
		k.resend(id)
	}
}

// laneTimeout is how long a lane's taker may take to answer.
func (k *Leader) laneTimeout(id shelf.Lane) time.Duration {
	return resendAfter + k.router.View.ShelfRoundTrip(k.ID(), id.Peer)
}

// retrieve takes back the parcels after the last one that a sealed shelf took.
func (k *Leader) retrieve(id shelf.Lane, taken uint64) {
	var keys []object.Key
	for _, parcel := range k.Draft.Lane(id).Outbox {
		if parcel.Number > taken {
			keys = append(keys, parcel.Keys()...)
		}
	}
	k.Do(shelf.Change{Retrieve: &shelf.Through{Lane: id, Number: taken}})
	k.lane(id).waitingSince, k.maintenance.bucketsAt = 0, 0
	for _, key := range keys {
		k.Touch(key)
		a := object.Arrow{Key: key, Place: k.Draft.Forwards[key]}
		k.OnCommit(Urgent, func() {
			k.router.Point(a)
			k.maintenance.addForward(a, 0)
		})
	}
	k.Listener.Arrived(keys, nil)
}

// sendable lists the parcels of a lane that are out, or could be.
func (k *Leader) sendable(id shelf.Lane) []*shelf.Parcel {
	outbox := k.Draft.Lane(id).Outbox
	for committed := k.Committed.Lane(id).Given; !id.Express && len(outbox) > 0 && outbox[len(outbox)-1].Number > committed; {
		outbox = outbox[:len(outbox)-1]
	}
	return outbox
}

// Resend offers a shelf all the parcels that it has not confirmed, as when it has
// a new leader.
func (k *Leader) Resend(to object.ShelfID) {
	if !k.Open() {
		k.fence(to)
		return
	}
	for _, id := range []shelf.Lane{{Peer: to}, {Peer: to, Express: true}} {
		if l := k.lanes[id]; l != nil {
			l.waitingSince = 0 // the new leader has not kept us waiting
		}
		k.resend(id)
	}
}

func (k *Leader) resend(id shelf.Lane) {
	if parcels := k.sendable(id); len(parcels) > 0 {
		k.lane(id).rewoundAt = k.router.Now
		k.offer(id, parcels[:min(len(parcels), resendLimit)])
	}
}

// probe answers a taker's silence. That may be the silence of one with too much to
// do, so of many parcels it gets only the last. If it lacks the others, it will say so.
func (k *Leader) probe(id shelf.Lane) {
	parcels := k.sendable(id)
	if len(parcels) > probeLimit {
		parcels = parcels[len(parcels)-1:]
	}
	k.offer(id, parcels)
}

func (k *Leader) offer(id shelf.Lane, parcels []*shelf.Parcel) {
	l := k.lane(id)
	if l.sentAt = k.router.Now; l.waitingSince == 0 {
		l.waitingSince = k.router.Now
	}
	for _, parcel := range parcels {
		k.router.SendToShelf(&wire.Parcel{Parcel: parcel, Term: k.Term, Committed: k.Committed.Lane(id).Given})
	}
}

func (k *Leader) tickLanes() {
	for _, id := range k.Draft.BusyLanes() {
		peer, l := k.router.View.Shelf(id.Peer), k.lane(id)
		if k.Draft.FencedLost(id.Peer) {
			k.abandonLane(id, peer)
			continue
		}
		if peer != nil && peer.State == atlas.Retired {
			k.closeLane(id, peer)
			continue
		}
		if len(k.sendable(id)) > 0 && k.router.Now-l.sentAt > k.laneTimeout(id) {
			k.router.RefreshLeader(id.Peer)
			k.BackOffCouriers(k.router.Holder(id.Peer))
			k.probe(id)
		}
		if len(k.Draft.Lane(id).Unconfirmed) > 0 && k.router.Now-l.takenAt > confirmTimeout {
			k.router.RefreshLeader(id.Peer)
			k.confirm(id, true)
		}
	}
}

// closeLane goes by the numbers that a retired shelf left in the atlas.
func (k *Leader) closeLane(id shelf.Lane, peer *atlas.Shelf) {
	var taken uint64
	for _, mark := range peer.Took {
		if mark.Giver == k.ID() && mark.Express == id.Express {
			taken = mark.Number
		}
	}
	if len(k.Draft.Lane(id).Outbox) > 0 {
		k.retrieve(id, taken)
	}
	k.giveCommitted(id.Peer, ^uint64(0))
}
