package admit

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	windowBytes = 1 << 20
	// windowTimeout bounds both the wait for a turn and the turn itself, so that requests
	// for an unreachable shelf cannot block all others.
	windowTimeout = 2 * time.Second
	// windowPause is how much longer a request that was refused keeps its turn.
	windowPause = 500 * time.Millisecond
)

// Window bounds the large requests that are on their way to holders, for each class of
// size. A holder's throttle can only make them wait once they have arrived, and
// without this the proxies would together send it more than it can read.
type Window [budget.Classes]*semaphore.Weighted

func NewWindow() (w Window) {
	for i := range w {
		w[i] = semaphore.NewWeighted(windowBytes)
	}
	return w
}

// Submitter runs an operation, and returns soon after its timeout.
type Submitter interface {
	Submit(op *object.Operation, timeout time.Duration) node.Answer
}

// Submit passes an operation on to the backend in its turn.
func (w *Window) Submit(backend Submitter, op *object.Operation, timeout time.Duration) node.Answer {
	size := op.Size()
	if size <= budget.Bulk {
		return backend.Submit(op, timeout)
	}
	began, turns, share := time.Now(), w[budget.Class(size)], int64(min(size, windowBytes))
	ctx, cancel := context.WithTimeout(context.Background(), min(timeout/2, windowTimeout))
	defer cancel()
	if turns.Acquire(ctx, share) != nil {
		return node.Answer{Outcome: object.Outcome{Status: object.Overloaded, Detail: LargeRequests}}
	}
	release := sync.OnceFunc(func() { turns.Release(share) })
	overdue := time.AfterFunc(windowTimeout, release)
	answer := backend.Submit(op, max(timeout-time.Since(began), timeout/2))
	if answer.Outcome.Status == object.Overloaded && answer.Outcome.Detail == budget.Throttled {
		overdue.Reset(windowPause)
	} else {
		overdue.Stop()
		release()
	}
	return answer
}
