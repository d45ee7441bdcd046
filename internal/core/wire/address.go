package wire

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// ShelfMessage is a message for whichever proxy leads a shelf.
type ShelfMessage interface {
	Message
	Addressee() object.ShelfID
}

// Addressee implements Mail.
func (m *Parcel) Addressee() object.ShelfID { return m.Parcel.Taker }

// Addressee implements Mail.
func (m *Taken) Addressee() object.ShelfID { return m.Giver }

// Addressee implements Mail.
func (m *GiveCommitted) Addressee() object.ShelfID { return m.Taker }

// Addressee implements Mail.
func (m *Fence) Addressee() object.ShelfID { return m.Taker }

// Addressee implements Mail.
func (m *Fenced) Addressee() object.ShelfID { return m.Giver }

// Addressee implements Mail.
func (m *UpdateDirectory) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *DirectoryUpdated) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *WantAck) Addressee() object.ShelfID { return m.Taker }

// Addressee implements Mail.
func (m *Lookup) Addressee() object.ShelfID { return m.Spill.Shelf }

// Addressee implements Mail.
func (m *LookupResponse) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *NamesRequest) Addressee() object.ShelfID { return m.To }

// KeyRouted is a message that follows the arrows to an object.
type KeyRouted interface {
	Message
	Routing() *Route
	// Copy returns a message that the caller may change.
	Copy() KeyRouted
}

// Routing implements Seeker.
func (m *Read) Routing() *Route { return &m.Route }

// Routing implements Seeker.
func (m *OpRequest) Routing() *Route { return &m.Route }

// Routing implements Seeker.
func (m *Want) Routing() *Route { return &m.Route }

// Copy implements Seeker.
func (m *Read) Copy() KeyRouted {
	c := *m
	c.Path = slices.Clip(m.Path)
	return &c
}

// Copy implements Seeker.
func (m *OpRequest) Copy() KeyRouted {
	c := *m
	c.ObjectHints = slices.Clone(m.ObjectHints)
	return &c
}

// Copy implements Seeker.
func (m *Want) Copy() KeyRouted { return new(*m) }
