package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// turnTime is how long a proxy that has answered one recovery of the atlas answers none at a younger proxy,
// so that they do not outbid each other for ever. First come, first served would leave two that begin together with half of the answers each.
const turnTime = 2 * time.Second

// atlasClaims keeps two recoveries of the atlas from beginning the same generation. Both need most of the roll, so some
// proxy answers both, and tells the second what the first has claimed. That then claims a higher one, which all adopt in the end.
//
// The first may finish too. Its atlas would plan repairs that the second never hears of, so a proxy that has answered the higher
// claim holds that atlas off for as long as the round can last. This only loses messages, and so is always safe.
type atlasClaims struct {
	by     map[object.ProxyID]uint32
	last   object.ProxyID
	lastAt time.Duration
}

// take notes a claim, unless it is another recovery's turn.
func (c *atlasClaims) take(from object.ProxyID, generation uint32, now time.Duration) bool {
	if from > c.last && now-c.lastAt < turnTime {
		return false
	}
	if c.by == nil {
		c.by = map[object.ProxyID]uint32{}
	}
	c.by[from] = max(c.by[from], generation)
	c.last, c.lastAt = from, now
	return true
}

// ofOthers is the highest claim of any proxy but one.
func (c *atlasClaims) ofOthers(but object.ProxyID) (highest uint32) {
	for id, generation := range c.by {
		if id != but {
			highest = max(highest, generation)
		}
	}
	return highest
}

// holdsOff reports whether a generation has been outbid by a recovery that may be about to finish.
func (c *atlasClaims) holdsOff(generation uint32, now time.Duration) bool {
	return generation < c.by[c.last] && now-c.lastAt < atlasPollTime
}
