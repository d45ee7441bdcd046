package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

//go:generate go run -C ../../../tools ./encoders $PWD/guests.go guests_gen.go
//msgp:replace object.Key with:string
//msgp:tuple Party Guest Replies Heat

// GuestsSince is the cluster version from which calls may run as guests. See package guest.
const GuestsSince format.Version = 4

// Party asks a host to serve a party whose number has committed at its home.
type Party struct {
	Home, Host object.ShelfID
	// Number is 0 if the message only tells Done.
	Number uint64
	// Done is the last number up to which the home has committed all replies.
	Done     uint64
	Priority object.Priority
	// Guests is empty in a recall, which asks for the replies if there are any, and has all guests declined if not.
	Guests []Guest
	// Traced asks for Replies.Steps.
	Traced bool
	// Cut and Mark are as in a Parcel.
	Cut  atlas.Version
	Mark object.Mark
}

// Guest is a call, with all that it needs from its home.
type Guest struct {
	// Op is a client's, or what a follow-up runs as.
	Op *object.Operation
	// Pinned has a bit for each key whose object is at home, and Values the states of those. That of a stub has its version.
	Pinned uint16
	Values []object.Value
	// Module, Judged and Sent are as in an OpRequest.
	Module uint64
	Judged atlas.Version
	Sent   object.Millis
	// Context lacks only the time.
	Context object.Context
	// Scheduled is set for a follow-up, and RetryAt is then that of its progress.
	Scheduled bool
	RetryAt   object.Millis
	// ByUser is set if its caller is a user.
	ByUser bool
}

// IsPinned reports whether the object of the guest's key at some position is at home.
func (g *Guest) IsPinned(key int) bool { return g.Pinned&(1<<key) != 0 }

// Replies has a host's committed answer to a party. The fields from Holder on are as in an Answer.
type Replies struct {
	Host   object.ShelfID
	Served *shelf.Served
	// Used describes the host's objects that the party has used. A repeat has none.
	Used []Heat
	// Steps are the party's at the host, for its guests' traces.
	Steps []Step

	Holder          object.ProxyID
	Waited          time.Duration
	Wall, Permitted object.Millis
	Revoked         atlas.Version
	Rush            *Rush
	Mark            object.Mark
}

// Heat tells of one of a host's objects. Its rate is 0 unless it is hot.
type Heat struct {
	Key   object.Key
	Moves object.Moves
	Rate  float32
}

// Addressee implements ShelfMessage.
func (m *Party) Addressee() object.ShelfID { return m.Host }

// Addressee implements ShelfMessage.
func (m *Replies) Addressee() object.ShelfID { return m.Served.Home }
