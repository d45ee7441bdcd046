package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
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

func (k *Keeper) lane(id shelf.Lane) *lane {
	l := k.lanes[id]
	if l == nil {
		l = &lane{usedAt: k.router.Now}
		k.lanes[id] = l
	}
	return l
}

// CanGive reports whether a shelf seems able to take a parcel soon. Giving to one
// that is not is safe, but the objects are out of reach until it is.
func (k *Keeper) CanGive(to object.ShelfID) bool {
	return to != k.ID() && k.router.View.IsOpen(to) && !k.router.View.Shelf(to).Stranded && !k.Draft.Shuns(to) &&
		!k.stalled(shelf.Lane{Peer: to}) && !k.stalled(shelf.Lane{Peer: to, Express: true})
}

func (k *Keeper) stalled(id shelf.Lane) bool {
	l := k.lanes[id]
	return l != nil && l.waitingSince != 0 &&
		(k.router.Now-l.waitingSince > stalledAfter || len(k.Draft.Traffic(id).Outbox) >= outboxLimit)
}

// Give sends objects to another shelf, by express as far as they can go that way.
func (k *Keeper) Give(to object.ShelfID, leavers ...shelf.Leaver) {
	partner := k.partnered(to)
	var express, ordinary []shelf.Leaver
	for _, leaver := range leavers {
		if partner && k.clean(leaver.Key) {
			delete(k.dirty, leaver.Key)
			delete(k.untouched, leaver.Key)
			express = append(express, leaver)
		} else {
			ordinary = append(ordinary, leaver)
		}
	}
	k.giveAll(shelf.Lane{Peer: to, Express: true}, express)
	k.giveAll(shelf.Lane{Peer: to}, ordinary)
}

// GiveTogether is Give for objects that should arrive at once: none goes by
// express unless all can.
func (k *Keeper) GiveTogether(to object.ShelfID, leavers ...shelf.Leaver) {
	if slices.ContainsFunc(leavers, func(l shelf.Leaver) bool { return !k.clean(l.Key) }) {
		k.giveAll(shelf.Lane{Peer: to}, leavers)
	} else {
		k.Give(to, leavers...)
	}
}

// clean reports whether an object has no history that rules out an express parcel.
func (k *Keeper) clean(key object.Key) bool { return k.dirty[key] == nil || k.untouched[key] }

func (k *Keeper) giveAll(id shelf.Lane, leavers []shelf.Leaver) {
	for len(leavers) > 0 {
		n := 0
		for bytes := 0; n < len(leavers) && bytes < parcelBytes; n++ {
			bytes += k.Draft.Objects[leavers[n].Key].Size()
		}
		k.give(&shelf.Give{Lane: id, Objects: leavers[:n:n]})
		leavers = leavers[n:]
	}
}

func (k *Keeper) give(g *shelf.Give) {
	parcel, returning := k.pack(g)
	offer := &wire.Parcel{Parcel: parcel}
	for _, o := range parcel.Objects {
		if usage, worthSending := k.Tenant.Left(o.Key); worthSending {
			offer.Usage = append(offer.Usage, usage)
		}
	}
	k.Moves += uint64(len(g.Objects))
	k.chores.moved(g.Lane.Peer, len(g.Objects))
	if g.Lane.Express {
		k.Express += uint64(len(g.Objects))
		k.dispatch(offer)
	} else {
		for _, leaver := range g.Objects {
			k.Touch(leaver.Key)
		}
		if len(g.Buckets) > 0 || !k.entrustParcel(offer) {
			k.Confirm(func() { k.dispatch(offer) })
		}
	}
	k.eventually(func() { k.gone(parcel, returning) })
}

// pack makes the give in the draft. It also tells which objects are on their way home.
func (k *Keeper) pack(g *shelf.Give) (parcel *shelf.Parcel, returning []bool) {
	returning = make([]bool, len(g.Objects))
	for i, leaver := range g.Objects {
		returning[i] = k.Draft.Objects[leaver.Key].Home == g.Lane.Peer
		delete(k.batch().writes, leaver.Key)
	}
	// Nobody waits for an express give to commit, so it can share a later entry.
	k.chore(shelf.Change{Give: g})
	outbox := k.Draft.Traffic(g.Lane).Outbox
	if k.Gave != nil {
		k.Gave(outbox[len(outbox)-1])
	}
	return outbox[len(outbox)-1], returning
}

// Departing finds an object that has been given, in a parcel that cannot leave
// until that commits.
func (k *Keeper) Departing(key object.Key) *object.Object {
	if k.Exposed(key) {
		return nil // it may have left, and changed since
	}
	note := k.Draft.Notes[key]
	id := shelf.Lane{Peer: note.Shelf}
	for _, parcel := range k.Draft.Traffic(id).Outbox[len(k.sendable(id)):] {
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
func (k *Keeper) gone(parcel *shelf.Parcel, returning []bool) {
	for i, o := range parcel.Objects {
		a := object.Arrow{Key: o.Key, Place: object.Place{Shelf: parcel.Taker, Moves: o.Moves}}
		k.chores.noted(a, k.router.Now)
		if o.Home == 0 && !returning[i] {
			k.router.Point(a)
			k.router.Reverse(parcel.Taker, a)
		}
	}
}

// Stay ends the visit of an object that will not go home.
func (k *Keeper) Stay(key object.Key) {
	o := k.Draft.Objects[key]
	home, a := o.Home, object.Arrow{Key: key, Place: object.Place{Shelf: k.ID(), Moves: o.Moves}}
	k.chore(shelf.Change{Stay: key})
	k.Touch(key)
	k.After(func() {
		k.router.Point(a)
		k.router.Reverse(home, a)
	})
}

// Lend creates a stub for a name that a bucket on this shelf has not lent.
func (k *Keeper) Lend(key object.Key) {
	k.Do(shelf.Change{Lend: key})
	k.Touch(key)
}

func (k *Keeper) dispatch(offer *wire.Parcel) {
	k.router.Send(k.router.Holder(offer.Parcel.Taker), k.stamp(offer, k.router.Now))
}

// stamp completes a parcel's first offer, and waits for its taker from when it leaves.
func (k *Keeper) stamp(offer *wire.Parcel, leavesAt time.Duration) *wire.Parcel {
	id := shelf.Lane{Peer: offer.Parcel.Taker, Express: offer.Parcel.Express}
	l := k.lane(id)
	if l.usedAt = k.router.Now; l.waitingSince == 0 {
		l.waitingSince, l.sentAt = leavesAt, leavesAt
	}
	offer.Term, offer.Settled = k.Term, k.Committed.Traffic(id).Given
	return offer
}

func (k *Keeper) onTaken(m *wire.Taken) {
	id := shelf.Lane{Peer: m.Taker, Express: m.Express}
	if m.Unsettled {
		k.router.Post(&wire.Settled{Giver: k.ID(), Taker: m.Taker, Number: k.Committed.Traffic(id).Given})
	}
	if outbox := k.Draft.Traffic(id).Outbox; len(outbox) == 0 {
		return
	} else if m.Final {
		k.retrieve(id, m.Number)
	} else if m.Number >= outbox[0].Number {
		k.chore(shelf.Change{Forget: &shelf.Through{Lane: id, Number: m.Number}})
		l := k.lane(id)
		if l.waitingSince, l.sentAt = k.router.Now, k.router.Now; len(k.sendable(id)) == 0 {
			l.waitingSince = 0
		}
	}
	if m.Gap && !m.Final && k.router.Now-k.lane(id).rewoundAt > k.patience(id) {
		k.resend(id)
	}
}

// patience is how long a lane's taker may take to answer.
func (k *Keeper) patience(id shelf.Lane) time.Duration {
	return resendAfter + k.router.View.Between(k.ID(), id.Peer)
}

// retrieve takes back the parcels after the last one that a sealed shelf took.
func (k *Keeper) retrieve(id shelf.Lane, taken uint64) {
	var keys []object.Key
	for _, parcel := range k.Draft.Traffic(id).Outbox {
		if parcel.Number > taken {
			keys = append(keys, parcel.Keys()...)
		}
	}
	k.Do(shelf.Change{Retrieve: &shelf.Through{Lane: id, Number: taken}})
	k.lane(id).waitingSince, k.chores.bucketsAt = 0, 0
	for _, key := range keys {
		k.Touch(key)
		a := object.Arrow{Key: key, Place: k.Draft.Notes[key]}
		k.After(func() {
			k.router.Point(a)
			k.chores.noted(a, 0)
		})
	}
	k.Tenant.Arrived(keys, nil)
}

// sendable lists the parcels of a lane that are out, or could be.
func (k *Keeper) sendable(id shelf.Lane) []*shelf.Parcel {
	outbox := k.Draft.Traffic(id).Outbox
	for committed := k.Committed.Traffic(id).Given; !id.Express && len(outbox) > 0 && outbox[len(outbox)-1].Number > committed; {
		outbox = outbox[:len(outbox)-1]
	}
	return outbox
}

// Resend offers a shelf all the parcels that it has not confirmed, as when it has
// a new leader.
func (k *Keeper) Resend(to object.ShelfID) {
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

func (k *Keeper) resend(id shelf.Lane) {
	if parcels := k.sendable(id); len(parcels) > 0 {
		k.lane(id).rewoundAt = k.router.Now
		k.offer(id, parcels[:min(len(parcels), resendLimit)])
	}
}

// probe answers a taker's silence. That may be the silence of one with too much to
// do, so of many parcels it gets only the last. If it lacks the others, it will say so.
func (k *Keeper) probe(id shelf.Lane) {
	parcels := k.sendable(id)
	if len(parcels) > probeLimit {
		parcels = parcels[len(parcels)-1:]
	}
	k.offer(id, parcels)
}

func (k *Keeper) offer(id shelf.Lane, parcels []*shelf.Parcel) {
	l := k.lane(id)
	if l.sentAt = k.router.Now; l.waitingSince == 0 {
		l.waitingSince = k.router.Now
	}
	for _, parcel := range parcels {
		k.router.Post(&wire.Parcel{Parcel: parcel, Term: k.Term, Settled: k.Committed.Traffic(id).Given})
	}
}

func (k *Keeper) tickLanes() {
	for _, id := range k.Draft.BusyLanes() {
		peer, l := k.router.View.Shelf(id.Peer), k.lane(id)
		if k.Draft.Shuns(id.Peer) {
			k.abandonLane(id, peer)
			continue
		}
		if peer != nil && peer.State == atlas.Retired {
			k.closeLane(id, peer)
			continue
		}
		if len(k.sendable(id)) > 0 && k.router.Now-l.sentAt > k.patience(id) {
			k.router.Doubt(id.Peer)
			k.Mistrust(k.router.Holder(id.Peer))
			k.probe(id)
		}
		if len(k.Draft.Traffic(id).Unsettled) > 0 && k.router.Now-l.takenAt > settlePatience {
			k.router.Doubt(id.Peer)
			k.confirm(id, true)
		}
	}
}

// closeLane goes by the numbers that a retired shelf left in the atlas.
func (k *Keeper) closeLane(id shelf.Lane, peer *atlas.Shelf) {
	var taken uint64
	for _, mark := range peer.Took {
		if mark.Giver == k.ID() && mark.Express == id.Express {
			taken = mark.Number
		}
	}
	if len(k.Draft.Traffic(id).Outbox) > 0 {
		k.retrieve(id, taken)
	}
	k.settle(id.Peer, ^uint64(0))
}
