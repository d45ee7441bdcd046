package exec

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// smallValue is the largest value that always moves at once.
	smallValue = 4 << 10
	// shareMovesIn is how long a shelf takes to give as many bytes as its proxy has for data, and
	// leastMoveRate the bytes a second that it may give however little that is.
	shareMovesIn  = 80 * time.Second
	leastMoveRate = 2 << 20
	// moveBurst is how much unused time can be saved up: enough for the objects of one operation.
	moveBurst = 2 * time.Second
	// turnKept is how long a move that was turned away keeps its turn. It is tried again on every tick.
	turnKept = 120 * time.Millisecond
)

// largeMoves spaces out the large objects that leave a shelf for operations, or those that it asks for.
// A request of a few hundred bytes can move megabytes, which then fill the outbox, and the logs of two shelves.
//
// The oldest operation that was turned away has the next turn, so it still finishes.
type largeMoves struct {
	busyUntil time.Duration // when the moves so far are paid for
	next      wire.Age
	nextUntil time.Duration // when next loses its turn
}

// admit reports whether an operation may make a move now, and if so counts the time that it costs.
func (m *largeMoves) admit(age wire.Age, cost, now time.Duration) bool {
	if now < m.nextUntil && m.next.Compare(age) < 0 {
		return false
	}
	if m.busyUntil > now+moveBurst {
		m.next, m.nextUntil = age, now+turnKept
		return false
	}
	m.busyUntil = max(m.busyUntil, now) + cost
	m.nextUntil = 0
	return true
}

// limitedSize is the size of an object whose move is limited, and 0 for any other.
func (s *Shelf) limitedSize(key object.Key, to object.ShelfID) int {
	o := s.Object(key)
	if s.Node.Share() == 0 || len(o.Visible().JSON) <= smallValue || o.Home == to {
		return 0
	}
	return o.Size()
}

func (s *Shelf) moveTime(bytes int) time.Duration {
	rate := max(s.Node.Share()/int(shareMovesIn/time.Second), leastMoveRate)
	return time.Duration(bytes) * time.Second / time.Duration(rate)
}

// AdmitMove reports whether an object may leave for an operation now. If so, the caller must give it.
func (s *Shelf) AdmitMove(key object.Key, to object.ShelfID, age wire.Age) bool {
	size := s.limitedSize(key, to)
	return size == 0 || s.outflow.admit(age, s.moveTime(size), s.Env.Now)
}

// AdmitUnannounced reports whether an object may go to a shelf that has not made room for it, and if so counts it.
//
// All shelves may give to one at once, so each has only its part of one rate for that. Beyond it, the taker is told
// the object's size, and asks again when its own rate allows. Moves that are few thus take no further round trip.
func (s *Shelf) AdmitUnannounced(key object.Key, to object.ShelfID) bool {
	size := s.limitedSize(key, to)
	if size == 0 {
		return true
	}
	busyUntil := max(s.unannounced[to], s.Env.Now) + s.moveTime(size)*time.Duration(len(s.Env.View.Ranked()))
	if busyUntil > s.Env.Now+moveBurst {
		return false
	}
	s.unannounced[to] = busyUntil
	return true
}

// intake is how far a shelf has come with a large object whose holder wants it to make room.
type intake struct {
	bytes    int // 0 until the holder has told them
	admitted bool
}

// makeRoom reports whether a queue's object may be asked for now, and if so counts it once.
func (s *Shelf) makeRoom(q *Queue) bool {
	in := &q.intake
	if in.bytes == 0 {
		return true
	}
	in.admitted = in.admitted || s.inflow.admit(q.Waiters[0].age, s.moveTime(in.bytes), s.Env.Now)
	return in.admitted
}
