package wire

import "github.com/halden-market/fletch/internal/core/object"

//go:generate go run -C ../../../tools ./encoders $PWD/followups.go followups_gen.go
//msgp:tuple FollowUpQuery FollowUpCounts Carried FollowUpsRequest FollowUpsResponse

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
