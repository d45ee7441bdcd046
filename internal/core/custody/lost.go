package custody

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Every shelf shuns a lost one in its own log, so that a later leader with an
// older atlas does too. Parcels to it stay in the outbox, as evidence for its
// heir, until the atlas says that the recovery is over. See package salvage.

// fenceLost fences the shelves that the atlas has given up. The keeper is open, so
// its log has every express give, and no later leader will have anything to ask them.
func (k *Leader) fenceLost() {
	view := k.router.View
	if k.maintenance.fencedAt == view.Version {
		return
	}
	k.maintenance.fencedAt = view.Version
	for i := range view.Shelves {
		if id := view.Shelves[i].ID; view.IsLost(id) && !k.Draft.FencedLost(id) {
			k.Do(shelf.Change{Partner: &shelf.Partner{Shelf: id, Remove: true}})
			k.Do(shelf.FenceLost(id))
			k.giveCommitted(id, ^uint64(0))
		}
	}
}

// FenceBlocked reports whether the keeper awaits the word of a partner that is lost. It
// will never learn what went there by express, and perhaps onward. Any object on the
// shelf or on its way here may be a stale copy, so the shelf has to be recovered too.
func (k *Leader) FenceBlocked() bool {
	return slices.ContainsFunc(k.fencing.partners, k.router.View.IsLost)
}

// fromLost reports whether mail comes from a lost shelf whose voters have not heard so.
func (k *Leader) fromLost(m wire.ShelfMessage) bool {
	switch m := m.(type) {
	case *wire.Parcel:
		return k.Draft.FencedLost(m.Parcel.Giver)
	case *wire.Taken:
		return k.Draft.FencedLost(m.Taker)
	case *wire.DirectoryUpdated:
		return k.Draft.FencedLost(m.From)
	}
	return false
}

// abandonLane drops the parcels to a lost shelf once its heir has used them.
func (k *Leader) abandonLane(id shelf.Lane, peer *atlas.Shelf) {
	if t := k.Draft.Lane(id); len(t.Outbox) > 0 && peer != nil && peer.State == atlas.Lost && !peer.Recovering() {
		k.Do(shelf.Change{Forget: &shelf.Through{Lane: id, Number: t.Given}})
	}
}

// underWay has the keys in parcels that may not have been taken. Their notes are
// not filed yet: if this shelf were lost, a bucket would point to a live shelf that
// never gets the object, and nothing would show that it is missing.
func (k *Leader) underWay() map[object.Key]bool {
	keys := map[object.Key]bool{}
	for _, traffic := range k.Draft.Lanes {
		for _, parcel := range traffic.Outbox {
			for _, o := range parcel.Objects {
				keys[o.Key] = true
			}
		}
	}
	return keys
}

// Revive puts a part of a recovery's verdict on the shelf.
func (k *Leader) Revive(r *shelf.Revival) {
	k.Do(shelf.Change{Revive: r})
	keys, notes := make([]object.Key, len(r.Objects)), slices.Clone(r.Forwards)
	for i, o := range r.Objects {
		keys[i], notes = o.Key, append(notes, object.Arrow{Key: o.Key, Place: k.Draft.Forwards[o.Key]})
		k.Touch(o.Key)
	}
	k.OnCommit(Urgent, func() {
		for _, a := range notes {
			k.router.Point(a)
			k.maintenance.addForward(a, 0)
		}
	})
	k.maintenance.bucketsAt = 0
	k.Listener.Arrived(keys, nil)
}
