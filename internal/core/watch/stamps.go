package watch

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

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

// proof dates a copy: no later state was acknowledged until some time after this proxy sent something.
// The spans in after lie one behind the other, so a clock that stood still can only have made it too short.
//
// It rests on a read that was caused by what this proxy sent: its own read, or a Subscribe that led to the next
// proxy's, and so on to the root's read. Whatever the clocks did, that read has every write from before sentAt.
type proof struct {
	sentAt, after time.Duration
	// shelf answered that read, under a permit that ends at permitted. They are 0 if a proxy on the way has left them out.
	shelf     object.ShelfID
	permitted object.Millis
}

// betters reports whether a proof serves anybody better than another: new watchers go by sentAt, and the rest by the span too.
func (p proof) betters(other proof) bool {
	return p.sentAt > other.sentAt || p.sentAt+p.after > other.sentAt+other.after
}

func (p proof) asOf(now time.Duration) time.Duration { return min(p.sentAt+atLeast(p.after), now) }

// forWatchersSince leaves out the span if a watcher has come since the stamp. She has set her clock against this
// proxy's, and so allows for any freeze from then on. But one before she came would carry the span into her time.
func (p proof) forWatchersSince(joinedAt time.Duration) proof {
	if p.sentAt < joinedAt {
		p.after = 0
	}
	return p
}

// heardStamp is a subscriber's stamp. It was made before at, which is all that is assumed of the two.
type heardStamp struct {
	stamp uint64
	at    time.Duration
}

// heardStamps is oldest first.
type heardStamps []heardStamp

// add keeps few enough of them. An earlier stamp does as well as the one that is left out.
func (h *heardStamps) add(stamp uint64, now time.Duration) {
	if n := len(*h); n == 0 || now-(*h)[n-1].at >= stateGap/2 {
		*h = append(slices.DeleteFunc(*h, func(s heardStamp) bool { return now-s.at > stampLife }), heardStamp{stamp, now})
	}
}

// before returns the last that had come by some time. Against a later one, a copy's age would rest on
// this proxy's clock, which may have stood still in between.
func (h heardStamps) before(at time.Duration) (s heardStamp, found bool) {
	for _, s := range slices.Backward(h) {
		if s.at <= at {
			return s, true
		}
	}
	return s, false
}

// atLeast is the least that a span on another proxy's clock can be on this one's. Their rates
// are within 10% of each other.
func atLeast(span time.Duration) time.Duration { return span - span.Abs()/8 }
