package wire

import (
	"cmp"

	"github.com/halden-market/fletch/internal/object"
)

//go:generate go tool msgp -file salvage.go -o salvage_gen.go -io=false -tests=false

// Messages about a lost shelf. Package salvage explains them.

// Round names one round of an heir's questions.
type Round struct {
	Era          uint32 // the atlas's
	Term, Number uint64 // the heir's term, and a count within it
}

// Compare orders rounds, earliest first. A new heir comes with a new era.
func (r Round) Compare(other Round) int {
	return cmp.Or(cmp.Compare(r.Era, other.Era), cmp.Compare(r.Term, other.Term), cmp.Compare(r.Number, other.Number))
}

// Exhume asks a proxy for what its replica of a lost shelf holds, from a byte on.
type Exhume struct {
	Heir, Lost object.ShelfID
	Round      Round
	Offset     int
}

// Summons asks a live shelf for its evidence, from a byte on.
type Summons struct {
	Heir, To object.ShelfID
	Round    Round
	Offset   int
	// Keys and Buckets say which names the heir wants to hear about.
	Keys    []object.Key
	Buckets []object.BucketID
	// Exhibits asks for the parcels to lost shelves too.
	Exhibits bool
}

// Testimony is a page of the answer to an Exhume or a Summons.
type Testimony struct {
	Heir, Shelf object.ShelfID
	Survivor    object.ProxyID // who answers an Exhume
	Round       Round
	// Digest and Size are of the whole answer.
	Digest       uint64
	Size, Offset int
	Data         []byte
}

// Addressee implements Mail.
func (m *Summons) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *Testimony) Addressee() object.ShelfID { return m.Heir }
