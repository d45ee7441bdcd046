package recovery

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// earlierPlans are the lost successors that have never served, and have the only copy of some survivor's log.
//
// Their counts have leapt, so their copies would outrank those of any log, even a better one than they were made from.
// Against such a log they are therefore judged name by name, by the counts from before the leap.
// A plan of format 2 may have kept none. Its copy then gives way only to one that is on the better log's shelf.
type earlierPlans struct {
	plans map[object.ShelfID]bool
	// better has the lost shelves of which no such plan has seen as good a log as the inputs have.
	better map[object.ShelfID]bool
}

// findEarlierPlans also returns the best log of each lost shelf that the inputs or those plans have.
func findEarlierPlans(inputs *atlas.Inputs, summaries map[object.ShelfID]*shelf.Summary) (earlierPlans, []atlas.Source) {
	e := earlierPlans{plans: map[object.ShelfID]bool{}, better: map[object.ShelfID]bool{}}
	var seen []atlas.Source
	for _, id := range inputs.Lost() {
		e.plans[id] = len(summaries[id].PlannedFrom) > 0
		seen = append(seen, summaries[id].PlannedFrom...)
	}
	sources := slices.Clone(inputs.Sources)
	for i, own := range inputs.Sources {
		e.better[own.Shelf] = !e.plans[own.Shelf]
		for _, other := range seen {
			if other.Shelf == own.Shelf && !sources[i].Outranks(other) {
				sources[i] = other
				e.better[own.Shelf] = false
			}
		}
	}
	return e, sources
}

// withoutOutdated leaves out of a name's records the planned copies that a better log has overtaken.
// A plan that any other shelf points to has served after all, and its copy stays.
func (e earlierPlans) withoutOutdated(records []record) []record {
	outdated := func(planned record) bool {
		overtakes := func(r record) bool { return e.better[r.from] && r.overtakes(planned) }
		pointsThere := func(r record) bool { return r.from != planned.from && r.Place.Shelf == planned.from }
		return e.plans[planned.from] && slices.ContainsFunc(records, overtakes) && !slices.ContainsFunc(records, pointsThere)
	}
	if !slices.ContainsFunc(records, outdated) {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), outdated)
}

// overtakes reports whether a better log's record shows a later state than a plan's.
func (r record) overtakes(planned record) bool {
	moves, before := r.Place.Moves.Unleapt(), planned.Place.Moves.Unleapt()
	if r.Kind == shelf.Held && r.Parcel.Number == 0 {
		return moves >= before
	}
	return before != 0 && moves > before
}

// hasReached reports whether the high water of a bucket's copy has reached the count of an object's.
func (e earlierPlans) hasReached(b bucketCopy, held *record) bool {
	switch moves := held.Object.Moves; {
	case e.plans[b.from] && e.better[held.from]: // the plan may never have heard of the name
		return false
	case e.plans[held.from] && e.better[b.from]:
		return moves.Unleapt() != 0 && b.HighWater.Moves.Unleapt() >= moves.Unleapt()
	default:
		return b.HighWater.Moves >= moves
	}
}
