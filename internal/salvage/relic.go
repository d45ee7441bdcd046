package salvage

import (
	"fmt"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

// Relic is a replica of a lost shelf. It neither votes nor hears any more.
type Relic struct {
	id     object.ShelfID
	group  *replica.Group
	answer *answer
}

// Freeze makes a relic of a replica that will get no more ticks or messages.
//
// Its whole log counts. A follower hears of commits late, so the last entries may
// well have been acknowledged; and if they were not, their clients were told
// "unknown", which allows for either.
func Freeze(group *replica.Group, applied *shelf.State) *Relic {
	group.Freeze()
	state := applied.Draft()
	term, index, unapplied := group.Remains()
	for _, data := range unapplied {
		if err := state.Replay(data); err != nil {
			panic(fmt.Sprintf("salvage: an entry of shelf %d: %v", state.ID, err))
		}
	}
	return &Relic{state.ID, group, encode(&evidence{Remains: contents(state), Term: term, Index: index})}
}

func contents(state *shelf.State) (r remains) {
	r.Notes = shelf.Arrows(state.Notes)
	for _, key := range state.Keys() {
		r.Objects = append(r.Objects, state.Objects[key])
	}
	for _, id := range state.BucketIDs() {
		b := state.Buckets[id]
		r.Buckets = append(r.Buckets, shelf.PackedBucket{ID: id, Moves: b.Moves, Floor: b.Floor, Loans: b.Loans.Arrows()})
	}
	for _, lane := range state.BusyLanes() {
		r.unpack(state.Traffic(lane).Outbox)
	}
	return r
}

func (r *remains) unpack(parcels []*shelf.Parcel) {
	for _, parcel := range parcels {
		r.Objects, r.Buckets = append(r.Objects, parcel.Objects...), append(r.Buckets, parcel.Buckets...)
	}
}

// Bury erases the relic if its recovery is over, and reports whether it did.
func (r *Relic) Bury(view *atlas.View) bool {
	over := !view.Shelf(r.id).Recovering()
	if over {
		r.group.Drop()
	}
	return over
}

// Exhume answers an heir from a proxy's relics, which may have none of the shelf.
func Exhume(router *route.Router, relics []*Relic, m *wire.Exhume) {
	found := encode(&evidence{})
	for _, r := range relics {
		if r.id != m.Lost {
			continue
		}
		if !r.group.Frozen() {
			return // the heir takes an answer for a promise, which a restart must not undo
		}
		found = r.answer
	}
	router.Post(found.page(&wire.Testimony{Heir: m.Heir, Shelf: m.Lost, Survivor: router.Self, Round: m.Round, Offset: m.Offset}))
}
