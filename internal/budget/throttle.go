package budget

import "time"

const (
	// Bulk is the most bytes that an operation may move without being throttled.
	Bulk = 32 << 10
	// bulkRate is the bytes a second that the larger ones of each class may move.
	bulkRate = 64 << 20
	// bulkBurst is how much unused time can be saved up. Those who wait try again about that often.
	bulkBurst = 50 * time.Millisecond
)

// Throttle spaces out a holder's large operations. A request of a few hundred bytes
// can make megabytes of answer and log, so a handful of clients could otherwise fill
// every queue between two rounds, and every replica before its pressure was heard of.
//
// Operations are classed by their size, and wait only for those of their own class.
// Each closes its class for as long as its bytes take.
type Throttle struct{ opensAt [3]time.Duration }

func class(bytes int) int {
	switch {
	case bytes <= 192<<10:
		return 0
	case bytes <= 2<<20:
		return 1
	}
	return 2
}

// Open reports whether an operation may move some bytes now.
func (t *Throttle) Open(bytes int, now time.Duration) bool {
	return bytes <= Bulk || now >= t.opensAt[class(bytes)]
}

// Take is Open, and counts the bytes if they may be moved.
func (t *Throttle) Take(bytes int, now time.Duration) bool {
	open := t.Open(bytes, now)
	if open && bytes > Bulk {
		at := &t.opensAt[class(bytes)]
		*at = max(*at, now-bulkBurst) + time.Duration(bytes)*time.Second/bulkRate
	}
	return open
}
