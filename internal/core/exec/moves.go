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

// largeMoves spaces out the large objects that leave a shelf for operations. A request of a few hundred
// bytes can move megabytes, which then fill the outbox, and the logs of two shelves.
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

// AdmitMove reports whether an object may leave for an operation now. If so, the caller must give it.
func (s *Shelf) AdmitMove(key object.Key, to object.ShelfID, age wire.Age) bool {
	o, share := s.Object(key), s.Node.Share()
	if share == 0 || len(o.Visible().JSON) <= smallValue || o.Home == to {
		return true
	}
	rate := max(share/int(shareMovesIn/time.Second), leastMoveRate)
	return s.moves.admit(age, time.Duration(o.Size())*time.Second/time.Duration(rate), s.Env.Now)
}
