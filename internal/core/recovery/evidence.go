package recovery

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

//go:generate go run -C ../../../tools ./encoders -unexported $PWD/evidence.go evidence_gen.go

// remains is what is left of the contents of lost shelves: on a survivor, or in
// the parcels that a live shelf had for them.
type remains struct {
	Objects  []*object.Object
	Buckets  []shelf.PackedBucket
	Forwards []object.Arrow
}

// inventory is one answer to the successor.
type inventory struct {
	Remains remains
	Ahead   object.Dates // as in shelf.State
	// Term and Index, from a survivor, are those of its log's last entry. From a live shelf, they are
	// its term and a count of the inventories taken in it. The rest is from a live shelf.
	Term, Index uint64

	// Since is the round of the shelf's previous request. It is set only if the shelf has watched
	// every object leave since then, no bucket has come or gone, and it has no passed objects.
	Since wire.Round
	// Newest is the highest ID among the shelves that it has dealt with.
	Newest         object.ShelfID
	Buckets        []object.BucketID
	CreatedBuckets []string
	// Held has the names in question that it has held at any time since.
	Held []object.Arrow
	// Directory and Forwards have those in question, and all that point to a lost shelf.
	Directory, Forwards []object.Arrow
	// Unreported has the names that it has held since, and that a lost successor may have revived.
	// UnreportedAbsent has those instead that it holds as absent. See unreported.
	Unreported       []object.Key `msg:",omitempty"`
	UnreportedAbsent []object.Key `msg:",omitempty"`
}
