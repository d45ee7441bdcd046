package timed

import "time"

const never = time.Duration(1 << 62)

// event is something that happens in one region.
type event interface{ happen() }

// action makes an event of a function.
type action func()

func (a action) happen() { a() }

// eventQueue orders events by their time, and equal times by their adding.
type eventQueue struct {
	heap  []scheduled
	added uint64
}

type scheduled struct {
	at    time.Duration
	order uint64
	event event
}

func (s *scheduled) before(other *scheduled) bool {
	return s.at < other.at || s.at == other.at && s.order < other.order
}

// earliest is the time of the next event, or never.
func (q *eventQueue) earliest() time.Duration {
	if len(q.heap) == 0 {
		return never
	}
	return q.heap[0].at
}

func (q *eventQueue) push(at time.Duration, e event) {
	q.added++
	added := scheduled{at, q.added, e}
	q.heap = append(q.heap, added)
	i := len(q.heap) - 1
	for ; i > 0 && added.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = added
}

func (q *eventQueue) pop() event {
	first := q.heap[0].event
	n := len(q.heap) - 1
	last := q.heap[n]
	q.heap[n] = scheduled{}
	q.heap = q.heap[:n]
	if n == 0 {
		return first
	}
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && q.heap[child+1].before(&q.heap[child]) {
			child++
		}
		if !q.heap[child].before(&last) {
			break
		}
		q.heap[i] = q.heap[child]
		i = child
	}
	q.heap[i] = last
	return first
}
