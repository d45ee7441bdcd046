package node

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// roundWork is how many requests of other proxies one round takes on. Reads wait for that round, and
	// so does every commit. But shorter rounds make more entries, and leave the helper less to run ahead with.
	roundWork = 224
	// workQueueSize is seconds' worth of work. What comes beyond it is lost.
	workQueueSize = 32768
	// requestLife is how long a request may wait in a queue. By then its origin has sent it
	// again, and its client has tried another proxy.
	requestLife = 1500 * time.Millisecond
	// farFactor discounts the wait of work from other regions when the lag is measured.
	// That work has a long way to go anyhow, and a holder with none queued would idle.
	farFactor = 4
	// behindAfter is the wait at which origins are told to send less than is answered.
	behindAfter = 200 * time.Millisecond
)

// workQueue keeps rounds short when work comes in a flood, as it does to a hot shelf's
// new holder. The work waits here in its order of arrival, while heartbeats,
// acknowledgements and answers pass it. In one long round they would all wait, and
// the holder would lose its quorum and with it all that it had done.
//
// Only new work waits. Parcels and wants belong to operations that are under way, and often
// keep another region's busy objects from it. Behind a flood they would be repeated, and so
// become a flood themselves, which no origin holds back.
//
// The proxy's own region has a queue of its own, so that its operations do not
// wait behind those of the whole world.
type workQueue struct {
	env       *env.Env
	worker    worker
	lookahead lookahead

	room      int                   // left in this round
	near, far []arrival             // each in order of arrival
	bulk      bulk                  // of both
	queued    map[wire.ReplyTo]bool // exactly the requests in near and far
}

// worker does what a workQueue lets through.
type worker interface {
	work(from object.ProxyID, m wire.Message, waited time.Duration)
	// cheap reports whether a message costs less to deal with than to queue.
	cheap(m wire.Message) bool
	// roundFull reports whether procedures have used up the round's time.
	roundFull() bool
}

type arrival struct {
	from    object.ProxyID
	message wire.Message
	at      time.Duration
}

func (q *workQueue) beginRound() { q.room = q.env.Scale.Of(roundWork) }

// take does some work now, or queues it. It drops a request that is queued already.
func (q *workQueue) take(from object.ProxyID, m wire.Message) {
	switch {
	case from == q.env.Self:
	case q.hasRoom() && q.len() == 0:
		q.room--
	case !q.worker.cheap(m):
		q.enqueue(arrival{from, m, q.env.Now})
		return
	}
	q.worker.work(from, m, 0)
}

func (q *workQueue) hasRoom() bool { return q.room > 0 && !q.worker.roundFull() }

func (q *workQueue) len() int { return len(q.near) + len(q.far) }

func (q *workQueue) enqueue(a arrival) {
	replyTo, asks := replyToOf(a.message)
	if q.len() >= q.env.Scale.Of(workQueueSize) || asks && q.queued[replyTo] {
		return
	}
	if !q.bulk.admit(a.message, q.env.Scale) {
		return
	}
	if a.from != 0 && q.env.Near(a.from) {
		q.near = append(q.near, a)
	} else {
		q.far = append(q.far, a)
	}
	if asks {
		if q.queued == nil {
			q.queued = map[wire.ReplyTo]bool{}
		}
		q.queued[replyTo] = true
	}
}

// readmit puts requests that were parked ahead of all that came later. Parcels must keep
// their order with those that come next, so what is for a shelf is delivered at once.
func (q *workQueue) readmit(earlier []parkedMessage) {
	later := slices.Concat(q.near, q.far)
	q.reset()
	for _, h := range earlier {
		if _, routed := h.message.(wire.KeyRouted); routed {
			q.enqueue(arrival{0, h.message, q.env.Now}) // from nobody, so that it may go back the way it came
		} else {
			q.worker.work(h.from, h.message, 0)
		}
	}
	for _, a := range later {
		q.enqueue(a)
	}
}

func (q *workQueue) reset() {
	q.lookahead.line = nil
	*q = workQueue{env: q.env, worker: q.worker, lookahead: q.lookahead, room: q.room}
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

// lifeOf is how long a message is worth keeping: no longer than its origin will wait.
func lifeOf(m wire.Message) time.Duration {
	if r, isOp := m.(*wire.OpRequest); isOp {
		return min(r.Left, requestLife)
	}
	return requestLife
}

// spend takes the time that a request has waited or travelled off what it has left. It changes the message.
func spend(m wire.Message, elapsed time.Duration) {
	if r, isOp := m.(*wire.OpRequest); isOp {
		r.Left -= elapsed
	}
}

// drain does as much of the waiting work as the round has room for. It drops what has waited too long.
func (q *workQueue) drain() {
	for q.hasRoom() && q.len() > 0 {
		q.lookAhead(q.room)
		next := q.pop()
		q.bulk -= bulkOf(next.message)
		if replyTo, asks := replyToOf(next.message); asks {
			delete(q.queued, replyTo)
		}
		if q.env.Now-next.at > lifeOf(next.message) {
			continue
		}
		q.room--
		q.worker.work(next.from, next.message, q.env.Now-next.at)
	}
	if q.len() == 0 {
		q.reset()
	}
}

// nearsTurn lets near and far take turns, given how much waits in each.
func nearsTurn(turn, near, far int) bool { return far == 0 || near > 0 && turn%2 == 0 }

// pop removes the work whose turn it is.
func (q *workQueue) pop() arrival {
	line := &q.far
	if near, settled := q.lookahead.advance(); near || !settled && nearsTurn(q.room, len(q.near), len(q.far)) {
		line = &q.near
	}
	first := (*line)[0]
	(*line)[0] = arrival{}
	*line = (*line)[1:]
	return first
}

// lookAhead settles the order of at most so much work, unless some is settled still.
func (q *workQueue) lookAhead(most int) {
	switch count := min(most, q.len()); {
	case len(q.lookahead.line) > 0:
		q.lookahead.mend()
	case q.lookahead.worthwhile(count):
		line, near, far := make([]linedUp, count), q.near, q.far
		for i := range line {
			if nearsTurn(i, len(near), len(far)) {
				line[i] = linedUp{near[0].message, true}
				near = near[1:]
			} else {
				line[i] = linedUp{far[0].message, false}
				far = far[1:]
			}
		}
		q.lookahead.begin(line)
	}
}

// lag is how long the oldest work has waited.
func (q *workQueue) lag(now time.Duration) time.Duration {
	return max(longestWait(q.near, now), longestWait(q.far, now)/farFactor)
}

// wait is the same without a discount.
func (q *workQueue) wait() time.Duration {
	return max(longestWait(q.near, q.env.Now), longestWait(q.far, q.env.Now))
}

// behind reports whether work from a proxy's side waits so long that it should send less.
func (q *workQueue) behind(from object.ProxyID) bool {
	line := q.far
	if q.env.Near(from) {
		line = q.near
	}
	return longestWait(line, q.env.Now) > behindAfter
}

func longestWait(line []arrival, now time.Duration) time.Duration {
	if len(line) == 0 {
		return 0
	}
	return now - line[0].at
}
