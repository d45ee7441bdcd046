package operations

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/halden-market/fletch/internal/core/object"
)

// Clock tells the cluster's time, so that a proxy whose own wall clock has jumped
// neither makes up IDs that others refuse nor honours expired tokens. It asks the
// core about once a second, and counts on from there with the monotonic clock.
type Clock struct {
	backend Backend
	last    atomic.Pointer[reading]
	asking  singleflight.Group
}

func NewClock(backend Backend) *Clock { return &Clock{backend: backend} }

type reading struct {
	wall  object.Millis
	at    time.Time
	stale bool
	// machine is the machine's own wall clock at that time, which shows a freeze that the monotonic one has skipped.
	machine int64
}

func (r *reading) old() bool {
	now := time.Now()
	return r.stale || now.Sub(r.at) > time.Second || now.UnixMilli()-r.machine > time.Second.Milliseconds()
}

// clockTimeout is the longest that a request waits for a fresh reading. That wait
// comes on top of the request's own timeout.
const clockTimeout = 100 * time.Millisecond

func (c *Clock) Now() object.Millis {
	last := c.latest()
	if last.old() {
		select {
		case <-c.asking.DoChan("", c.read):
			last = c.latest()
		case <-time.After(clockTimeout):
		}
	}
	return last.wall + object.Millis(time.Since(last.at).Milliseconds())
}

// latest goes by the machine's own clock until the core has told the time.
func (c *Clock) latest() reading {
	if last := c.last.Load(); last != nil {
		return *last
	}
	now := time.Now()
	return reading{wall: object.Millis(now.UnixMilli()), at: now, stale: true}
}

func (c *Clock) read() (any, error) {
	if wall := c.backend.Stats().Wall; wall != 0 {
		c.last.Store(&reading{wall: wall, at: time.Now(), machine: time.Now().UnixMilli()})
	}
	return nil, nil
}

// invalidate makes the next request ask the core again.
func (c *Clock) invalidate() {
	last := c.latest()
	last.stale = true
	c.last.Store(&last)
}

func (c *Clock) newID() object.OpID { return object.NewOpID(c.Now(), rand.Uint64(), rand.Uint64()) }
