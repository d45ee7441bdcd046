package api

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/tracing"
	"github.com/halden-market/fletch/internal/shell/users"
)

// operationRequest is one request, whatever protocol has carried it. That protocol fills in the first part,
// authentication the second, and a runner the third. It belongs to one goroutine.
type operationRequest struct {
	envelope   envelope
	connection *connection
	arrived    time.Time
	timeout    time.Duration
	waited     time.Duration   // at the door, and taken off timeout
	priority   object.Priority // the highest that the caller asks for
	attempt    object.Attempt

	token *atlas.Token
	// identity and rules are nil unless the token is a user's.
	identity *users.Identity
	rules    *ruleSet

	id operationID
	op *object.Operation // once it is submitted
	// readOnly is set for an operation that can have no effect.
	readOnly bool
	// reply is the core's answer, if replied is set, and wait is how long that took.
	reply   node.Answer
	replied bool
	wait    time.Duration
	trace   *tracing.Request // nil unless it is sampled
}

// envelope is the part of a request that is read only once it is needed.
type envelope interface {
	// givenID is the ID that the client has sent, if any.
	givenID() (id operationID, given bool, p *problem.Problem)
	// body reads the whole body, which is valid until the end of the request.
	body(limit int) ([]byte, *problem.Problem)
	// traceparent is that of W3C Trace Context, or empty.
	traceparent() []byte
}

// left is what remains of the timeout after a step that began at some time. It is never 0, which the backend takes for none.
func (x *operationRequest) left(began time.Time) time.Duration {
	return max(x.timeout-time.Since(began), time.Millisecond)
}

// parseKey checks a key, and that the token may touch it.
func (x *operationRequest) parseKey(name string) (object.Key, *problem.Problem) {
	key, err := object.ParseKey(name)
	if err != nil {
		return "", problem.Invalid.Because("%v", err)
	}
	return key, x.mayTouch(key)
}
