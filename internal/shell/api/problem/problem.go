// Package problem has the answers other than success that a proxy gives to clients.
//
// It promises that each has one code, one status and one outcome, whichever protocol carries it, and that a failure
// of the core is called "refused" only if that attempt can never take effect. A nil *Problem is success.
package problem

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
)

// Problem is an answer other than 200, as RFC 9457 shapes it.
type Problem struct {
	Title    string          `json:"title"`
	Status   int             `json:"status"`
	Code     string          `json:"code"`
	Outcome  client.Outcome  `json:"outcome"`
	Detail   string          `json:"detail"`
	Error    bool            `json:"error,omitempty"`    // a procedure went wrong, and did not say no
	SureFor  string          `json:"sure_for,omitempty"` // see copies.go in package api
	ID       string          `json:"id,omitempty"`
	Versions json.RawMessage `json:"versions,omitempty"`
	// SureWithin, in milliseconds, is the age under which the attempt must be for SureFor to hold.
	SureWithin *int64 `json:"sure_within_ms,omitempty"`
	// Run is what the client's attempts must name from now on: see package attempts.
	Run string `json:"run,omitempty"`
	// Unreached are the shelves that keep a revocation from being confirmed.
	Unreached []object.ShelfID `json:"unreached_shelves,omitempty"`
	client.CallContext

	// Cause is the detail as it was first given. Only this tells problems apart, since advice may be added to Detail.
	Cause string `json:"-"`

	RetryAfter time.Duration `json:"-"` // 0 if nobody knows
	AtOnce     bool          `json:"-"` // there is nothing to wait for
	// Circumstantial is set if a request that is called invalid may be valid at another time or proxy.
	Circumstantial bool `json:"-"`
}

// Kind is a class of problems.
type Kind struct {
	Status  int
	Code    string
	Outcome client.Outcome
}

var (
	rejected           = Kind{http.StatusConflict, "rejected", client.Rejected}
	ConditionFailed    = Kind{http.StatusConflict, "condition_failed", client.Rejected}
	PreconditionFailed = Kind{http.StatusPreconditionFailed, "condition_failed", client.Rejected}

	Invalid         = Kind{http.StatusBadRequest, "invalid", client.Refused}
	Unauthorized    = Kind{http.StatusUnauthorized, "unauthorized", client.Refused}
	Forbidden       = Kind{http.StatusForbidden, "forbidden", client.Refused}
	Absent          = Kind{http.StatusNotFound, "absent", client.Refused}
	NoProcedure     = Kind{http.StatusNotFound, "no_procedure", client.Refused}
	NotFound        = Kind{http.StatusNotFound, "not_found", client.Refused}
	WrongMethod     = Kind{http.StatusMethodNotAllowed, "wrong_method", client.Refused}
	Misdirected     = Kind{http.StatusMisdirectedRequest, "misdirected", client.Refused}
	TooSlow         = Kind{http.StatusRequestTimeout, "too_slow", client.Refused}
	TooLarge        = Kind{http.StatusRequestEntityTooLarge, "too_large", client.Refused}
	IdReused        = Kind{http.StatusUnprocessableEntity, "id_reused", client.Refused}
	Overloaded      = Kind{http.StatusTooManyRequests, "overloaded", client.Refused}
	RateLimited     = Kind{http.StatusTooManyRequests, "rate_limited", client.Refused}
	outOfMemory     = Kind{http.StatusTooManyRequests, "out_of_memory", client.Refused}
	SnapshotExpired = Kind{http.StatusGone, "snapshot_expired", client.Refused}
	Unavailable     = Kind{http.StatusServiceUnavailable, "unavailable", client.Refused}

	TooOld   = Kind{http.StatusGone, "too_old", client.Unknown}
	OldEpoch = Kind{http.StatusGone, "old_epoch", client.Unknown}
	Broken   = Kind{http.StatusInternalServerError, "internal", client.Unknown}
	TimedOut = Kind{http.StatusGatewayTimeout, "timed_out", client.Unknown}
)

func (k Kind) Because(format string, args ...any) *Problem {
	cause := fmt.Sprintf(format, args...)
	return &Problem{
		Title: http.StatusText(k.Status), Status: k.Status, Code: k.Code, Outcome: k.Outcome,
		Detail: cause, Cause: cause,
	}
}

// coreProblems has each failure of the core, and what to say if the core does not.
var coreProblems = map[object.Status]struct {
	Kind
	detail string
}{
	object.Rejected:        {rejected, "the procedure said no"},
	object.ConditionFailed: {ConditionFailed, "a condition does not hold"},
	object.Invalid:         {Invalid, "the request names a region that the cluster does not have"},
	object.NoProcedure:     {NoProcedure, "no such procedure is deployed"},
	object.IDReused:        {IdReused, "a request with this ID has already run, and this one differs from it; if you meant to repeat that one, do not use a new ID, which would run it twice"},
	object.Overloaded:      {Overloaded, "too many requests are waiting"},
	object.Unavailable:     {Unavailable, "what the request needs cannot be reached just now"},
	object.TimedOut:        {TimedOut, "no answer came in time; send the same request again"},
	object.TooOld:          {TooOld, "this ID is too old to tell what became of it"},
}

// FromCore explains a status of the core. It is nil for success.
func FromCore(status object.Status, detail string) *Problem {
	if status == object.Succeeded {
		return nil
	}
	known, ok := coreProblems[status]
	if !ok {
		return Broken.Because("unexpected status %d: %s", status, detail)
	}
	if status == object.Overloaded && detail == budget.Refusal {
		return outOfMemory.Because("%s", detail)
	}
	if detail == "" || status == object.IDReused {
		detail = known.detail
	}
	p := known.Because("%s", detail)
	p.Circumstantial = true
	return p
}

// FromRequest is FromCore for the requests that a client may be told to send again at once.
func FromRequest(status object.Status, detail string, atOnce bool) *Problem {
	p := FromCore(status, detail)
	if p != nil {
		p.AtOnce = atOnce
	}
	return p
}

// Pause is how many seconds a client should wait. When a proxy stops or is cut off, there is nothing
// to wait for: the next attempt, even through the same balancer, belongs at another.
func (p *Problem) Pause() int {
	if p.AtOnce {
		return 0
	}
	return int(p.RetryAfter/time.Second) + 1
}

func (p *Problem) AsError() *client.Error {
	if p == nil {
		return nil
	}
	return &client.Error{Outcome: p.Outcome, Detail: p.Detail, Code: p.Code}
}
