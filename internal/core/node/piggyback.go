package node

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// piggyback keeps the messages that nobody waits for until something else goes to the
// same proxy, for two ticks at most. A packet costs far more than its contents.
//
// Two other parts delay messages to batch them. Each needs knowledge that the others lack,
// and the three share out the messages rather than the job:
//
//   - piggyback takes bookkeeping and routine news, which only the core can recognize. It may
//     wait 100 ms, even on an idle connection, and rides along with any later message.
//   - replica's pacer takes appends for followers that no commit is waiting for. It merges them
//     into one Raft message, which saves the follower syncs, and must stop when a commit is overdue.
//   - The transport's linger takes requests that cross regions, for which clients do wait. So it
//     delays them only on a connection that is busy already, which the core cannot see.
type piggyback struct {
	waiting      map[object.ProxyID][]wire.Message // in the order of sending
	young, older []object.ProxyID                  // whose messages began to wait in this tick, and in the last
}

// defers keeps a message if it can wait.
func (p *piggyback) defers(to object.ProxyID, m wire.Message) bool {
	switch m.(type) {
	case *wire.Taken, *wire.GiveCommitted, *wire.UpdateDirectory, *wire.DirectoryUpdated, *wire.Load, *wire.ArrowBroadcast:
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

// release appends all that waits for a proxy to sends.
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
