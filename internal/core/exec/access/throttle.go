package access

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// A holder that has more work than time throttles its hottest objects. It tells each
// origin how many operations a second it may send, and the origin refuses the rest
// before they leave. So the holder keeps some slack, its queues stay short, and
// the other objects on its shelves do not notice.
const (
	// leastThrottled is the least rate at which an object can be the cause of overload.
	leastThrottled = 500
	// leastWatched is the rate from which the throttle takes its own, quicker measure. An object's
	// usual rate needs a second to show a rush of twice leastThrottled.
	leastWatched = leastThrottled / 4
	// comfortable is the lag that a holder aims for. Its use of the processor would be a poor
	// guide, because the busier it is, the larger and cheaper its batches.
	comfortable = 12 * time.Millisecond
	// Throttling begins after strainLimit periods in a row with a lag of strained. One long pause is not
	// overload, and a shorter wait is better for a client than a refusal, which costs a second or more.
	strained       = 4 * comfortable
	strainLimit    = 4
	throttleEvery  = 100 * time.Millisecond
	throttleMemory = 400 * time.Millisecond
	leastCredit    = 2
)

type throttle struct {
	credit  float32 // for each origin; 0 while there is no limit
	since   time.Duration
	ran     int
	rate    float32                    // smoothed, or a pause would pass for what the holder can do
	strain  int                        // periods in a row with far too much lag
	calm    int                        // periods in a row with time to spare
	origins map[object.ProxyID]float32 // a fading count of the operations of each
}

// Credit records an operation on an object, and returns the rate at which its
// origin may send more, or 0 for any rate. Lag is the holder's.
func (s *Stats) Credit(key object.Key, origin object.ProxyID, lag, now time.Duration) float32 {
	u := s.uses[key]
	if u == nil || u.load.rate < float32(s.Scale.Of(leastWatched)) {
		return 0
	}
	if u.throttle == nil {
		u.throttle = &throttle{since: now, origins: map[object.ProxyID]float32{}}
	}
	r := u.throttle
	r.ran++
	r.origins[origin]++
	if now-r.since >= throttleEvery {
		r.adjust(lag, now)
	}
	if max(r.rate, u.load.rate) < float32(s.Scale.Of(leastThrottled)) {
		r.credit = 0
	}
	return r.credit
}

func (r *throttle) adjust(lag, now time.Duration) {
	period := now - r.since
	weight := 1 - decay(period, throttleMemory)
	r.rate += (float32(r.ran)/float32(period.Seconds()) - r.rate) * weight
	r.since = now
	r.ran = 0
	share := r.rate / r.equalOrigins(1-weight)
	excess := float32(lag-comfortable) / float32(comfortable)
	r.strain++
	if lag < strained {
		r.strain = 0
	}
	r.calm++
	if excess >= -0.5 {
		r.calm = 0
	}
	switch {
	case r.credit == 0 && r.strain >= strainLimit:
		r.credit = max(share*draining(excess), leastCredit)
	case r.credit == 0:
	case r.credit > 2*r.rate || r.credit > 4*share && excess < 0:
		r.credit = 0
	case r.calm > 0:
		// A credit shows in the lag only a round trip later, so it rises gently at first. If the
		// calm lasts, the strain was a passing one, and every refusal costs a client seconds.
		r.credit *= 1 + min(0.02*float32(r.calm), 0.15)
	default:
		r.credit = max(share*draining(excess), leastCredit)
	}
}

// draining is the part of what gets done that origins may send. While work waits, what gets
// done is all that the holder can do, so the rest goes to shortening the queue.
func draining(excess float32) float32 { return max(1-0.08*excess, 0.6) }

// equalOrigins is how many equal origins the present ones amount to, and lets their counts
// fade. Clients that wait try other proxies too, so in trouble many origins send a
// little. An equal share for each of those would starve the few that send the most.
func (r *throttle) equalOrigins(fade float32) float32 {
	var sum, squares int64 // whole numbers, whose sums do not depend on the map's order
	for origin, count := range r.origins {
		n := int64(count * 16)
		sum += n
		squares += n * n
		r.origins[origin] = count * fade
		if count*fade < 0.1 {
			delete(r.origins, origin)
		}
	}
	return float32(sum) * float32(sum) / float32(squares)
}
