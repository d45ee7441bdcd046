package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
)

// problem is an answer other than 200, as RFC 9457 shapes it.
type problem struct {
	Title    string          `json:"title"`
	Status   int             `json:"status"`
	Code     string          `json:"code"`
	Outcome  client.Outcome  `json:"outcome"`
	Detail   string          `json:"detail"`
	Error    bool            `json:"error,omitempty"`    // a procedure went wrong, and did not say no
	SureFor  string          `json:"sure_for,omitempty"` // see allowForCopies
	ID       string          `json:"id,omitempty"`
	Versions json.RawMessage `json:"versions,omitempty"`
	// Unreached are the shelves that keep a revocation from being confirmed.
	Unreached []object.ShelfID `json:"unreached_shelves,omitempty"`
	client.CallContext

	retryAfter time.Duration `json:"-"` // 0 if nobody knows
	atOnce     bool          `json:"-"` // there is nothing to wait for
	// circumstantial is set if a request that is called invalid may be valid at another time or proxy.
	circumstantial bool `json:"-"`
}

// kind is a class of problems.
type kind struct {
	status  int
	code    string
	outcome client.Outcome
}

var (
	rejected           = kind{http.StatusConflict, "rejected", client.Rejected}
	conditionFailed    = kind{http.StatusConflict, "condition_failed", client.Rejected}
	preconditionFailed = kind{http.StatusPreconditionFailed, "condition_failed", client.Rejected}

	invalid      = kind{http.StatusBadRequest, "invalid", client.Refused}
	unauthorized = kind{http.StatusUnauthorized, "unauthorized", client.Refused}
	forbidden    = kind{http.StatusForbidden, "forbidden", client.Refused}
	absent       = kind{http.StatusNotFound, "absent", client.Refused}
	noProcedure  = kind{http.StatusNotFound, "no_procedure", client.Refused}
	notFound     = kind{http.StatusNotFound, "not_found", client.Refused}
	wrongMethod  = kind{http.StatusMethodNotAllowed, "wrong_method", client.Refused}
	tooSlow      = kind{http.StatusRequestTimeout, "too_slow", client.Refused}
	tooLarge     = kind{http.StatusRequestEntityTooLarge, "too_large", client.Refused}
	idReused     = kind{http.StatusUnprocessableEntity, "id_reused", client.Refused}
	overloaded   = kind{http.StatusTooManyRequests, "overloaded", client.Refused}
	rateLimited  = kind{http.StatusTooManyRequests, "rate_limited", client.Refused}
	outOfMemory  = kind{http.StatusTooManyRequests, "out_of_memory", client.Refused}
	unavailable  = kind{http.StatusServiceUnavailable, "unavailable", client.Refused}

	tooOld   = kind{http.StatusGone, "too_old", client.Unknown}
	oldEpoch = kind{http.StatusGone, "old_epoch", client.Unknown}
	broken   = kind{http.StatusInternalServerError, "internal", client.Unknown}
	timedOut = kind{http.StatusGatewayTimeout, "timed_out", client.Unknown}
)

func (k kind) because(format string, args ...any) *problem {
	return &problem{
		Title: http.StatusText(k.status), Status: k.status, Code: k.code, Outcome: k.outcome,
		Detail: fmt.Sprintf(format, args...),
	}
}

// coreProblems has each failure of the core, and what to say if the core does not.
var coreProblems = map[object.Status]struct {
	kind
	detail string
}{
	object.Rejected:        {rejected, "the procedure said no"},
	object.ConditionFailed: {conditionFailed, "a condition does not hold"},
	object.Invalid:         {invalid, "the request names a region that the cluster does not have"},
	object.NoProcedure:     {noProcedure, "no such procedure is deployed"},
	object.IDReused:        {idReused, "a request with this ID has already run, and this one differs from it; if you meant to repeat that one, do not use a new ID, which would run it twice"},
	object.Overloaded:      {overloaded, "too many requests are waiting"},
	object.Unavailable:     {unavailable, "what the request needs cannot be reached just now"},
	object.TimedOut:        {timedOut, "no answer came in time; send the same request again"},
	object.TooOld:          {tooOld, "this ID is too old to tell what became of it"},
}

// fromCore explains a status of the core. It is nil for success.
func fromCore(status object.Status, detail string) *problem {
	if status == object.Succeeded {
		return nil
	}
	known, ok := coreProblems[status]
	if !ok {
		return broken.because("unexpected status %d: %s", status, detail)
	}
	if status == object.Overloaded && detail == budget.Refusal {
		return outOfMemory.because("%s", detail)
	}
	if detail == "" || status == object.IDReused {
		detail = known.detail
	}
	p := known.because("%s", detail)
	p.circumstantial = true
	return p
}

// fromRequest is fromCore for the requests that a client may be told to send again at once.
func fromRequest(status object.Status, detail string, atOnce bool) *problem {
	p := fromCore(status, detail)
	if p != nil {
		p.atOnce = atOnce
	}
	return p
}

// pause is how many seconds a client should wait. When a proxy stops or is cut off, there is nothing
// to wait for: the next attempt, even through the same balancer, belongs at another.
func (p *problem) pause() int {
	if p.atOnce {
		return 0
	}
	return int(p.retryAfter/time.Second) + 1
}

func (p *problem) asError() *client.Error {
	if p == nil {
		return nil
	}
	return &client.Error{Outcome: p.Outcome, Detail: p.Detail, Code: p.Code}
}
