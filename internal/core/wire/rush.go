package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/rush.go rush_gen.go
//msgp:tuple Rush SharedRead

// Rush is a holder's word that its shelf's hot objects are in such demand that others should spare it what they can.
type Rush struct {
	// Demand is the reads and operations a second on those objects, shared ones included. Rejections is the part that is rejected calls.
	Demand, Rejections float32
	// Front is the holder's neighbour at which shared reads should meet last, or 0 if it has none that is fit.
	Front object.ProxyID
	// Wait is how long the oldest request in the holder's queue has waited.
	Wait time.Duration
	// Hosting asks for calls from other regions to come as guests, and not on visits. HostingNear asks that of the holder's own region too.
	Hosting     bool `since:"4"`
	HostingNear bool `since:"4"`
}

// Stop is a place on a shared read's way. Each message goes to a later one, so none can circle.
type Stop uint8

// The stops, in order.
const (
	AtOrigin Stop = iota
	AtHub
	AtFront
	AtHolder
)

// SharedRead asks for some objects of one shelf as they are at one instant, on behalf of many readers.
// Its Answer has a value, a place and a rate for each key. An object whose place is zero was not read.
type SharedRead struct {
	Shelf   object.ShelfID
	ReplyTo ReplyTo
	Stop    Stop // what its receiver is
	Keys    []object.Key
	// Uses has how many readers asked for each key. Calls of all Readers are calls that expect to be rejected.
	Uses           []uint32
	Readers, Calls uint32
}

// Addressee implements ShelfMessage.
func (m *SharedRead) Addressee() object.ShelfID { return m.Shelf }

// SoldOut reports whether nearly all that is asked of the shelf is calls that are rejected.
func (r Rush) SoldOut() bool { return r.Rejections > 0.9*r.Demand }
