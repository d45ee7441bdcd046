package sim

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// syncs knows which disks have had each entry that nobody has applied yet. An entry
// that is applied too soon is nearly always committed a moment later, and nothing
// else would then show it.
type syncs struct {
	copies map[slot][]syncedCopy
	// fewest is the least number of voters that any atlas has given each shelf.
	fewest map[object.ShelfID]int
	terms  map[object.ShelfID]uint64 // the latest in which each shelf has had a leader
}

type slot struct {
	shelf object.ShelfID
	index uint64
}

type syncedCopy struct {
	on     *life
	digest uint64
}

func newSyncs() syncs {
	return syncs{copies: map[slot][]syncedCopy{}, fewest: map[object.ShelfID]int{}, terms: map[object.ShelfID]uint64{}}
}

func (s *syncs) planned(a *atlas.Atlas) {
	for i := range a.Shelves {
		id, voters := a.Shelves[i].ID, len(a.Shelves[i].Voters)
		if !a.Shelves[i].Ended() && voters > 0 && (s.fewest[id] == 0 || voters < s.fewest[id]) {
			s.fewest[id] = voters
		}
	}
}

// synced is told of every write that reaches a disk.
func (w *checker) synced(on *life, write replica.Write) {
	id := object.ShelfID(write.Group)
	for _, e := range write.Entries {
		if id == 0 || len(e.Data) == 0 || e.Index <= w.log(id).last {
			continue
		}
		if at, c := (slot{id, e.Index}), (syncedCopy{on, xxhash.Sum64(e.Data)}); !slices.Contains(w.copies[at], c) {
			w.copies[at] = append(w.copies[at], c)
		}
	}
}

// mustBeSaved checks an entry as the first replica applies it.
func (s *syncs) mustBeSaved(at slot, digest uint64) {
	copies := slices.DeleteFunc(s.copies[at], func(c syncedCopy) bool { return c.digest != digest })
	delete(s.copies, at)
	if len(copies) <= s.fewest[at.shelf]/2 {
		violate("entry %d of shelf %d was applied when %d disks of %d had it", at.index, at.shelf, len(copies), s.fewest[at.shelf])
	}
	if !slices.ContainsFunc(copies, func(c syncedCopy) bool { return c.on.machine.Region != copies[0].on.machine.Region }) {
		violate("entry %d of shelf %d was applied when only one region had it", at.index, at.shelf)
	}
}

// sent checks that no ordinary parcel leaves, from its giver or from a courier, before its give is saved.
func (w *checker) sent(m wire.Message) {
	if raft, ok := m.(*replica.Message); ok && len(raft.Entries) > 0 {
		id := object.ShelfID(raft.Group)
		w.terms[id] = max(w.terms[id], raft.Term)
	}
	if relay, ok := m.(*wire.Relay); ok {
		m, _ = relay.Open()
	}
	if offer, ok := m.(*wire.Parcel); ok && !offer.Parcel.Express && !w.void[offer.Parcel.Giver] {
		if p := offer.Parcel; p.Number > w.log(p.Giver).state.Lane(shelf.Lane{Peer: p.Taker}).Given {
			violate("parcel %d of %v left shelf %d before its give had committed", p.Number, p.Keys(), p.Giver)
		}
	}
}

// reported checks a proxy's report against the newest atlas, which must list every member
// of a shelf, and call no voter constant that is not.
func (w *checker) reported(report *atlas.Report, newest *atlas.Atlas) {
	for _, r := range report.Shelves {
		planned := newest.Shelf(r.ID)
		if r.Term < w.terms[r.ID] || planned.Ended() {
			continue
		}
		if !subset(r.Members, newest.Members(r.ID)) || !subset(planned.Constant, r.Members) {
			violate("shelf %d has the members %v, and is planned as %s", r.ID, r.Members, brief(planned))
		}
	}
}

func subset(some, all []object.ProxyID) bool {
	return !slices.ContainsFunc(some, func(id object.ProxyID) bool { return !slices.Contains(all, id) })
}
