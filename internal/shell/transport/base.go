package transport

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// base is what all parts of Links share: the mutex, the clock, the goroutines and the counts.
type base struct {
	self    object.ProxyID
	log     *slog.Logger
	started time.Time
	ctx     context.Context // ends when the links close
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	nudge   chan struct{} // asks for an early round of upkeep

	received, refused, wanBytes atomic.Uint64

	// mu guards counts and all that changes in the peer table, the sender, the
	// emulator, the atlas fetcher and the bulk queues.
	mu     sync.Mutex
	counts Stats
}

func newBase(self object.ProxyID, log *slog.Logger) *base {
	b := &base{self: self, log: log, started: time.Now(), nudge: make(chan struct{}, 1)}
	b.ctx, b.stop = context.WithCancel(context.Background())
	return b
}

// now is monotonic and never 0, which stands for "never".
func (b *base) now() time.Duration { return time.Since(b.started) + 1 }

// spawn starts a task unless the links are closing. The caller holds the mutex.
func (b *base) spawn(task func()) {
	if b.ctx.Err() == nil {
		b.tasks.Go(task)
	}
}

// sleep reports false if the links were closed meanwhile.
func (b *base) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-b.ctx.Done():
		return false
	}
}

// wake asks for a round of upkeep now.
func (b *base) wake() {
	select {
	case b.nudge <- struct{}{}:
	default:
	}
}
