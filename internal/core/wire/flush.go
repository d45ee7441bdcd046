package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/flush.go flush_gen.go
//msgp:tuple Flush Flushed

// Flush follows some bulk to a shelf. It asks for a Flushed once that shelf's followers have all that it has logged so far.
// Both only set a pace: see custody/bulk.go.
type Flush struct {
	From, To   object.ShelfID
	Term, Step uint64 // the sender's
	// Way sums the usual round trips that the step has taken so far.
	Way time.Duration
}

// Flushed answers a Flush.
type Flushed struct {
	From, To   object.ShelfID
	Term, Step uint64
	Way        time.Duration
}

// Addressee implements ShelfMessage.
func (m *Flush) Addressee() object.ShelfID { return m.To }

// Addressee implements ShelfMessage.
func (m *Flushed) Addressee() object.ShelfID { return m.To }
