package access

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// RecentWrites is a replica's memory of its shelf's latest writes. Should it come to lead,
// it then knows the busiest objects from the start. Otherwise the first operation
// could take one away, and all that had piled up for it would have to give chase.
type RecentWrites struct {
	writes [512]write // a ring
	next   int
	rate   meter
}

// saleWrites is a rate of writes that a shelf seldom has without a sale.
const saleWrites = 2000

// shortestSpan is about the time between two entries of a sale. Several may be applied at one instant.
const shortestSpan = 20 * time.Millisecond

type write struct {
	key object.Key
	at  time.Duration
}

// Wrote records a write.
func (t *RecentWrites) Wrote(key object.Key, now time.Duration) {
	t.writes[t.next] = write{key, now}
	t.next = (t.next + 1) % len(t.writes)
	t.rate.count(1, now)
}

// Inherit counts the last of the recent writes as present demand, for the objects that are still held.
// The rate of a sale's also stands in for the shelf's load. So the rush goes on with the new leader's
// first answer, and no other shelf seems a better host for it.
func (s *Stats) Inherit(t *RecentWrites, held func(object.Key) bool, now time.Duration) {
	last := t.writes[(t.next+len(t.writes)-1)%len(t.writes)].at
	if int(t.rate.read(now)) >= s.Scale.Of(saleWrites) {
		s.work, s.remote, s.rush.demand = t.rate, t.rate, t.rate
	}
	first, counts := last, map[object.Key]int{}
	for _, w := range t.writes {
		if last-w.at < rateMemory && now-w.at < 4*rateMemory && held(w.key) {
			s.Call(w.key, s.region, 0, now)
			first = min(first, w.at)
			counts[w.key]++
		}
	}
	// The busier the shelf, the less time the writes cover. Two of one object in that time may be chance.
	span := max(last-first, shortestSpan)
	for key, count := range counts {
		s.Presume(key, float32(count-2)/float32(span.Seconds()), now)
	}
}
