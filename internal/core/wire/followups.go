package wire

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

//go:generate go run -C ../../../tools ./encoders $PWD/followups.go followups_gen.go
//msgp:tuple FollowUpQuery FollowUpCounts Carried FollowUpsRequest FollowUpsResponse FollowUpChoice DropRequest DropResponse

// FollowUpState picks follow-ups for a listing.
type FollowUpState uint8

// The states. Those that are late are pending too.
const (
	Pending FollowUpState = iota
	Late
	Failed
)

// FollowUpQuery asks for the first follow-ups of a state whose IDs come after one. A limit of 0 asks only for counts.
type FollowUpQuery struct {
	State FollowUpState
	After object.OpID
	Limit int
	// Key, if set, picks only the calls that name it. The counts are still of all.
	Key object.Key `since:"2"`
}

// FollowUpCounts counts follow-ups by state.
type FollowUpCounts struct {
	Pending, Late, Failed int
}

// Add counts some more.
func (c *FollowUpCounts) Add(more FollowUpCounts) {
	c.Pending += more.Pending
	c.Late += more.Late
	c.Failed += more.Failed
}

// Carried is a follow-up and its carrier.
type Carried struct {
	Carrier  object.Key
	FollowUp *object.FollowUp
}

// FollowUpsRequest asks a shelf about its follow-ups.
type FollowUpsRequest struct {
	To      object.ShelfID
	ReplyTo ReplyTo
	Query   FollowUpQuery
}

// Addressee implements ShelfMessage.
func (m *FollowUpsRequest) Addressee() object.ShelfID { return m.To }

// FollowUpsResponse answers a FollowUpsRequest.
type FollowUpsResponse struct {
	From      object.ShelfID
	RequestID uint64
	Counts    FollowUpCounts
	Found     []Carried // by ID
	More      bool      // follow those
}

// FollowUpChoice picks the follow-ups of a state. For, if set, picks only those for one procedure or endpoint.
type FollowUpChoice struct {
	State FollowUpState
	For   string
}

// DropRequest is one step of dropping a shelf's follow-ups in bulk. It drops only those that it names,
// which the last step's response listed. So a copy that comes late cannot take any that were made since.
type DropRequest struct {
	To      object.ShelfID
	ReplyTo ReplyTo
	Choice  FollowUpChoice
	IDs     []object.OpID
	After   object.OpID // where to go on looking
}

// Addressee implements ShelfMessage.
func (m *DropRequest) Addressee() object.ShelfID { return m.To }

// DropResponse answers a DropRequest, once that has committed.
type DropResponse struct {
	From      object.ShelfID
	RequestID uint64
	Dropped   int
	Next      []object.OpID // the chosen ones up to Through, and those that have lately left
	Through   object.OpID
	More      bool // may follow that
	// Missed says that one which was named has left the shelf, and could not be reached.
	Missed bool `since:"3"`
	// Recall, if set, is for how long the shelf has lost sight of none that was on its way to another.
	Recall time.Duration `since:"3"`
}
