package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/object"
)

//go:generate go tool msgp -file lease.go -o lease_gen.go -io=false -tests=false
//msgp:tuple Rent Lease Recall Vacated

// Rent asks for a lease on an object's committed value.
type Rent struct {
	To     object.ShelfID
	Key    object.Key
	Hub    object.ProxyID
	Ticket uint64
	// Reads counts those that the hub has had since it last asked, and Served
	// those of them that the holder never saw.
	Reads, Served uint32
}

// Lease promises that a value stays current for Length after the Rent was sent.
type Lease struct {
	Key    object.Key
	Ticket uint64
	Length time.Duration
	Value  object.Value
	Place  object.Place
}

// Recall asks a hub to give up every lease on an object that it has or has asked for.
type Recall struct {
	From         object.ShelfID
	Key          object.Key
	Term, Serial uint64
}

// Vacated answers a Recall.
type Vacated struct {
	To           object.ShelfID
	Key          object.Key
	Hub          object.ProxyID
	Term, Serial uint64
}

// Addressee implements Mail.
func (m *Rent) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *Vacated) Addressee() object.ShelfID { return m.To }
