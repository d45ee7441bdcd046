package budget

import "time"

const (
	// Bulk is the most bytes that an operation may move without being throttled.
	Bulk = 32 << 10
	// bulkRate is the bytes a second that the larger ones of each class may move.
	bulkRate = 64 << 20
	// bulkBurst is how much unused time can be saved up. Waiting operations try again about that often.
	bulkBurst = 50 * time.Millisecond
)

// Throttled is the detail of an operation that could not wait for its turn.
const Throttled = "the holder has too many large operations waiting"

// Throttle spaces out a holder's large operations. A request of a few hundred bytes
// can make megabytes of answer and log, so a handful of clients could otherwise fill
// every queue between two rounds, and every replica before its pressure was heard of.
//
// Operations are classed by their size, and wait only for those of their own class.
// After each one, its class is closed for as long as its bytes take at bulkRate.
type Throttle struct {
	opensAt [Classes]time.Duration
	extra   int // the rate is bulkRate / (1 + extra)
}

// Throttles are a proxy's. Writes have their own, since they also depend on the disk.
type Throttles struct {
	Reads, Writes Throttle
	easesAt       time.Duration // when writes may next get one step faster
}

// NoteSync slows large writes down while the disk is slow to sync. They are the
// likeliest cause, and every small write has to wait for the same syncs.
//
// They slow down at once, and speed up in small steps. The disk gets most of a write's
// work later, in flushes and checkpoints, so one prompt sync does not show that it has room.
func (t *Throttles) NoteSync(took, now time.Duration) {
	const prompt, step, most = 10 * time.Millisecond, 3 * time.Millisecond, 15
	const easeEvery = 250 * time.Millisecond
	needed := min(int(max(took-prompt, 0)/step), most)
	if needed >= t.Writes.extra || now >= t.easesAt {
		t.Writes.extra = max(needed, t.Writes.extra-1)
		t.easesAt = now + easeEvery
	}
}

// Classes is the number of classes of size.
const Classes = 3

// Class is the size class of an operation that moves some bytes.
func Class(bytes int) int {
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
	return bytes <= Bulk || now >= t.opensAt[Class(bytes)]
}

// Take is Open, and counts the bytes if they may be moved.
func (t *Throttle) Take(bytes int, now time.Duration) bool {
	open := t.Open(bytes, now)
	if open && bytes > Bulk {
		at := &t.opensAt[Class(bytes)]
		*at = max(*at, now-bulkBurst) + time.Duration((1+t.extra)*bytes)*time.Second/bulkRate
	}
	return open
}
