package placement

import (
	"time"

	"github.com/halden-market/fletch/internal/object"
)

// A holder that has more work than time rations its hottest objects. It tells each
// origin how many operations a second it may send, and the origin refuses the rest
// before they leave. So the holder keeps some slack, its queues stay short, and
// the other objects on its shelves do not notice.
const (
	// rationable is the least rate at which an object can be the cause of overload.
	rationable = 500
	// comfortable is the share of its time that a holder aims to be busy.
	comfortable = 0.7
	rationEvery = 100 * time.Millisecond
	leastCredit = 2
)

type ration struct {
	credit  float32 // for each origin; 0 while there is no limit
	since   time.Duration
	ran     int
	origins map[object.ProxyID]time.Duration // when each last sent something
}

// Credit records an operation on an object, and returns the rate at which its
// origin may send more, or 0 for any rate. Busy is the holder's load.
func (l *Ledger) Credit(key object.Key, origin object.ProxyID, busy float64, now time.Duration) float32 {
	u := l.uses[key]
	if u == nil || u.rate.rate < rationable {
		return 0
	}
	if u.ration == nil {
		u.ration = &ration{since: now, origins: map[object.ProxyID]time.Duration{}}
	}
	r := u.ration
	r.ran++
	if r.origins[origin] = now; now-r.since >= rationEvery {
		r.adjust(busy, now)
	}
	return r.credit
}

func (r *ration) adjust(busy float64, now time.Duration) {
	for origin, at := range r.origins {
		if now-at > time.Second {
			delete(r.origins, origin)
		}
	}
	rate := float32(r.ran) / float32((now - r.since).Seconds())
	r.since, r.ran = now, 0
	// The share that would make the holder comfortable, if all origins used theirs.
	fair := rate / float32(len(r.origins)) * float32(comfortable/max(busy, 0.01))
	switch {
	case r.credit == 0 && busy > comfortable+0.1:
		r.credit = max(fair, leastCredit)
	case r.credit == 0:
	case busy > comfortable:
		r.credit = max(r.credit*float32(1-(busy-comfortable)/4), leastCredit)
	case r.credit > 2*rate:
		r.credit = 0
	default:
		r.credit *= float32(1 + (comfortable-busy)/4)
	}
}
