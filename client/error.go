package client

import (
	"errors"
	"fmt"
	"time"
)

// Outcome says what a failed operation did.
type Outcome string

// The outcomes.
const (
	// Rejected: the operation ran and said no. That is final for its ID, and it
	// changed nothing.
	Rejected Outcome = "rejected"
	// Refused: it had no effect and never will.
	Refused Outcome = "refused"
	// Unknown: it may have happened, or may yet. Repeat it WithID to find out.
	Unknown Outcome = "unknown"
)

// Error is the failure of an operation.
type Error struct {
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
	// Status and Code are those of the last answer, and zero if none came. The
	// codes are listed in the API's OpenAPI document. A request that the client has
	// held back for overload has 429 and "overloaded", as if it had been sent.
	Status int    `json:"status,omitempty"`
	Code   string `json:"code,omitempty"`
	// Faulty is set if the rejection is for an error in the procedure, and not by its reject().
	Faulty bool `json:"error,omitempty"`
	// ID is the operation ID of a write.
	ID string `json:"id,omitempty"`
	// Versions has, after a rejection, the version of each of the operation's keys.
	Versions map[string]uint64 `json:"versions,omitempty"`
	// UnreachedShelves keep a revocation, which is in force elsewhere, from being confirmed. Ask again once they serve.
	UnreachedShelves []uint32 `json:"unreached_shelves,omitempty"`
	// RetryAfter, if it is not zero, is how long to wait before trying again. After a 429 it has jitter already.
	RetryAfter time.Duration `json:"-"`

	cause error
}

func (e *Error) Error() string {
	if e.Faulty {
		return fmt.Sprintf("%s for an error in the procedure: %s", e.Outcome, e.Detail)
	}
	return fmt.Sprintf("%s: %s", e.Outcome, e.Detail)
}

// Unwrap gives the error of the network or the context, if there was one.
func (e *Error) Unwrap() error { return e.cause }

// OutcomeOf gives the outcome of an error from this package, and "" for nil or
// any other.
func OutcomeOf(err error) Outcome {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Outcome
	}
	return ""
}

// IsFaulty reports whether a call failed for an error in its procedure, which is no answer
// to pass on as one would "sold out".
func IsFaulty(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Faulty
}

func failure(outcome Outcome, cause error) *Error {
	return &Error{Outcome: outcome, Detail: cause.Error(), cause: cause}
}
