package node

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// roundWork is how many requests and parcels of other proxies one round takes on.
	roundWork = 256
	// workQueueSize is seconds' worth of work. What comes beyond it is lost.
	workQueueSize = 32768
	// farFactor is how much longer work from other regions may wait, for the same
	// lag. It has far to go anyhow, and a holder with none in hand would idle.
	farFactor = 4
)

// workQueue keeps rounds short when work comes in a flood, as it does to a hot shelf's
// new holder. The work waits here in its order of arrival, while heartbeats,
// acknowledgements and answers pass it. In one long round they would all wait, and
// the holder would lose its quorum and with it all that it had done.
//
// The proxy's own region has a line of its own, so that its operations do not
// queue behind those of the whole world.
type workQueue struct {
	room      int // left in this round
	near, far []arrival
	bulk      bulk
	askers    map[wire.ReplyTo]bool // of the requests that wait
}

type arrival struct {
	from    object.ProxyID
	message wire.Message
	at      time.Duration
}

// take does some work now, or queues it. It drops a request that is queued already.
func (q *workQueue) take(n *Node, from object.ProxyID, m wire.Message) {
	switch {
	case from == n.config.Self:
	case q.hasRoom(n) && q.len() == 0:
		q.room--
	case !n.readsHere(m):
		q.enqueue(n, arrival{from, m, n.router.Now})
		return
	}
	n.work(from, m)
}

// readsHere reports whether a message is a read that can be answered on the spot.
// That costs less than keeping it, and then hearing its client ask again.
func (n *Node) readsHere(m wire.Message) bool {
	read, reads := m.(*wire.Read)
	return reads && slices.ContainsFunc(n.shelves, func(s *shelfReplica) bool { return s.open() && s.executor.Holds(read.Route.Key) })
}

func (q *workQueue) hasRoom(n *Node) bool { return q.room > 0 && !n.share.RoundFull() }

func (q *workQueue) len() int { return len(q.near) + len(q.far) }

func (q *workQueue) enqueue(n *Node, a arrival) {
	replyTo, asks := replyToOf(a.message)
	if q.len() >= workQueueSize || asks && q.askers[replyTo] {
		return
	}
	if !q.bulk.admit(a.message) {
		return
	}
	if a.from != 0 && n.router.Near(a.from) {
		q.near = append(q.near, a)
	} else {
		q.far = append(q.far, a)
	}
	if asks {
		if q.askers == nil {
			q.askers = map[wire.ReplyTo]bool{}
		}
		q.askers[replyTo] = true
	}
}

// readmit puts the crowd of a lobby ahead of all that came later.
func (q *workQueue) readmit(n *Node, crowd []parkedMessage) {
	later := slices.Concat(q.near, q.far)
	q.near, q.far, q.askers = nil, nil, nil
	q.bulk = 0
	for _, h := range crowd {
		if _, seeks := h.message.(wire.KeyRouted); seeks {
			h.from = 0 // it may well have to turn back
		}
		q.enqueue(n, arrival{h.from, h.message, n.router.Now})
	}
	for _, a := range later {
		q.enqueue(n, a)
	}
}

func replyToOf(m wire.Message) (replyTo wire.ReplyTo, asks bool) {
	switch m := m.(type) {
	case *wire.OpRequest:
		return m.ReplyTo, true
	case *wire.Read:
		return m.ReplyTo, true
	}
	return replyTo, false
}

// drain does as much of the waiting work as the round has room for.
func (q *workQueue) drain(n *Node) {
	for ; q.hasRoom(n) && q.len() > 0; q.room-- {
		line := &q.far
		if len(q.far) == 0 || len(q.near) > 0 && q.room%2 == 0 {
			line = &q.near
		}
		next := (*line)[0]
		(*line)[0], *line = arrival{}, (*line)[1:]
		q.bulk -= bulkOf(next.message)
		if replyTo, asks := replyToOf(next.message); asks {
			delete(q.askers, replyTo)
		}
		n.work(next.from, next.message)
	}
	if q.len() == 0 {
		q.near, q.far, q.askers = nil, nil, nil
	}
}

// lag is how long the oldest work has waited.
func (q *workQueue) lag(now time.Duration) time.Duration {
	return max(longestWait(q.near, now), longestWait(q.far, now)/farFactor)
}

func longestWait(line []arrival, now time.Duration) time.Duration {
	if len(line) == 0 {
		return 0
	}
	return now - line[0].at
}

func (n *Node) work(from object.ProxyID, m wire.Message) {
	switch m := m.(type) {
	case wire.KeyRouted:
		n.onKeyRouted(from, m.Copy())
	case wire.ShelfMessage:
		n.onShelfMessage(from, m)
	}
}
