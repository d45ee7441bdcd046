package budget

import (
	"testing"
	"time"
)

func TestLargeWritesSlowDownAtOnceAndRecoverGradually(t *testing.T) {
	const tick = 50 * time.Millisecond
	var throttles Throttles
	now := time.Minute
	// writesInASecond offers far more than any throttle lets through, while every sync is prompt.
	writesInASecond := func() (taken int) {
		for range time.Second / tick {
			for throttles.Writes.Take(1<<20, now) {
				taken++
			}
			now += tick
			throttles.NoteSync(time.Millisecond, now)
		}
		return taken
	}
	usual := writesInASecond()
	throttles.NoteSync(100*time.Millisecond, now)
	if taken := writesInASecond(); taken > usual/8 {
		t.Errorf("%d writes passed in the second after a slow sync, and %d usually", taken, usual)
	}
	for range 4 {
		writesInASecond()
	}
	if taken := writesInASecond(); taken < usual*9/10 {
		t.Errorf("%d writes passed after five seconds of prompt syncs, and %d usually", taken, usual)
	}
}

func TestABurstOfLargeOperationsIsSpacedOut(t *testing.T) {
	const size, now = 1 << 20, time.Hour
	var throttle Throttle
	moved := 0
	for range 64 {
		if throttle.Take(size, now) {
			moved += size
		}
	}
	if savedUp := int(bulkRate * bulkBurst / time.Second); moved == 0 || moved > savedUp+size {
		t.Errorf("%d bytes move at once", moved)
	}
	if !throttle.Take(Bulk, now) || !throttle.Take(size, now+bulkBurst) {
		t.Error("a small operation waits, or a large one after the burst")
	}
}
