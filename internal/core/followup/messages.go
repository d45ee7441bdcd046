package followup

import "github.com/halden-market/fletch/internal/core/object"

// MessageTries is how often a message is tried before it fails, which takes a little over a day.
const MessageTries = 36

// Delivery is one try at a message, which has committed.
type Delivery struct {
	ID      object.OpID
	Message *object.Message
	// Done must be called once, in some later round, however the try ends.
	Done func(Result)
}

// Result is how a delivery ended.
type Result struct {
	// Error is empty if the endpoint took the message.
	Error string
	// Final means that the endpoint wants no further tries.
	Final bool
}

func (s *Schedule) send(a *attempt) {
	s.begin(a)
	s.proxy.Deliver(Delivery{ID: a.ID, Message: a.Message, Done: func(r Result) { s.delivered(a, r) }})
}

// delivered records a result if it still can. If not, the message is sent again, from here or by the next holder.
func (s *Schedule) delivered(a *attempt, r Result) {
	if s.closed {
		return
	}
	switch {
	case r.Error == "":
		s.Counts.Delivered++
		if s.mayChange(a) {
			s.keeper.Finish(a.carrier, a.ID)
		}
	case r.Final:
		s.Counts.Undelivered++
		s.setBack(a, r.Error, 1)
	default:
		s.Counts.Undelivered++
		s.setBack(a, r.Error, MessageTries)
	}
	s.end(a, lookAgain)
}
