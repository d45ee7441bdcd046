package clock

import (
	"testing"
	"time"
)

func TestAStopwatchCountsWorkAndNotWaiting(t *testing.T) {
	var s Stopwatch
	defer s.Stop()
	s.Read()
	const wait = 200 * time.Millisecond
	time.Sleep(wait)
	if got := s.Read(); got > wait/2 {
		t.Fatalf("it counted %v of a sleep", got)
	}
	for began := threadTime(); threadTime()-began < 20*grain; {
		s.Read()
	}
	if got := s.Read(); got < 19*grain {
		t.Errorf("it counted %v of %v of work", got, 20*grain)
	}
}
