package watch

import (
	"testing"
	"time"
)

// The gate also refuses most late messages, by their sender's time. These rules hold without any clock but this proxy's.
func TestALateStateIsDatedByItsStampAndNotByItsArrival(t *testing.T) {
	p := proof{sentAt: time.Minute, after: 100 * time.Millisecond}
	if asOf := p.asOf(time.Minute + 3*time.Second); asOf < p.sentAt || asOf > p.sentAt+p.after {
		t.Errorf("a state of %v is dated %v", p.sentAt+p.after, asOf)
	}
}

func TestACopyIsDatedOnlyAgainstAStampThatCameBeforeItsRead(t *testing.T) {
	heard := heardStamps{{stamp: 1, at: 10 * time.Second}, {stamp: 2, at: 12 * time.Second}}
	for read, want := range map[time.Duration]uint64{9 * time.Second: 0, 11 * time.Second: 1, 13 * time.Second: 2} {
		if got, found := heard.before(read); found != (want != 0) || found && got.stamp != want {
			t.Errorf("a read at %v is dated against %+v (%t)", read, got, found)
		}
	}
}
