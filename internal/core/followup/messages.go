package followup

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// MessageTries is how often a message is tried before it fails, which takes a little over a day.
const MessageTries = 36

// Delivery is one try at a message, which has committed.
type Delivery struct {
	ID      object.OpID
	Message *object.Message
	Now     object.Millis // by the shelf's clocks
	// Done must be called once, in some later round, however the try ends.
	Done func(Result)
}

// Result is how a try ended.
type Result struct {
	// Error is empty if the endpoint took the message.
	Error string
	// Final means that the endpoint wants no further tries.
	Final bool
	// RetryAfter is how long it wants none, at least.
	RetryAfter time.Duration
}

// send first waits for a proof from after the message's commit. A majority that was frozen through its recovery
// still commits. Its answers are withheld, and its messages must be too. One proof covers a whole backlog.
func (s *Schedule) send(a *attempt) {
	s.begin(a)
	s.proxy.Survived(s.leader.ID(), a.addedAt, func(proved bool) {
		switch {
		case s.closed:
		case proved:
			s.proxy.Deliver(a.Message.Endpoint, func() (Delivery, bool) { return s.takeTurn(a) })
		default:
			s.end(a, lookAgain)
		}
	})
}

// takeTurn gives up an attempt whose message has ended or left while it waited, or whose URL may have changed.
func (s *Schedule) takeTurn(a *attempt) (d Delivery, wanted bool) {
	if s.closed {
		return d, false
	}
	wall, known := s.leader.Clock.Wall()
	if !known || !s.proxy.Current() || !s.mayChange(a) {
		s.end(a, lookAgain)
		return d, false
	}
	return Delivery{ID: a.ID, Message: a.Message, Now: wall, Done: func(r Result) { s.delivered(a, r) }}, true
}

// delivered records a result if it still can. If not, the message is sent again, from here or by the next holder.
func (s *Schedule) delivered(a *attempt, r Result) {
	if s.closed {
		return
	}
	if r.Error != "" {
		s.Counts.Undelivered++
		s.setBack(a, r, MessageTries)
	} else if s.mayChange(a) {
		s.Counts.Delivered++
		s.keeper.Finish(a.carrier, a.ID)
	}
	s.end(a, lookAgain)
}
