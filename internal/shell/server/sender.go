package server

import (
	"sync"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// maxUnsent is how many messages may wait for the links before the core waits too.
const maxUnsent = 16384

// outlet is the part of transport.Links that takes messages.
type outlet interface {
	Send(object.ProxyID, wire.Message)
	Flush()
}

// sender takes the core's messages to the links, in their order. Encoding, encrypting and writing them
// need not be serial, and neither need the wait for the links' mutex. So a busy proxy leaves all that to
// another goroutine. That is safe because the core never changes a message that it has sent.
//
// Invariant: unsent is empty unless somebody is working, and at most one is.
type sender struct {
	links outlet

	mu      sync.Mutex
	taken   sync.Cond // signalled when unsent has been emptied, and when the work ends
	unsent  []node.Send
	working bool

	batch []node.Send // the worker's
}

func newSender(links outlet) *sender {
	s := &sender{links: links}
	s.taken.L = &s.mu
	return s
}

// send sends a round's messages. With aside, it leaves the work to another goroutine.
func (s *sender) send(sends []node.Send, aside bool) {
	s.mu.Lock()
	for len(s.unsent) >= maxUnsent {
		s.taken.Wait()
	}
	s.unsent = append(s.unsent, sends...)
	idle := !s.working
	s.working = true
	s.mu.Unlock()
	switch {
	case idle && aside:
		go s.work()
	case idle:
		s.work()
	}
}

func (s *sender) work() {
	for s.take() {
		for _, send := range s.batch {
			s.links.Send(send.To, send.Message)
		}
		s.links.Flush()
		clear(s.batch)
	}
}

// take makes a batch of all that is unsent, or else ends the work.
func (s *sender) take() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batch, s.unsent = s.unsent, s.batch[:0]
	s.working = len(s.batch) > 0
	s.taken.Broadcast()
	return s.working
}

// finish returns once the links have all messages.
func (s *sender) finish() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.working {
		s.taken.Wait()
	}
}
