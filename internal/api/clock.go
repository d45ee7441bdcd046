package api

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/object"
)

// clock tells the cluster's time, so that a proxy whose own wall clock has jumped
// neither makes up IDs that others refuse nor honours expired tokens. It asks the
// core about once a second, and counts on from there with the monotonic clock.
type clock struct {
	backend Backend
	last    atomic.Pointer[reading]
}

type reading struct {
	wall object.Millis
	at   time.Time
}

func (c *clock) now() object.Millis {
	last := c.last.Load()
	if last == nil || time.Since(last.at) > time.Second {
		last = &reading{wall: c.backend.Stats().Wall, at: time.Now()}
		if last.wall == 0 { // the core has not run yet
			return object.Millis(last.at.UnixMilli())
		}
		c.last.Store(last)
	}
	return last.wall + object.Millis(time.Since(last.at).Milliseconds())
}

func (c *clock) forget() { c.last.Store(nil) }

func (c *clock) newID() object.OpID { return object.NewOpID(c.now(), rand.Uint64(), rand.Uint64()) }
