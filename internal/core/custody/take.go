package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// confirmTimeout is how long a taker remembers an express parcel before it asks
// whether it still must. The giver's next parcel usually tells it sooner.
const confirmTimeout = 2 * time.Second

// earlyLimit is how many parcels of a lane are kept while an earlier one is missing.
// Parcels overtake each other when one goes by courier and another does not.
const earlyLimit = 64

func (k *Leader) onParcel(m *wire.Parcel) {
	id := shelf.Lane{Peer: m.Parcel.Giver, Express: m.Parcel.Express}
	l := k.lane(id)
	if !id.Express && m.Parcel.Number > k.Draft.Lane(id).Taken+1 && len(l.early) < earlyLimit {
		if at, kept := slices.BinarySearchFunc(l.early, m, byNumber); !kept {
			l.early = slices.Insert(l.early, at, m)
		}
	}
	k.consider(id, m)
	for len(l.early) > 0 && l.early[0].Parcel.Number <= k.Draft.Lane(id).Taken+1 {
		next := l.early[0]
		l.early = slices.Delete(l.early, 0, 1)
		k.consider(id, next)
	}
}

func byNumber(a, b *wire.Parcel) int { return cmp.Compare(a.Parcel.Number, b.Parcel.Number) }

// consider takes a parcel if it is the next of its lane, and answers its giver.
func (k *Leader) consider(id shelf.Lane, m *wire.Parcel) {
	parcel := m.Parcel
	traffic := k.Draft.Lane(id)
	if parcel.Number == traffic.Taken+1 && slices.ContainsFunc(parcel.Objects, k.outdates) {
		return
	}
	if parcel.Express {
		if m.Term < traffic.Fence {
			return
		}
		k.giveCommitted(parcel.Giver, m.Committed)
	}
	if parcel.Number > traffic.Taken {
		k.lane(id).gap = parcel.Number > traffic.Taken+1
	}
	if !k.Draft.Sealed && parcel.Number == traffic.Taken+1 {
		k.take(m)
	}
	k.confirm(id, false)
}

// outdates reports whether an object that is offered is a later state of one in
// the draft. Then a later leader has given it away, and this one can commit nothing.
func (k *Leader) outdates(o *object.Object) bool {
	held := k.Draft.Objects[o.Key]
	return held != nil && held.Moves < o.Moves
}

func (k *Leader) take(m *wire.Parcel) {
	k.applyLazy(shelf.Change{Take: m.Parcel})
	if len(m.Parcel.Buckets) > 0 {
		k.maintenance.bucketsAt = 0
	}
	var keys []object.Key
	for _, o := range m.Parcel.Objects {
		if held := k.Draft.Objects[o.Key]; held != nil && held.Moves == o.Moves {
			k.Touch(o.Key)
			// One that is back before its give is known to have committed is still in its
			// knot, which an express give would never let it leave.
			if keys = append(keys, o.Key); !m.Parcel.Express && k.depSets[o.Key] == nil {
				k.untouched[o.Key] = true
			}
		}
	}
	k.OnCommit(Soon, func() {
		for _, o := range m.Parcel.Objects {
			if o.Home == 0 {
				k.router.Point(object.Arrow{Key: o.Key, Place: object.Place{Shelf: k.ID(), Moves: o.Moves}})
			}
		}
	})
	k.Listener.Arrived(keys, m.Usage)
}

// confirm tells a giver how far its lane has been taken, once that is committed.
func (k *Leader) confirm(id shelf.Lane, unsettled bool) {
	l := k.lane(id)
	if l.takenAt = k.router.Now; l.confirming {
		return
	}
	l.confirming = true
	k.OnCommit(Soon, func() {
		l.confirming = false
		taken := k.Committed.Lane(id).Taken
		k.router.SendToShelf(&wire.Taken{
			Giver: id.Peer, Taker: k.ID(), Express: id.Express,
			Number: taken, Final: k.Committed.Sealed, Gap: l.gap, Unconfirmed: unsettled,
		})
		if k.Draft.Lane(id).Taken > taken {
			k.confirm(id, false)
		}
	})
}

func (k *Leader) giveCommitted(giver object.ShelfID, number uint64) {
	id := shelf.Lane{Peer: giver, Express: true}
	if unsettled := k.Draft.Lane(id).Unconfirmed; len(unsettled) > 0 && unsettled[0].Number <= number {
		k.applyLazy(shelf.Change{GiveCommitted: &shelf.Through{Lane: id, Number: number}})
	}
}
