package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
)

// busyLag is the wait of a proxy's inputs from which its follow-ups slow down.
const busyLag = 2 * time.Millisecond

// followUpServices implements followup.Proxy.
type followUpServices struct {
	submit    func(*object.Operation, time.Duration, func(Answer))
	congested func(*object.Operation) bool
	lag       func() time.Duration
	out       *Output
}

func (s *followUpServices) Submit(op *object.Operation, timeout time.Duration, done func(object.Outcome)) {
	s.submit(op, timeout, func(a Answer) { done(a.Outcome) })
}

func (s *followUpServices) Congested(op *object.Operation) bool { return s.congested(op) }

func (s *followUpServices) Deliver(d followup.Delivery) {
	s.out.Deliveries = append(s.out.Deliveries, d)
}

func (s *followUpServices) Busy() bool { return s.lag() >= busyLag }
