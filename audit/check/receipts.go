package check

import (
	"encoding/binary"
	"net/http"
	"time"

	"github.com/google/uuid"

	"fletchaudit/record"
)

// An ID must have its receipt for Fletch's five minutes, less what the cluster's clocks may lead the clients' by.
const (
	keptByTrueClocks  = 5*time.Minute - 2*time.Second
	keptByWrongClocks = 4 * time.Minute
)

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
			if age := a.Done - dated; a.Status == http.StatusGone && age < c.kept(dated, a.Done) {
				c.Broke(Once, "op %d was too old for %s at %v, though its ID's age was %v", op.N, a.Proxy, a.Done, age)
			}
		}
	}
}

// kept returns how long a receipt must last, given what clocks did between its ID's date and an answer.
func (c *checker) kept(dated, answered time.Duration) time.Duration {
	kept := keptByTrueClocks
	for _, f := range c.faults(dated, answered) {
		if f.Name == record.AllClocks {
			return 0
		}
		if f.SetsClocks() {
			kept = keptByWrongClocks
		}
	}
	return kept
}

// dateOf returns the Unix time in an operation's UUIDv7, or 0 if it has none.
func dateOf(op *record.Op) time.Duration {
	id, _ := uuid.Parse(op.ID)
	return time.Duration(binary.BigEndian.Uint64(id[:])>>16) * time.Millisecond
}
