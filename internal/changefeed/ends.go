package changefeed

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// A page from leaders that has no More and nothing Unreached has every change that was confirmed before it was asked for.
// A replica's belief that it leads does not show that. It may have been deposed, a courier may have confirmed
// a write that it has yet to see commit, and objects may have gone to a shelf that the reader's atlas lacks.
// So the keeper first has its core prove the stream's end, as for a read of an object, and only then looks into its store.

// ProofPatience is how long a keeper waits for its core's proofs. Whoever has asked it waits longer.
const ProofPatience = time.Second

// Proofs has, for each shelf whose end has been proved, an atlas that knows where its objects have gone.
type Proofs map[object.ShelfID]atlas.Version

// NeedsProofs reports whether only a proved end will do.
func (q *Question) NeedsProofs() bool { return q.Kind == Records && q.Since == Now }

// ToProve lists the shelves whose ends must be proved before a question is answered.
func (k *Keeper) ToProve(q *Question) (shelves []object.ShelfID) {
	k.store.locked(func() {
		for _, h := range k.store.heads {
			wanted := func(w Want) bool { return streamOf(h) == StreamID{q.Feed, w.Shelf} }
			if q.NeedsProofs() && h.Leads && slices.ContainsFunc(q.Wants, wanted) {
				shelves = append(shelves, h.Shelf)
			}
		}
	})
	return shelves
}

// Limit makes an answer, which was made after the proofs, claim no more than they show.
func (p Proofs) Limit(q *Question, answer *Answer) *Answer {
	for i := range answer.Batches {
		b, proof := &answer.Batches[i], p[q.Wants[i].Shelf]
		if q.NeedsProofs() && b.Status == AtLeadersEnd && proof == 0 {
			b.Status = AtEnd
		}
		answer.Atlas = max(answer.Atlas, proof)
	}
	return answer
}
