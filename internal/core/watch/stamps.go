package watch

import "time"

// stampLife is far beyond the age at which a stamp could keep a watcher from going stale.
const stampLife = 10 * time.Second

// stamps turns this proxy's clock into numbers for others to echo. It is a random offset,
// so that an echo meant for an earlier run of the proxy, with another clock, is not believed.
type stamps uint64

func (s stamps) seal(now time.Duration) uint64 { return uint64(s) + uint64(now) }

// open tells when a stamp was made, unless it is too old or of another run.
func (s stamps) open(stamp uint64, now time.Duration) (at time.Duration, ours bool) {
	at = time.Duration(stamp - uint64(s))
	return at, at <= now && at > now-stampLife
}

// atLeast is the least that a span on another proxy's clock can be on this one's. Their rates
// are within 10% of each other.
func atLeast(span time.Duration) time.Duration { return span - span.Abs()/8 }
