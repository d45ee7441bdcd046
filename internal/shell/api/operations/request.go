package operations

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/tracing"
	"github.com/halden-market/fletch/internal/shell/users"
)

// Request is one request, whatever protocol has carried it. That protocol fills in the first part,
// authentication the second, and a runner the third. It belongs to one goroutine at a time.
type Request struct {
	Envelope   Envelope
	Connection *admit.Connection
	Arrived    time.Time
	Timeout    time.Duration
	Waited     time.Duration   // at the gate, and taken off Timeout
	Priority   object.Priority // the highest that the caller asks for
	Attempt    object.Attempt  // its date, and the atlas that judged its token

	Token *atlas.Token
	// Identity and Rules are nil unless the token is a user's.
	Identity *users.Identity
	Rules    *RuleSet

	OperationID ID
	Op          *object.Operation // once it is submitted
	// ReadOnly is set for an operation that can have no effect.
	ReadOnly bool
	// Bulk is set for a request whose body may take any time, as long as it keeps coming.
	Bulk bool
	// Reply is the core's answer, if Replied is set, and Wait is how long that took.
	Reply   node.Answer
	Replied bool
	Wait    time.Duration
	Trace   *tracing.Request // nil unless it is sampled
	plan    plan
}

// Envelope is the part of a request that is read only once it is needed.
type Envelope interface {
	// GivenID is the ID that the client has sent, if any.
	GivenID() (id ID, given bool, p *problem.Problem)
	// Body reads the whole body, which is valid until the end of the request.
	Body(limit int) ([]byte, *problem.Problem)
	// Traceparent is that of W3C Trace Context, or empty.
	Traceparent() []byte
}

// Left is what remains of the timeout after a step that began at some time. It is never 0, which the backend takes for none.
func (x *Request) Left(began time.Time) time.Duration {
	return max(x.Timeout-time.Since(began), time.Millisecond)
}

// ParseKey checks a key, and that the token may touch it.
func (x *Request) ParseKey(name string) (object.Key, *problem.Problem) {
	key, err := object.ParseKey(name)
	if err != nil {
		return "", problem.Invalid.Because("%v", err)
	}
	return key, x.MayTouch(key)
}
