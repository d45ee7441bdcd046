package atlas

import (
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Inputs is all that a recovery's plan depends on, or names it. A successor gets them once, and they never change.
type Inputs struct {
	// Sources has every shelf that is being recovered, with its best survivor.
	Sources []Source
	// Surveyed has the proxies whose logs of those were compared.
	Surveyed []object.ProxyID
	// Live has the other shelves that may have anything. Each is read as it was at its marker for Cut.
	Live []object.ShelfID
	Cut  Version
	// Newest is the highest ID that any shelf had then.
	Newest  object.ShelfID
	Regions []BucketRegion
	// Unreported has those of the lost shelves that were successors, and whose reports were lost. See LostItsReport.
	Unreported []object.ShelfID
	// Floor is below every version and move count that the recovery gives, and above all from before.
	Floor uint64
	// ShutOut has the operation IDs that must not run on what is revived.
	ShutOut object.Dates
}

// BucketRegion is a region that has buckets, or "" for the keys that name none, and the shelf that creates those.
type BucketRegion struct {
	Name    string
	Creator object.ShelfID
}

// rangeShift gives each loss a range of counts of its own. Clients' floats stay exact for 8,191 losses.
const rangeShift = 40

// NewInputs announces a cut in an atlas that came from Edit. Every awaited survivor must have been heard.
// The horizon is a time that has come, and by which the lost shelves had stopped.
func NewInputs(a *Atlas, sources []Source, horizon object.Millis) *Inputs {
	inputs := &Inputs{
		Sources: sources, Live: a.Losses().LiveShelves(), Cut: a.Version, Newest: object.ShelfID(len(a.Shelves)),
		Floor:   (uint64(a.Losses().Count()) + uint64(a.Restore.Floor>>rangeShift)) << rangeShift,
		ShutOut: object.Dates{Through: horizon, Epoch: a.NextEpoch()},
	}
	for name, creator := range a.BucketCreators {
		inputs.Regions = append(inputs.Regions, BucketRegion{name, creator})
	}
	for _, source := range sources {
		for _, id := range a.Members(source.Shelf) {
			if a.Losses().Awaits(a.Shelf(source.Shelf), id) {
				inputs.Surveyed = append(inputs.Surveyed, id)
			}
		}
		if a.Shelf(source.Shelf).LostItsReport() {
			inputs.Unreported = append(inputs.Unreported, source.Shelf)
		}
	}
	return inputs
}

// Recovers reports whether a shelf is among the lost ones.
func (in *Inputs) Recovers(id object.ShelfID) bool {
	return slices.ContainsFunc(in.Sources, func(s Source) bool { return s.Shelf == id })
}

// RevivedUnreported reports whether a live object's count of moves comes from a successor whose report was lost.
// Each loss has a range, and those of the recoveries that have ended are below those of the Sources.
func (in *Inputs) RevivedUnreported(moves object.Moves) bool {
	return len(in.Unreported) > 0 && uint64(moves)>>rangeShift+uint64(len(in.Sources)) > in.Floor>>rangeShift
}

// Source names a shelf's inventory. That of a live one has no survivor.
func (in *Inputs) Source(id object.ShelfID) Source {
	if i := slices.IndexFunc(in.Sources, func(s Source) bool { return s.Shelf == id }); i >= 0 {
		return in.Sources[i]
	}
	return Source{Shelf: id}
}

// Supersede reports whether they have a log for each source of an earlier plan, and none that is worse.
// That plan is then of no use unless it has served, and its counts, which have leapt, must not outrank theirs.
func (in *Inputs) Supersede(earlier []Source) bool {
	lacks := func(s Source) bool { return !in.Recovers(s.Shelf) || s.Outranks(in.Source(s.Shelf)) }
	return len(earlier) > 0 && !slices.ContainsFunc(earlier, lacks)
}

// Lost lists the shelves of Sources.
func (in *Inputs) Lost() (ids []object.ShelfID) {
	for _, source := range in.Sources {
		ids = append(ids, source.Shelf)
	}
	return ids
}

// Shelves lists the lost shelves, and then the live ones.
func (in *Inputs) Shelves() []object.ShelfID { return append(in.Lost(), in.Live...) }

// HasWholePlan reports whether a shelf is a hidden successor that has logged all of its plan.
func (s *Shelf) HasWholePlan() bool { return s.Inputs != nil && s.Recovery != nil }

// approve names a plan by its successor, which never has another.
func (a editor) approve(id object.ShelfID) error {
	switch s := a.Shelf(id); {
	case s == nil || !s.Recovery.Complete():
		return fmt.Errorf("there is no plan %d: it is not made yet, or has been replaced by a newer one, which needs a review of its own", id)
	case s.Inputs != nil:
		s.Approved = true
	}
	return nil
}
