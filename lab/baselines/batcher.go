package baselines

import (
	"sync"
	"time"
)

// batchGap is the least time between two batches. It is under half of what Fletch leaves between log entries.
const batchGap = time.Millisecond

// spacer runs a function soon after each call of wake: at once if it has not run lately, and
// otherwise batchGap after it last did. Runs may overlap.
type spacer struct {
	run func()

	mu      sync.Mutex
	planned bool
	last    time.Time
}

func (s *spacer) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.planned {
		return
	}
	s.planned = true
	due := s.last.Add(batchGap)
	go func() {
		sleepUntil(due)
		s.mu.Lock()
		s.planned = false
		s.last = time.Now()
		s.mu.Unlock()
		s.run()
	}()
}

// batcher lets requests that come close together share one call to a database.
// That call begins after each of them was made.
type batcher[T any] struct {
	spacer spacer
	serve  func([]T) error

	mu   sync.Mutex
	next *batch[T] // nil if nobody waits
}

type batch[T any] struct {
	requests []T
	err      error // set before done is closed
	done     chan struct{}
}

func newBatcher[T any](serve func([]T) error) *batcher[T] {
	b := &batcher[T]{serve: serve}
	b.spacer.run = b.serveNext
	return b
}

// do returns once a batch with the request has been served.
func (b *batcher[T]) do(request T) error {
	b.mu.Lock()
	if b.next == nil {
		b.next = &batch[T]{done: make(chan struct{})}
		b.spacer.wake()
	}
	joined := b.next
	joined.requests = append(joined.requests, request)
	b.mu.Unlock()
	<-joined.done
	return joined.err
}

func (b *batcher[T]) serveNext() {
	b.mu.Lock()
	due := b.next
	b.next = nil
	b.mu.Unlock()
	due.err = b.serve(due.requests)
	close(due.done)
}
