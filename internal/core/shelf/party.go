package shelf

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/party.go party_gen.go
//msgp:replace object.Key with:string
//msgp:replace atlas.Version with:uint64
//msgp:tuple Party Pin Back Served Collected Reply Written GuestLane

// Party is guest calls that go to a host together, under the next number of their lane. Package guest has the protocol.
type Party struct {
	Host   object.ShelfID
	Number uint64
	Pins   []Pin
}

// Pin is what any leader of a home needs to store the reply to one guest.
type Pin struct {
	// Keys are those of its objects at home. The first carries the receipt.
	Keys        []object.Key
	ID          object.OpID
	Fingerprint object.Fingerprint
	// Step is set if it runs a follow-up, whose carrier is then a position in Keys.
	Step *object.Step
}

// Back unpins a party's objects. The changes before it in its entry have stored the replies.
type Back struct {
	Host   object.ShelfID
	Number uint64
	// Cut is the number of the host's last marker when it served the party.
	Cut atlas.Version
}

// Served is a host's answer to a party.
type Served struct {
	Home   object.ShelfID
	Number uint64
	Cut    atlas.Version // as in Back
	// Dated is the date of some guest's ID. An erasure waits for the replies as it does for a receipt of that date.
	Dated object.Millis
	// Replies has an encoded Reply for each guest, which replicas never decode. With none, all guests are declined.
	Replies []byte
}

// Reply is what has become of one guest.
type Reply struct {
	// Outcome is nil if it was declined. It has then had no effect, and never will.
	Outcome *object.Outcome
	// Unfit says that the call itself was the reason, so others like it would be declined too.
	Unfit bool
	// Writes are those to its pinned objects. They have no Before.
	Writes []Written
}

// Written is a write as a change feed shows it. An empty value stands for an absent object.
type Written struct {
	Key           object.Key
	Before, After object.Value
}

// Collected drops the replies to a home's parties up to a number, since its log has them.
type Collected struct {
	Home    object.ShelfID
	Through uint64
}

// GuestLane is a shelf's part in the guest calls to and from one peer. What its lists point to never changes.
type GuestLane struct {
	Peer object.ShelfID

	Lent uint64   // the number of the last party for the peer
	Out  []*Party // those that are not back, in order

	Collected uint64    // the peer's parties up to this number are never served
	Kept      []*Served // the later ones that have been, in order
}
