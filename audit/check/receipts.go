package check

import (
	"encoding/binary"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"

	"fletchaudit/record"
)

// youngID is the age up to which an ID must have its receipt: Fletch's five minutes,
// less the most by which a cluster's clocks may lead the clients' outside record.AllClocks.
const youngID = 4 * time.Minute

// receipts checks that no young ID was called too old. A lost receipt would otherwise pass
// whenever another attempt was answered, or a witness told what had happened.
func (c *checker) receipts() {
	// An ID is made just before its first attempt, or backdated, so the latest gives the run's start.
	var began time.Duration
	for _, op := range c.rec.Ops {
		if len(op.Attempts) > 0 {
			began = max(began, dateOf(op)-op.Attempts[0].Sent)
		}
	}
	for _, op := range c.rec.Ops {
		dated := dateOf(op) - began
		for _, a := range op.Attempts {
			if age := a.Done - dated; a.Status == http.StatusGone && age < youngID && !c.expiredEarly(dated, a.Done) {
				c.broke(Once, "op %d was too old for %s at %v, though its ID's age was %v", op.N, a.Proxy, a.Done, age)
			}
		}
	}
}

// expiredEarly reports whether all clocks were ahead at some time between an ID's date and an answer.
func (c *checker) expiredEarly(dated, answered time.Duration) bool {
	return slices.ContainsFunc(c.rec.Faults, func(f record.Fault) bool {
		return f.Name == record.AllClocks && dated <= f.To && f.From <= answered
	})
}

// dateOf returns the Unix time in an operation's UUIDv7, or 0 if it has none.
func dateOf(op *record.Op) time.Duration {
	id, _ := uuid.Parse(op.ID)
	return time.Duration(binary.BigEndian.Uint64(id[:])>>16) * time.Millisecond
}
