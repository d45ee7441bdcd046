package admit

import (
	"sync"
	"time"
)

// bufferGrace is how long a request that has arrived may keep a buffer that another needs. It covers a wait at the gate.
const bufferGrace = time.Second

// Buffers lends a few large buffers to connections, in the order of their asking.
//
// One that waits has a slow borrower closed: one whose request has not arrived within Leeway, or that has then taken bufferGrace
// over one step. It is never one whose operation the core has.
//
// Invariant: a buffer counts until its borrower releases it, even if that has been closed.
type Buffers struct {
	lent chan struct{}

	mu   sync.Mutex
	slow map[*Connection]time.Time // from when each open borrower is
}

func NewBuffers(count int) *Buffers {
	return &Buffers{lent: make(chan struct{}, count), slow: map[*Connection]time.Time{}}
}

// Take reports whether a connection has got a buffer in time. Release must then follow.
func (b *Buffers) Take(c *Connection, patience time.Duration) bool {
	c.Socket.Rest()
	select {
	case b.lent <- struct{}{}:
	default:
		if !b.await(c, patience) {
			return false
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slow[c] = time.Now().Add(Leeway)
	return true
}

func (b *Buffers) await(c *Connection, patience time.Duration) bool {
	over := make(chan struct{})
	defer close(over)
	go func() {
		for !b.closeSlowest() {
			select {
			case <-over:
				return
			case <-time.After(Leeway):
			}
		}
	}()
	select {
	case b.lent <- struct{}{}:
		return true
	case <-c.Socket.closed:
	case <-time.After(patience):
	}
	return false
}

func (b *Buffers) closeSlowest() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	var slowest *Connection
	earliest := time.Now()
	for c, since := range b.slow {
		if since.Before(earliest) && !c.isRunning() {
			slowest, earliest = c, since
		}
	}
	if slowest == nil || !slowest.condemnUnlessRunning() {
		return false
	}
	delete(b.slow, slowest)
	_ = slowest.Socket.Close()
	return true
}

// Progress notes that a borrower's request has arrived, or is about to be answered.
func (b *Buffers) Progress(c *Connection) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, open := b.slow[c]; open {
		b.slow[c] = time.Now().Add(bufferGrace)
	}
}

func (b *Buffers) Release(c *Connection) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.slow, c)
	<-b.lent
}
