package replica

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// SkipSlack is how much a wall clock may gain before that counts.
	SkipSlack = 20 * time.Millisecond
	// longestSkip is far beyond any age that is trusted, and keeps sums from overflowing.
	longestSkip = time.Hour
	skipsKept   = 32
	// stampLead is more than a stamp runs ahead of the clock. See newStamp.
	stampLead = time.Millisecond
)

// Skips is the time that a proxy's monotonic clock may have missed while its machine was frozen: whatever
// its own wall clock has gained on it. That may as well be a wrong wall clock. So it is added to the age of
// what is trusted only while it is new, and never to a time that must be waited out.
type Skips struct {
	epoch  Epoch         // the lowest since the latest skip
	readAt time.Duration // 0 before the first reading
	recent []skip        // oldest first. The first stands for all earlier ones too.
}

type skip struct{ after, length time.Duration }

// Note takes a reading of both clocks, and returns the skip that it shows, or 0.
func (s *Skips) Note(wall object.Millis, now time.Duration) (length time.Duration) {
	epoch, after := EpochOf(wall, now), s.readAt
	s.readAt = now
	if after == 0 || epoch < s.epoch {
		s.epoch = epoch
	}
	length = time.Duration(min(int64(epoch-s.epoch), longestSkip.Milliseconds())) * time.Millisecond
	if length <= SkipSlack {
		return 0
	}
	s.epoch = epoch
	if len(s.recent) == skipsKept {
		s.recent[1].length = min(s.recent[1].length+s.recent[0].length, longestSkip)
		s.recent = slices.Delete(s.recent, 0, 1)
	}
	s.recent = append(s.recent, skip{after, length})
	return length
}

// Since is how much the monotonic clock may have missed since it showed some time.
func (s *Skips) Since(t time.Duration) (total time.Duration) {
	for i := len(s.recent) - 1; i >= 0 && s.recent[i].after+stampLead >= t; i-- {
		total += s.recent[i].length
	}
	return total
}
