package api

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/watchcursor"
)

// A new stream needs several turns: its first states come one by one, and a stadium's are more than a turn or
// a new connection takes. Among a crowd, that many passes would use up its first lease. So until it has been served
// it is not in the passes, and has turns of its own. Newcomers and a pass alternate, and so neither can starve the other.

// welcomeEvery is the time between a newcomer's turns.
const welcomeEvery = 10 * time.Millisecond

// newcomer is a stream that waits for such a turn.
type newcomer struct {
	*stream
	turnAt time.Duration
}

// welcome gives newcomers their turns, up to as much work as is paid for at once.
func (w *streamWriter) welcome() {
	var count tally
	for at := w.moment(); w.debt < debtLimit && len(w.newcomers) > 0 && w.newcomers[0].turnAt <= at.now; {
		s := w.newcomers[0].stream
		w.newcomers[0] = newcomer{}
		w.newcomers = w.newcomers[1:]
		more := w.turn(s, at, &count)
		switch {
		case s.ended:
		case at.now-s.began < watchcursor.LiveFor && (more || s.unserved()):
			w.newcomers = append(w.newcomers, newcomer{s, at.now + welcomeEvery})
		case more:
			w.due = append(w.due, s)
		default:
			s.queued = false
		}
	}
	w.count(count)
	w.pay()
}

func (s *stream) unserved() bool {
	return s.blocked() || slices.ContainsFunc(s.keys, func(k watched) bool { return k.cursor.Untold() })
}
