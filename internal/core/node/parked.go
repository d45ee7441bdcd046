package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	parkedLimit = 16384
	parkedTime  = 1500 * time.Millisecond
	// parkedFew is the size up to which the lobby is retried on any news, and not just each tick.
	parkedFew = 256
)

// parked keeps messages that have come too early: before their object, their
// shelf's leader or the atlas that explains them.
type parked struct {
	held     []parkedMessage
	bulk     bulk
	news     bool           // there is news, which is reason enough to retry a small crowd
	due      bool           // any crowd is to be retried
	retrying *parkedMessage // keeps its deadline if it is held again
}

type parkedMessage struct {
	from    object.ProxyID
	message wire.Message
	until   time.Duration
}

func (l *parked) park(n *Node, from object.ProxyID, m wire.Message) {
	until := n.router.Now + parkedTime
	if l.retrying != nil && l.retrying.message == m {
		until = l.retrying.until
	}
	if len(l.held) >= parkedLimit || until <= n.router.Now {
		return
	}
	if l.bulk.admit(m) {
		l.held = append(l.held, parkedMessage{from, m, until})
	}
}

// release retries everything, now that a shelf has opened or closed. A crowd has to queue.
func (l *parked) release(n *Node) {
	l.due = true
	if len(l.held) > parkedFew {
		n.workQueue.readmit(n, l.held)
		l.held = nil
		l.bulk = 0
	}
}

func (l *parked) retry(n *Node) bool {
	held, now := l.held, l.due || l.news && len(l.held) <= parkedFew
	l.news, l.due = false, false
	if !now || len(held) == 0 {
		return false
	}
	l.held = nil
	l.bulk = 0
	for i := range held {
		l.retrying = &held[i]
		switch m := held[i].message.(type) {
		case wire.KeyRouted:
			n.route(0, m)
		case wire.ShelfMessage:
			n.onShelfMessage(held[i].from, m)
		}
	}
	l.retrying = nil
	return true
}
