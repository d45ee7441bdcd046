package wire

import (
	"slices"

	"github.com/halden-market/fletch/internal/object"
)

// Mail is a message for whichever proxy leads a shelf.
type Mail interface {
	Message
	Addressee() object.ShelfID
}

// Addressee implements Mail.
func (m *Parcel) Addressee() object.ShelfID { return m.Parcel.Taker }

// Addressee implements Mail.
func (m *Taken) Addressee() object.ShelfID { return m.Giver }

// Addressee implements Mail.
func (m *Settled) Addressee() object.ShelfID { return m.Taker }

// Addressee implements Mail.
func (m *Fence) Addressee() object.ShelfID { return m.Taker }

// Addressee implements Mail.
func (m *Fenced) Addressee() object.ShelfID { return m.Giver }

// Addressee implements Mail.
func (m *File) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *Filed) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *Queued) Addressee() object.ShelfID { return m.Taker }

// Addressee implements Mail.
func (m *Lookup) Addressee() object.ShelfID { return m.Spill.Shelf }

// Addressee implements Mail.
func (m *Found) Addressee() object.ShelfID { return m.To }

// Addressee implements Mail.
func (m *Names) Addressee() object.ShelfID { return m.To }

// Seeker is a message that follows the arrows to an object.
type Seeker interface {
	Message
	Seeking() *Seek
	// Copy returns a message that the caller may change.
	Copy() Seeker
}

// Seeking implements Seeker.
func (m *Read) Seeking() *Seek { return &m.Seek }

// Seeking implements Seeker.
func (m *Errand) Seeking() *Seek { return &m.Seek }

// Seeking implements Seeker.
func (m *Want) Seeking() *Seek { return &m.Seek }

// Copy implements Seeker.
func (m *Read) Copy() Seeker {
	c := *m
	c.Path = slices.Clip(m.Path)
	return &c
}

// Copy implements Seeker.
func (m *Errand) Copy() Seeker {
	c := *m
	c.Sightings = slices.Clone(m.Sightings)
	return &c
}

// Copy implements Seeker.
func (m *Want) Copy() Seeker { return new(*m) }
