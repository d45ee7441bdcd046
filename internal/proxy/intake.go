package proxy

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	// roundWork is how many requests and parcels of other proxies one round takes on.
	roundWork = 256
	// intakeSize is seconds' worth of work. What comes beyond it is lost.
	intakeSize = 32768
	// farPatience is how much longer work from other regions may wait, for the same
	// lag. It has far to go anyhow, and a holder with none in hand would idle.
	farPatience = 4
)

// intake keeps rounds short when work comes in a flood, as it does to a hot shelf's
// new holder. The work waits here in its order of arrival, while heartbeats,
// acknowledgements and answers pass it. In one long round they would all wait, and
// the holder would lose its quorum and with it all that it had done.
//
// The proxy's own region has a line of its own, so that its operations do not
// queue behind those of the whole world.
type intake struct {
	room      int // left in this round
	near, far []arrival
	bulk      bulk
	askers    map[wire.Asker]bool // of the requests that wait
}

type arrival struct {
	from    object.ProxyID
	message wire.Message
	at      time.Duration
}

// take does some work now, or queues it. It drops a request that is queued already.
func (q *intake) take(p *Proxy, from object.ProxyID, m wire.Message) {
	switch {
	case from == p.config.Self:
	case q.hasRoom(p) && q.len() == 0:
		q.room--
	case !p.readsHere(m):
		q.enqueue(p, arrival{from, m, p.router.Now})
		return
	}
	p.work(from, m)
}

// readsHere reports whether a message is a read that can be answered on the spot.
// That costs less than keeping it, and then hearing its client ask again.
func (p *Proxy) readsHere(m wire.Message) bool {
	read, reads := m.(*wire.Read)
	return reads && slices.ContainsFunc(p.shelves, func(s *shelfReplica) bool { return s.open() && s.desk.Holds(read.Seek.Key) })
}

func (q *intake) hasRoom(p *Proxy) bool { return q.room > 0 && !p.share.RoundFull() }

func (q *intake) len() int { return len(q.near) + len(q.far) }

func (q *intake) enqueue(p *Proxy, a arrival) {
	asker, asks := askerOf(a.message)
	if q.len() >= intakeSize || asks && q.askers[asker] {
		return
	}
	if !q.bulk.admit(a.message) {
		return
	}
	if a.from != 0 && p.router.Near(a.from) {
		q.near = append(q.near, a)
	} else {
		q.far = append(q.far, a)
	}
	if asks {
		if q.askers == nil {
			q.askers = map[wire.Asker]bool{}
		}
		q.askers[asker] = true
	}
}

// readmit puts the crowd of a lobby ahead of all that came later.
func (q *intake) readmit(p *Proxy, crowd []held) {
	later := slices.Concat(q.near, q.far)
	q.near, q.far, q.askers = nil, nil, nil
	q.bulk = 0
	for _, h := range crowd {
		if _, seeks := h.message.(wire.Seeker); seeks {
			h.from = 0 // it may well have to turn back
		}
		q.enqueue(p, arrival{h.from, h.message, p.router.Now})
	}
	for _, a := range later {
		q.enqueue(p, a)
	}
}

func askerOf(m wire.Message) (asker wire.Asker, asks bool) {
	switch m := m.(type) {
	case *wire.Errand:
		return m.Asker, true
	case *wire.Read:
		return m.Asker, true
	}
	return asker, false
}

// drain does as much of the waiting work as the round has room for.
func (q *intake) drain(p *Proxy) {
	for ; q.hasRoom(p) && q.len() > 0; q.room-- {
		line := &q.far
		if len(q.far) == 0 || len(q.near) > 0 && q.room%2 == 0 {
			line = &q.near
		}
		next := (*line)[0]
		(*line)[0], *line = arrival{}, (*line)[1:]
		q.bulk -= bulkOf(next.message)
		if asker, asks := askerOf(next.message); asks {
			delete(q.askers, asker)
		}
		p.work(next.from, next.message)
	}
	if q.len() == 0 {
		q.near, q.far, q.askers = nil, nil, nil
	}
}

// lag is how long the oldest work has waited.
func (q *intake) lag(now time.Duration) time.Duration {
	return max(longestWait(q.near, now), longestWait(q.far, now)/farPatience)
}

func longestWait(line []arrival, now time.Duration) time.Duration {
	if len(line) == 0 {
		return 0
	}
	return now - line[0].at
}

func (p *Proxy) work(from object.ProxyID, m wire.Message) {
	switch m := m.(type) {
	case wire.Seeker:
		p.onSeeker(from, m.Copy())
	case wire.Mail:
		p.onMail(from, m)
	}
}
