package salvage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/shelf"
)

// partBytes bounds the log entries of a verdict.
const partBytes = 256 << 10

// file is all that an inquest has learned of the past.
type file struct {
	sources []atlas.Source
	// names has every name that may have been on a lost shelf, or whose trail may lead there.
	names  map[object.Key]*name
	floors map[object.BucketID]shelf.Floor
}

type name struct {
	best  *object.Object // the latest state that was found, if any
	moves object.Moves   // the highest count in any record
}

func newFile() *file {
	return &file{names: map[object.Key]*name{}, floors: map[object.BucketID]shelf.Floor{}}
}

func (f *file) keys() []object.Key { return slices.Sorted(maps.Keys(f.names)) }

func (f *file) note(key object.Key, moves object.Moves) *name {
	if f.names[key] == nil {
		f.names[key] = &name{}
	}
	n := f.names[key]
	n.moves = max(n.moves, moves)
	return n
}

func (f *file) noteAll(arrows []object.Arrow) {
	for _, a := range arrows {
		f.note(a.Key, a.Place.Moves)
	}
}

// addRemains keeps the first of two equal states. Survivors come first, and may
// have added receipts to what a parcel brought them.
func (f *file) addRemains(r *remains) {
	for _, o := range r.Objects {
		if n := f.note(o.Key, o.Moves); n.best == nil || cmp.Or(cmp.Compare(o.Moves, n.best.Moves), cmp.Compare(o.Version, n.best.Version)) > 0 {
			n.best = o
		}
	}
	for _, b := range r.Buckets {
		f.floors[b.ID] = f.floors[b.ID].Max(b.Floor)
		f.noteAll(b.Loans)
	}
	f.noteAll(r.Notes)
}

func (f *file) addTestimony(e *evidence) {
	f.addRemains(&e.Remains)
	f.noteAll(e.Loans)
	f.noteAll(e.Notes)
}

// ruling is a verdict in the making.
type ruling struct {
	heir    object.ShelfID
	era     uint32
	atlas   atlas.Version
	horizon object.Millis

	parts []*shelf.Revival
	bytes int // of the last part
}

// leap returns a version or move count above any that a lost shelf can have reached
// unseen. Each era has its own range, in case nothing at all is known of a name, or
// an earlier heir's leap was itself lost. Clients' floats stay exact for 8,191 eras.
func leap[T ~uint64](known T, era uint32) T { return max(known+1<<32, T(era)<<40) }

// judge decides on every name, by the answers of a conclusive round. Objects come
// before buckets, so that no bucket ever points to an object that is not there.
func (f *file) judge(r ruling, answers map[object.ShelfID]*evidence, buckets []object.BucketID) []*shelf.Revival {
	alive, lent := map[object.Key]object.Place{}, map[object.Key]bool{}
	for _, e := range answers {
		for _, a := range e.Held {
			if a.Place.Moves > alive[a.Key].Moves {
				alive[a.Key] = a.Place
			}
		}
		for _, a := range e.Loans {
			lent[a.Key] = true
		}
	}
	rebuilt := setOf(buckets)
	for _, key := range f.keys() {
		// A name that a live bucket has not lent was deleted, and its stub reclaimed.
		switch place, lives := alive[key]; {
		case lives && lent[key]:
			part := r.part(len(key))
			part.Notes = append(part.Notes, object.Arrow{Key: key, Place: place})
		case !lives && (lent[key] || rebuilt[key.Bucket()]):
			alive[key] = r.revive(key, f.names[key])
		}
	}
	loans := map[object.BucketID][]object.Arrow{}
	for _, a := range shelf.Arrows(alive) {
		loans[a.Key.Bucket()] = append(loans[a.Key.Bucket()], a)
	}
	for _, id := range buckets {
		r.rebuild(id, f.floors[id], loans[id])
	}
	r.part(0).Findings.Sources = f.sources
	return r.parts
}

func (r *ruling) part(bytes int) *shelf.Revival {
	if r.parts == nil || r.bytes > partBytes {
		r.parts, r.bytes = append(r.parts, &shelf.Revival{Findings: atlas.Findings{Horizon: r.horizon}}), 0
	}
	r.bytes += bytes
	return r.parts[len(r.parts)-1]
}

func (r *ruling) revive(key object.Key, n *name) object.Place {
	o := &object.Object{Key: key}
	if n.best != nil {
		*o = *n.best
	}
	found := &r.part(o.Size()).Findings
	switch {
	case n.best == nil || n.best.Moves < n.moves:
		o.Value = nil
		found.Lost.Add(key)
	case o.Exists():
		found.Revived.Add(key)
	default:
		found.Absent.Add(key)
	}
	o.Version = leap(o.Version, r.era)
	o.Moves = leap(n.moves, r.era)
	o.Dropped = r.forget(o.Dropped)
	o.Home = 0
	part := r.parts[len(r.parts)-1]
	part.Objects = append(part.Objects, o)
	return object.Place{Shelf: r.heir, Moves: o.Moves}
}

// forget adds the times of all IDs that may have run on the lost shelves.
func (r *ruling) forget(dropped object.Dates) object.Dates {
	return dropped.Union(object.Dates{Through: r.horizon}, 0)
}

func (r *ruling) rebuild(id object.BucketID, floor shelf.Floor, loans []object.Arrow) {
	const loanBytes = 48
	part := r.part(loanBytes * (1 + len(loans)))
	floor = shelf.Floor{Version: leap(floor.Version, r.era), Moves: leap(floor.Moves, r.era), Dropped: r.forget(floor.Dropped)}
	part.Buckets = append(part.Buckets, shelf.PackedBucket{ID: id, Moves: leap(object.Moves(0), r.era), Atlas: r.atlas, Floor: floor, Loans: loans})
	part.Findings.Buckets++
}
