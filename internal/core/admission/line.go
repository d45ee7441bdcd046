// Package admission decides who goes next when there is not room for all, who is refused, and
// when those should come back. docs/overload.md shows how its parts fit together.
//
// A request waits in a Line at two places: at its proxy's door, and for a Window to its holder.
// It has not left its origin at either, so it can be refused at no cost to anybody else. Nothing
// that a client writes earns it a place, and none of this can change an answer.
package admission

import (
	"container/heap"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// A priority leaves every spareTurn-th of its turns to the lower ones, so none starves.
	spareTurn = 8
)

// Cost is what a request takes, in reads.
type Cost int32

// The costs of small requests.
const (
	ReadCost  Cost = 1
	WriteCost Cost = 4
)

// Bytes is what it costs beyond that to carry and parse so many.
func Bytes(n int) Cost { return Cost(n / 256) }

// Claim is all that decides a request's place.
type Claim struct {
	Priority object.Priority
	Caller   object.Caller
	// User is set unless the caller is a service. That stands for many, so services get as much as all users together.
	User bool
	// Patient is set if no client waits for it, and so none sends a copy. While the line moves, it waits until its deadline.
	Patient bool
	Cost    Cost
}

// Waiter is a request in a line.
type Waiter[T any] struct {
	Claim
	Since time.Duration
	// Deadline is when it must have left.
	Deadline time.Duration
	Request  T
}

// Line is the requests that wait for room: by priority, and within one in fair shares among
// callers, by what they cost. The zero value is empty.
type Line[T any] struct {
	classes [len(object.Priorities)]class[T]
	length  int
}

// class is the requests of one priority. Users and services take turns. If they shared a pool, and a service
// weighed as much as the users, each of a large crowd would wait for longer than any may.
type class[T any] struct {
	users, services pool[T]
	lead            Cost // of the services over the users, since both have been waiting
	turns           int

	refusedAt time.Duration
}

// pool is self-clocked fair queueing: each caller has the time, on a clock that counts cost, at which its next request is due.
//
// Invariants:
//   - byCaller and heap have the same shares, and none is due before clock.
//   - A share without waiters is a debt, and is dropped when the clock reaches it.
type pool[T any] struct {
	byCaller map[object.Caller]*share[T]
	heap     shares[T]
	clock    float64
	length   int
}

type share[T any] struct {
	caller  object.Caller
	due     float64
	waiters []Waiter[T] // in order of arrival
	index   int         // in the heap
}

// Len counts the requests that wait.
func (l *Line[T]) Len() int { return l.length }

// Highest is the highest priority that waits. The line must not be empty.
func (l *Line[T]) Highest() (p object.Priority) {
	for l.classes[p].len() == 0 {
		p++
	}
	return p
}

// Add puts a request in line.
func (l *Line[T]) Add(w Waiter[T]) {
	c := l.classes[w.Priority].poolOf(w.Claim)
	s := c.shareOf(w.Caller)
	if len(s.waiters) == 0 {
		c.charge(s, w.Claim)
	}
	s.waiters = append(s.waiters, w)
	c.length++
	l.length++
}

// Charge has a caller pay for what a request turned out to cost beyond its claim, if others are waiting.
func (l *Line[T]) Charge(extra Claim) {
	if c := l.classes[extra.Priority].poolOf(extra); c.length > 0 && extra.Cost > 0 {
		c.charge(c.shareOf(extra.Caller), extra)
	}
}

// Next removes the request whose turn it is. The line must not be empty.
func (l *Line[T]) Next() Waiter[T] {
	lower := l.length
	l.length--
	for i := range l.classes {
		c := &l.classes[i]
		lower -= c.len()
		if c.len() == 0 {
			continue
		}
		c.turns++
		if lower == 0 || c.turns%spareTurn != 0 {
			return c.next()
		}
	}
	panic("the line is empty")
}

// Expire removes the requests that have waited too long.
func (l *Line[T]) Expire(patience time.Duration, stuck bool, now time.Duration) (refused []Waiter[T]) {
	for i := range l.classes {
		c := &l.classes[i]
		for _, p := range [...]*pool[T]{&c.users, &c.services} {
			for _, s := range p.heap {
				s.waiters = slices.DeleteFunc(s.waiters, func(w Waiter[T]) bool {
					late := now >= w.Deadline || now >= w.Since+patience && (!w.Patient || stuck)
					if late {
						refused = append(refused, w)
						c.refusedAt = now
						p.length--
						l.length--
					}
					return late
				})
			}
		}
		if c.len() == 0 && !c.refusing(now) {
			*c = class[T]{}
		}
	}
	return refused
}

// TurnsAway refuses a request without a wait, if others are being refused and its own caller's
// earlier requests alone would keep it too long. An answer that comes at once saves a packet.
func (l *Line[T]) TurnsAway(claim Claim, patience, gap, now time.Duration) bool {
	c := &l.classes[claim.Priority]
	s := c.poolOf(claim).byCaller[claim.Caller]
	if s == nil || claim.Patient || !c.refusing(now) || time.Duration(len(s.waiters))*gap <= patience {
		return false
	}
	c.refusedAt = now
	return true
}

func (c *class[T]) refusing(now time.Duration) bool {
	return c.refusedAt != 0 && now-c.refusedAt < time.Second
}

func (c *class[T]) len() int { return c.users.length + c.services.length }

func (c *class[T]) poolOf(claim Claim) *pool[T] {
	if claim.User {
		return &c.users
	}
	return &c.services
}

func (c *class[T]) next() (w Waiter[T]) {
	if c.users.length == 0 || c.services.length == 0 {
		c.lead = 0
	}
	if c.services.length == 0 || c.lead > 0 {
		w = c.users.next()
		c.lead -= w.Cost
	} else {
		w = c.services.next()
		c.lead += w.Cost
	}
	return w
}

func (c *pool[T]) shareOf(caller object.Caller) *share[T] {
	s := c.byCaller[caller]
	if s == nil {
		if c.byCaller == nil {
			c.byCaller = map[object.Caller]*share[T]{}
		}
		s = &share[T]{caller: caller, due: c.clock}
		c.byCaller[caller] = s
		heap.Push(&c.heap, s)
	}
	return s
}

func (c *pool[T]) charge(s *share[T], claim Claim) {
	s.due += float64(claim.Cost)
	heap.Fix(&c.heap, s.index)
}

func (c *pool[T]) next() Waiter[T] {
	for len(c.heap[0].waiters) == 0 {
		c.dropFirst()
	}
	s := c.heap[0]
	first := s.waiters[0]
	s.waiters[0] = Waiter[T]{}
	s.waiters = s.waiters[1:]
	c.length--
	c.clock = s.due
	if len(s.waiters) > 0 {
		c.charge(s, s.waiters[0].Claim)
	} else {
		c.dropFirst()
	}
	return first
}

func (c *pool[T]) dropFirst() { delete(c.byCaller, heap.Pop(&c.heap).(*share[T]).caller) }

// shares implements heap.Interface.
type shares[T any] []*share[T]

func (h shares[T]) Len() int           { return len(h) }
func (h shares[T]) Less(i, j int) bool { return h[i].due < h[j].due }

func (h shares[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index = i
	h[j].index = j
}

func (h *shares[T]) Push(s any) {
	s.(*share[T]).index = len(*h)
	*h = append(*h, s.(*share[T]))
}

func (h *shares[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
