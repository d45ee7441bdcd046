package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// confirmTimeout is how long a taker remembers an express parcel before it asks
// whether it still must. The giver's next parcel usually tells it sooner.
const confirmTimeout = 2 * time.Second

// Up to earlyLimit parcels of a lane, with earlyBytes, are kept while an earlier one is missing. Parcels overtake
// each other when one goes by courier and another does not, and hundreds of visits may follow a hot object at once.
const (
	earlyLimit = 1024
	earlyBytes = 64 << 20
)

// taker is the receiving end of the shelf's lanes.
//
// Invariants:
//   - A lane's parcels are taken in the order of their numbers, each once.
//   - A giver is told only of takes that have committed.
//   - No express parcel is taken from a term behind its lane's fence, or through another term's door before its give has committed.
type taker struct {
	wiring
	lanes map[shelf.Lane]*inbound
}

// inbound is what a taker knows of a lane beyond the shelf's state.
type inbound struct {
	gap        bool           // a parcel has come out of turn since the last that was taken
	early      []*wire.Parcel // ordinary parcels that have overtaken the next, in order
	earlyBytes int
	confirming bool          // a Taken is waiting for the next entry
	takenAt    time.Duration // when one was last asked for
}

func newTaker(w wiring) taker { return taker{wiring: w, lanes: map[shelf.Lane]*inbound{}} }

func (t *taker) lane(id shelf.Lane) *inbound {
	l := t.lanes[id]
	if l == nil {
		l = &inbound{}
		t.lanes[id] = l
	}
	return l
}

func (t *taker) onParcel(m *wire.Parcel) {
	if t.env.View.Restore.Stage == atlas.Closing {
		return // the shelves are being counted, and this one may have been called empty
	}
	id := shelf.Lane{Peer: m.Parcel.Giver, Express: m.Parcel.Express}
	l := t.lane(id)
	if !id.Express && m.Parcel.Number > t.pipeline.Draft.Lane(id).Taken+1 && len(l.early) < t.env.Scale.Of(earlyLimit) && l.earlyBytes < earlyBytes {
		if at, kept := slices.BinarySearchFunc(l.early, m, byNumber); !kept {
			l.early = slices.Insert(l.early, at, m)
			l.earlyBytes += m.Parcel.Size()
		}
	}
	t.consider(id, m)
	for len(l.early) > 0 && l.early[0].Parcel.Number <= t.pipeline.Draft.Lane(id).Taken+1 {
		next := l.early[0]
		l.early = slices.Delete(l.early, 0, 1)
		l.earlyBytes -= next.Parcel.Size()
		t.consider(id, next)
	}
}

func byNumber(a, b *wire.Parcel) int { return cmp.Compare(a.Parcel.Number, b.Parcel.Number) }

// consider takes a parcel if it is the next of its lane, and answers its giver.
func (t *taker) consider(id shelf.Lane, m *wire.Parcel) {
	parcel := m.Parcel
	state := t.pipeline.Draft.Lane(id)
	if parcel.Express {
		if m.Term < state.Fence {
			return
		}
		t.giveCommitted(parcel.Giver, m.Committed)
	}
	wrongDoor := m.Door != 0 && m.Door != t.pipeline.Term && parcel.Number > m.Committed
	if parcel.Number > state.Taken {
		t.lane(id).gap = parcel.Number > state.Taken+1 || wrongDoor
	}
	if !t.pipeline.Draft.Sealed && parcel.Number == state.Taken+1 && !wrongDoor {
		t.take(m)
	}
	t.confirm(id, false)
}

func (t *taker) take(m *wire.Parcel) {
	t.pipeline.mark(m.Cut)
	t.pipeline.applyLazy(shelf.Change{Take: m.Parcel})
	if len(m.Parcel.Buckets) > 0 {
		t.backlog.checkBuckets()
	}
	keys := make([]object.Key, 0, len(m.Parcel.Objects))
	var settled []object.Arrow
	for _, o := range m.Parcel.Objects {
		if held := t.pipeline.Draft.Objects.Get(o.Key); held != nil && held.Moves == o.Moves {
			keys = append(keys, o.Key)
			// An object that is back before its give is known to have committed is still in a
			// dependency set. If it left by express, it would leave that set too soon.
			h := t.pipeline.touch(o.Key)
			h.untouched = !m.Parcel.Express && h.set == nil
		}
		if o.Home == 0 {
			settled = append(settled, object.Arrow{Key: o.Key, Place: object.Place{Shelf: t.pipeline.ID(), Moves: o.Moves}})
		}
	}
	t.pipeline.OnCommit(Soon, func() {
		for _, a := range settled {
			t.router.Point(a)
		}
	})
	t.hooks.Listener.Arrived(m.Parcel.Giver, keys, m.Usage)
}

// confirm tells a giver how far its lane has been taken, once that is committed.
// With unconfirmed, it also asks which of its express gives have committed.
func (t *taker) confirm(id shelf.Lane, unconfirmed bool) {
	l := t.lane(id)
	l.takenAt = t.env.Now
	if l.confirming {
		return
	}
	l.confirming = true
	t.pipeline.OnCommit(Soon, func() {
		l.confirming = false
		taken := t.pipeline.Committed.Lane(id).Taken
		t.router.SendToShelf(&wire.Taken{
			Giver: id.Peer, Taker: t.pipeline.ID(), Express: id.Express,
			Number: taken, Final: t.pipeline.Committed.Sealed, Gap: l.gap, Unconfirmed: unconfirmed, Cut: t.pipeline.Committed.Cut,
		})
		if t.pipeline.Draft.Lane(id).Taken > taken {
			t.confirm(id, false)
		}
	})
}

// giveCommitted forgets a giver's express parcels up to a number, since its log now has them.
func (t *taker) giveCommitted(giver object.ShelfID, number uint64) {
	id := shelf.Lane{Peer: giver, Express: true}
	if unconfirmed := t.pipeline.Draft.Lane(id).Unconfirmed; len(unconfirmed) > 0 && unconfirmed[0].Number <= number {
		t.pipeline.applyLazy(shelf.Change{GiveCommitted: &shelf.Through{Lane: id, Number: number}})
	}
}

// tickLane asks a giver that has gone quiet about its express gives.
func (t *taker) tickLane(id shelf.Lane) {
	if len(t.pipeline.Draft.Lane(id).Unconfirmed) > 0 && t.env.Now-t.lane(id).takenAt > confirmTimeout {
		t.router.RefreshLeader(id.Peer)
		t.confirm(id, true)
	}
}
