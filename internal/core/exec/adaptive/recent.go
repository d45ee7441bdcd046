package adaptive

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// RecentWrites is a replica's memory of its shelf's latest writes. Should it come to lead,
// it then knows the busiest objects from the start. Otherwise the first operation
// could take one away, and all that had piled up for it would have to give chase.
type RecentWrites struct {
	steps [512]step // a ring
	next  int
}

type step struct {
	key object.Key
	at  time.Duration
}

// Wrote records a write.
func (t *RecentWrites) Wrote(key object.Key, now time.Duration) {
	t.steps[t.next] = step{key, now}
	t.next = (t.next + 1) % len(t.steps)
}

// Inherit counts the last moments of a trail as present demand, for the objects that are still held.
func (l *AccessStats) Inherit(t *RecentWrites, held func(object.Key) bool, now time.Duration) {
	last := t.steps[(t.next+len(t.steps)-1)%len(t.steps)].at
	for _, s := range t.steps {
		if last-s.at < rateMemory && now-s.at < 4*rateMemory && held(s.key) {
			l.count(s.key, l.region, now)
		}
	}
}
