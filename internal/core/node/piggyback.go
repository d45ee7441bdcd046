package node

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// piggyback keeps the messages that nobody waits for until something else goes to the
// same proxy, for two ticks at most. A packet costs far more than its contents.
type piggyback struct {
	waiting      map[object.ProxyID][]wire.Message
	young, older []object.ProxyID // whose messages began to wait in this tick, and in the last
}

// defers keeps a message if it can wait.
func (p *piggyback) defers(to object.ProxyID, m wire.Message) bool {
	switch m.(type) {
	case *wire.Taken, *wire.GiveCommitted, *wire.UpdateDirectory, *wire.DirectoryUpdated:
	default:
		return false
	}
	if p.waiting == nil {
		p.waiting = map[object.ProxyID][]wire.Message{}
	}
	if p.waiting[to] == nil {
		p.young = append(p.young, to)
	}
	p.waiting[to] = append(p.waiting[to], m)
	return true
}

func (p *piggyback) release(sends []Send, to object.ProxyID) []Send {
	for _, m := range p.waiting[to] {
		sends = append(sends, Send{to, m})
	}
	delete(p.waiting, to)
	return sends
}

func (p *piggyback) tick(sends []Send) []Send {
	for _, to := range p.older {
		sends = p.release(sends, to)
	}
	p.young, p.older = p.older[:0], p.young
	return sends
}
