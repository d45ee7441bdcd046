package wire

import (
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/shelf"
)

//go:generate go run -C ../../../tools ./encoders $PWD/testimony.go testimony_gen.go
//msgp:tuple TestimonyRequest Testimony

// DoorsSince is the cluster version from which a partnership names a term of the partner. See custody/testimony.go.
const DoorsSince format.Version = 4

// TestimonyRequest puts an unanswered fence to the proxy that led the partner in the term Door.
type TestimonyRequest struct {
	Fence Fence
	Door  uint64
}

// Testimony says that the term is over. Taken is the last parcel that was taken in it or before, and Took has those beyond Fence.Given.
type Testimony struct {
	Request TestimonyRequest
	Taken   uint64
	Took    []shelf.Took
}
