package baselines

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/halden-market/fletch/internal/core/object"
)

// standby tells the application when a primary's commits are safe in another region.
//
// A synchronous commit keeps its row locks until the standby answers, so one row would take one
// write for each round trip. Writes therefore commit asynchronously, and are answered only after a
// later, empty, synchronous commit. The log is shipped in order, so that vouches for all before it.
//
// Invariant: from before a row is written until that write is safe, unsafe has that write or a later one.
type standby struct {
	flushes *batcher[struct{}]

	mu     sync.Mutex
	unsafe map[object.Key]*unsafeWrite
}

type unsafeWrite struct {
	keys []object.Key
	err  error // set before done is closed
	done chan struct{}
}

// newStandby takes connections whose commits are synchronous.
func newStandby(pool *pgxpool.Pool) *standby {
	return &standby{unsafe: map[object.Key]*unsafeWrite{}, flushes: newBatcher(func([]struct{}) error {
		ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
		defer cancel()
		_, err := pool.Exec(ctx, "SELECT pg_logical_emit_message(true, '', '')")
		return err
	})}
}

// flush returns once all that has committed so far is safe.
func (s *standby) flush() error { return s.flushes.do(struct{}{}) }

// begin announces a write. It must be the caller's turn on the keys.
func (s *standby) begin(keys []object.Key) *unsafeWrite {
	w := &unsafeWrite{keys: keys, done: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		s.unsafe[key] = w
	}
	return w
}

// await returns once the write is safe, or its flush has failed.
func (w *unsafeWrite) await() error {
	<-w.done
	return w.err
}

// finish makes a write that has committed safe.
func (s *standby) finish(w *unsafeWrite) {
	defer close(w.done)
	w.err = s.flush()
	if w.err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range w.keys {
		if s.unsafe[key] == w {
			delete(s.unsafe, key)
		}
	}
}

// awaitRow returns once whatever has been read of a row is safe.
func (s *standby) awaitRow(key object.Key) error {
	s.mu.Lock()
	w := s.unsafe[key]
	s.mu.Unlock()
	if w == nil || w.await() == nil {
		return nil
	}
	return s.flush()
}
