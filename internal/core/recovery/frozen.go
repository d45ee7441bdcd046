package recovery

import (
	"fmt"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// FrozenReplica is a replica of a lost shelf. It neither votes nor hears any more.
type FrozenReplica struct {
	id     object.ShelfID
	group  *replica.Group
	answer *answer
}

// Freeze makes a relic of a replica that will get no more ticks or messages.
//
// Its whole log counts. A follower hears of commits late, so the last entries may
// well have been acknowledged; and if they were not, their clients were told
// "unknown", which allows for either.
func Freeze(group *replica.Group, applied *shelf.State) *FrozenReplica {
	group.Freeze()
	state := applied.Draft()
	term, index, unapplied := group.Remains()
	for _, data := range unapplied {
		if err := state.Replay(data); err != nil {
			panic(fmt.Sprintf("salvage: an entry of shelf %d: %v", state.ID, err))
		}
	}
	return &FrozenReplica{state.ID, group, encode(&inventory{Remains: contents(state), Term: term, Index: index})}
}

func contents(state *shelf.State) (r remains) {
	r.Forwards = shelf.Arrows(state.Forwards)
	for _, key := range state.Keys() {
		r.Objects = append(r.Objects, state.Objects[key])
	}
	for _, id := range state.BucketIDs() {
		b := state.Buckets[id]
		r.Buckets = append(r.Buckets, shelf.PackedBucket{ID: id, Moves: b.Moves, HighWater: b.HighWater, Directory: b.Directory.Arrows()})
	}
	for _, lane := range state.BusyLanes() {
		r.unpack(state.Lane(lane).Outbox)
	}
	return r
}

func (r *remains) unpack(parcels []*shelf.Parcel) {
	for _, parcel := range parcels {
		r.Objects, r.Buckets = append(r.Objects, parcel.Objects...), append(r.Buckets, parcel.Buckets...)
	}
}

// EraseIfDone erases the relic if its recovery is over, and reports whether it did.
func (r *FrozenReplica) EraseIfDone(view *atlas.View) bool {
	over := !view.Shelf(r.id).Recovering()
	if over {
		r.group.Drop()
	}
	return over
}

// AnswerFetch answers an heir from a proxy's relics, which may have none of the shelf.
func AnswerFetch(router *locate.Router, frozenReplicas []*FrozenReplica, m *wire.FetchReplica) {
	found := encode(&inventory{})
	for _, r := range frozenReplicas {
		if r.id != m.Lost {
			continue
		}
		if !r.group.Frozen() {
			return // the heir takes an answer for a promise, which a restart must not undo
		}
		found = r.answer
	}
	router.SendToShelf(found.page(&wire.InventoryPage{Successor: m.Successor, Shelf: m.Lost, Survivor: router.Self, Round: m.Round, Offset: m.Offset}))
}
