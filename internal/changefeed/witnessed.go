package changefeed

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Voters that are restored from old disks stop only if a witness knows of a commit that they have lost. So a keeper
// makes its answer, has its core find a witness for each shelf whose records that shows, and only then sends it.

// WitnessPatience is how long it waits for that. The core itself goes without a witness sooner.
const WitnessPatience = 800 * time.Millisecond

// ToWitness lists the shelves whose records the answer to a question shows.
func (a *Answer) ToWitness(q *Question) (shelves []object.ShelfID) {
	for i := range a.Batches {
		if q.Kind == Records && len(a.Batches[i].Records) > 0 {
			shelves = append(shelves, q.Wants[i].Shelf)
		}
	}
	return shelves
}

// OnlyWitnessed takes out the records of all other shelves.
func (a *Answer) OnlyWitnessed(q *Question, witnessed map[object.ShelfID]bool) *Answer {
	for i := range a.Batches {
		if q.Kind == Records && len(a.Batches[i].Records) > 0 && !witnessed[q.Wants[i].Shelf] {
			a.Batches[i] = Batch{Status: Unsure}
		}
	}
	return a
}
