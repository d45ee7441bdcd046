// Package operations turns clients' requests into reads and operations of the core, whichever protocol has carried them.
//
// It promises that only well-formed operations reach the core, and only on the keys and procedures that their token
// allows. The same request always becomes the identical object.Operation, so a retry finds its receipt.
//
// A protocol fills in a Request, has the Authenticator judge its token, checks its scope with Request.Needs,
// lets it pass admit.Gate, and gives it to the Runner.
package operations

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// Backend is the part of a running proxy that operations need: the blocking counterparts of node.Node's
// methods. All are called from many goroutines at once, and must return soon after their timeout.
// Arguments are never changed or reused afterwards.
type Backend interface {
	Submit(op *object.Operation, timeout time.Duration) node.Answer
	Read(key object.Key, who node.Reader, timeout time.Duration) node.Answer
	TracedRead(key object.Key, who node.Reader, timeout time.Duration) node.Answer
	List(q node.Query, timeout time.Duration) node.Page
	// Stats is called for /readyz, /metrics and /v1/status. It may be a few milliseconds old.
	Stats() node.Stats
	// Wall is the cluster's time, as the core knows it now. It is called for most requests, and must not wait.
	Wall() object.Millis
	// KnowsTime reports whether all later results of Wall are the cluster's time, and not this machine's own.
	KnowsTime() bool
	// Atlas is the newest version, and never nil. It is called for every request,
	// so it must cost no more than an atomic load.
	Atlas() *atlas.Atlas
	// Complete reports whether a token that a later result of Atlas lacks may be called unknown.
	Complete() bool
}

// Starter is a Backend whose Submit and Read can also be begun without a wait. Each calls done exactly
// once, on any goroutine, and perhaps before it returns. That must not block.
type Starter interface {
	StartSubmit(op *object.Operation, timeout time.Duration, done func(node.Answer))
	StartRead(key object.Key, who node.Reader, timeout time.Duration, done func(node.Answer))
}
