package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
)

// patienceOfNext is how long the next batch goes unanswered before its readers hear that it is lost.
func patienceOfNext(b *burst, s *SharedReads) time.Duration {
	left, lost := b.env.Now, false
	s.Ask(&wire.SharedRead{Shelf: 1, Keys: anyKey, Uses: []uint32{1}}, func(*wire.Answer) { lost = true })
	for s.Flush(); !lost; {
		b.advance(10 * time.Millisecond)
	}
	return b.env.Now - left
}

func TestSlowBatchesOfReadsAreNotAllTakenForLost(t *testing.T) {
	b := newBurst(0)
	s := &SharedReads{env: b.env, router: b.router, requests: b.tracker}
	for i, want := range []time.Duration{longestTrip, 2 * longestTrip, lostAfter, lostAfter} {
		if got := patienceOfNext(b, s); got != want {
			t.Errorf("batch %d is given %v", i+1, got)
		}
	}
}

func TestBatchesThatGoStraightToASlowHolderAreFew(t *testing.T) {
	b := newBurst(0)
	s := &SharedReads{env: b.env, router: b.router, requests: b.tracker}
	patienceOfNext(b, s)
	before := b.LastRequestID()
	for end := b.env.Now + longestTrip; b.env.Now < end; b.advance(farGap) {
		s.Ask(&wire.SharedRead{Shelf: 1, Keys: anyKey, Uses: []uint32{1}}, func(*wire.Answer) {})
		s.Flush()
	}
	if sent := b.LastRequestID() - before; sent == 0 || sent > bypassesPerTrip {
		t.Errorf("%d have left", sent)
	}
}
