package rawio

import (
	"errors"
	"os"
	"sync"
	"time"
)

// lazyDeadline is the deadline of one direction of a socket. A server moves it several times in each request, nearly
// always to a later time, and each move of a real one disturbs Go's heap of timers. So the real one
// stays where it is until it has passed, unless an earlier one is wanted.
//
// Invariant: the real deadline is no later than the wanted one. Zero is none.
type lazyDeadline struct {
	mu           sync.Mutex
	wanted, real time.Time
	setReal      func(time.Time) error
}

func (d *lazyDeadline) set(t time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.wanted = t
	// None takes effect at once, since others may go on to use the socket without this type.
	if !t.IsZero() && !d.real.IsZero() && !t.Before(d.real) {
		return nil
	}
	d.real = t
	return d.setReal(t)
}

// extendAfter reports whether a transfer was stopped by the real deadline though there is time left. It may then go on.
func (d *lazyDeadline) extendAfter(err error) bool {
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.wanted.IsZero() && time.Until(d.wanted) <= 0 {
		return false
	}
	d.real = d.wanted
	return d.setReal(d.real) == nil
}
