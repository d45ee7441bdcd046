package wire

import (
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/restore.go restore_gen.go
//msgp:tuple Restored RestoreRequest RestoreResponse

// Restored is what a restore keeps of an object. One without a value only carries follow-ups.
type Restored struct {
	Key       object.Key
	Value     []byte
	FollowUps []*object.FollowUp
}

// RestoreRequest asks a shelf to create objects whose buckets or stubs it has.
type RestoreRequest struct {
	To      object.ShelfID
	ReplyTo ReplyTo
	Objects []Restored
}

// Addressee implements ShelfMessage.
func (m *RestoreRequest) Addressee() object.ShelfID { return m.To }

// RestoreResponse answers a RestoreRequest.
type RestoreResponse struct {
	RequestID uint64
	// Done are the objects whose creation has committed, now or earlier.
	Done []object.Key
	// Elsewhere leads to the names that are in use and not on the shelf.
	Elsewhere []object.Arrow
	// Problem says why the restore cannot go on, if it cannot.
	Problem string
	// Repeat is set if the shelf had nothing to create, so that the time of the answer says nothing of its links.
	Repeat bool `since:"4"`
}

// RepeatsSince is the cluster version from which RestoreResponse.Repeat is set.
const RepeatsSince format.Version = 4
