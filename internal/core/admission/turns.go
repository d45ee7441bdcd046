package admission

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/xp"
)

// LongestAbsence is the furthest ahead that a client is asked back. Clients give up after half a minute.
const LongestAbsence = 20 * time.Second

var xpReturn = [3]float64{xp.Num("RH", 4), xp.Num("RN", 8), xp.Num("RL", 8)}
var xpLongest = xp.Ms("AWAY", 60000)

// Turns tells a proxy's refused clients when to come back.
type Turns struct {
	arrivals float64
	span     time.Duration
	at       time.Duration
	last     [len(object.Priorities)]time.Duration
	overflow int
}

// Count takes a request's arrival.
func (t *Turns) Count(now time.Duration) {
	t.span += min(now-t.at, time.Second)
	t.at = now
	t.arrivals++
	if t.span > 2*time.Second {
		t.span /= 2
		t.arrivals /= 2
	}
}

// Give returns a refused client's Retry-After.
func (t *Turns) Give(p object.Priority, now time.Duration) time.Duration {
	gap := time.Duration(xpReturn[p] * float64(t.span) / max(t.arrivals, 1))
	longest := LongestAbsence
	if p != object.High {
		longest = xpLongest
	}
	if turn := max(t.last[p], now) + gap; turn-now < longest {
		t.last[p] = turn
		return turn - now
	}
	t.overflow++ // the rest are spread over the second half
	return longest - time.Second - time.Duration(t.overflow)*time.Second%(longest/2)
}
