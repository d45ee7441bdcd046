package locate

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

const (
	samplesNeeded = 4
	// A sample counts for one to two periods. So a region that is slow for a while does not
	// seem to have moved, which would reshape the tree and send replicas elsewhere.
	period = 5 * time.Minute
	// longestRoundTrip bounds the timers that go by round trips. A pong that seems to have
	// taken longer is a late copy, or has a stamp from the clock of an earlier run.
	longestRoundTrip = 5 * time.Second
)

// RTTSamples turn pings into the round trips from which the tree and the shelves'
// replicas are laid out. Queues only ever add delay, so the least of several
// samples is the network's own. But a figure that is too low makes healthy links seem slow
// for as long as it counts, so each sample is first replaced by the median of the last five.
// Those must not overlap in time, since a freeze shortens all the round trips that are under way.
type RTTSamples struct {
	regions []leastSample
}

// leastSample is the least round trip to one region, in this period and in the last.
type leastSample struct {
	count         int
	since         time.Duration
	sampledAt     time.Duration
	current, last time.Duration
	recent        [5]time.Duration // a ring
}

// Add takes a sample, if it can be one.
func (s *RTTSamples) Add(region atlas.RegionID, roundTrip, now time.Duration) {
	if roundTrip > longestRoundTrip {
		return
	}
	for int(region) >= len(s.regions) {
		s.regions = append(s.regions, leastSample{})
	}
	l := &s.regions[region]
	if l.count > 0 && now-roundTrip < l.sampledAt {
		return
	}
	l.sampledAt = now
	roundTrip = max(roundTrip, time.Microsecond)
	l.recent[l.count%len(l.recent)] = roundTrip
	l.count++
	if l.count < len(l.recent) { // until there is a median, the least will do
		l.current = min(cmp.Or(l.current, roundTrip), roundTrip)
		l.last = l.current
		return
	}
	sorted := l.recent
	slices.Sort(sorted[:])
	median := sorted[len(sorted)/2]
	switch {
	case l.count == len(l.recent):
		l.since, l.current, l.last = now, median, median
	case now-l.since >= period:
		l.since = now
		l.last = l.current
		l.current = median
	default:
		l.current = min(l.current, median)
	}
}

// Known reports whether a region has been sampled enough.
func (s *RTTSamples) Known(region atlas.RegionID) bool {
	return int(region) < len(s.regions) && s.regions[region].count >= samplesNeeded
}

// RoundTrips has an element for each region sampled so far, 0 where it is not known.
func (s *RTTSamples) RoundTrips() []time.Duration {
	roundTrips := make([]time.Duration, len(s.regions))
	for region, l := range s.regions {
		if l.count >= samplesNeeded {
			roundTrips[region] = min(l.current, l.last)
		}
	}
	return roundTrips
}
