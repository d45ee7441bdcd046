package locate

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

const (
	samplesNeeded = 4
	samplesKept   = 16
	// longestRoundTrip bounds the timers that go by round trips. A pong that seems to have
	// taken longer is a late copy, or has a stamp from the clock of an earlier run.
	longestRoundTrip = 5 * time.Second
)

// RTTSamples turn pings into the round trips from which the tree and the shelves'
// replicas are laid out. Queues only ever add delay, so the least of several
// samples is the network's own.
type RTTSamples struct {
	samples [][]time.Duration // by region
}

// Add takes a sample, if it can be one.
func (s *RTTSamples) Add(region atlas.RegionID, roundTrip time.Duration) {
	if roundTrip > longestRoundTrip {
		return
	}
	for int(region) >= len(s.samples) {
		s.samples = append(s.samples, nil)
	}
	recent := s.samples[region]
	s.samples[region] = append(recent[max(0, len(recent)+1-samplesKept):], max(roundTrip, time.Microsecond))
}

// Known reports whether a region has been sampled enough.
func (s *RTTSamples) Known(region atlas.RegionID) bool {
	return int(region) < len(s.samples) && len(s.samples[region]) >= samplesNeeded
}

// RoundTrips has an element for each region sampled so far, 0 where it is not known.
func (s *RTTSamples) RoundTrips() []time.Duration {
	roundTrips := make([]time.Duration, len(s.samples))
	for region, samples := range s.samples {
		if len(samples) >= samplesNeeded {
			roundTrips[region] = slices.Min(samples)
		}
	}
	return roundTrips
}
