package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

// clockLife is how long another proxy's clock counts after it was last heard.
const clockLife = 2 * time.Second

// clockSync estimates the cluster's time from the wall clocks in Raft messages, so that this
// proxy's own clock cannot move it far. It takes the median within each region, and then the
// median of the regions, because the clocks of one region may go wrong together.
type clockSync struct {
	env   *env.Env
	peers map[object.ProxyID]peerClock
	// early and late are that median as of the last tick, with ties going to the earlier
	// and to the later clock. So early <= late.
	early, late replica.Epoch
	regions     int // that had a say in it
}

type peerClock struct {
	epoch  replica.Epoch
	heard  time.Duration
	region atlas.RegionID
}

func newClockSync(e *env.Env, own object.Millis) *clockSync {
	epoch := replica.EpochOf(own, e.Now)
	return &clockSync{env: e, peers: map[object.ProxyID]peerClock{}, early: epoch, late: epoch}
}

// hear takes the wall clock in a message that has just arrived.
func (c *clockSync) hear(from object.ProxyID, wall object.Millis) {
	c.peers[from] = peerClock{replica.EpochOf(wall, c.env.Now), c.env.Now, c.env.RegionOf(from)}
}

// wall is the cluster's time.
func (c *clockSync) wall() object.Millis { return c.early.At(c.env.Now) }

// latest is the latest time that it may well be. Messages that were held up make the other
// clocks seem slow, so it also goes by Past, which keeps time without them.
func (c *clockSync) latest() object.Millis { return max(c.late.At(c.env.Now), c.env.Past()) }

// tick takes the medians anew. Own is this proxy's wall clock.
func (c *clockSync) tick(own object.Millis) {
	now := c.env.Now
	maps.DeleteFunc(c.peers, func(_ object.ProxyID, p peerClock) bool { return now-p.heard > clockLife })
	clocks := append(make([]peerClock, 0, 32), peerClock{epoch: replica.EpochOf(own, now), region: c.env.Region})
	clocks = slices.AppendSeq(clocks, maps.Values(c.peers))
	slices.SortFunc(clocks, func(a, b peerClock) int { return cmp.Compare(a.region, b.region) })

	inRegion := make([]replica.Epoch, 0, 32)
	earlyOfEach, lateOfEach := make([]replica.Epoch, 0, 32), make([]replica.Epoch, 0, 32)
	for i, clock := range clocks {
		inRegion = append(inRegion, clock.epoch)
		if i+1 == len(clocks) || clocks[i+1].region != clock.region {
			early, late := replica.Median(inRegion)
			earlyOfEach, lateOfEach = append(earlyOfEach, early), append(lateOfEach, late)
			inRegion = inRegion[:0]
		}
	}
	c.early, _ = replica.Median(earlyOfEach)
	_, c.late = replica.Median(lateOfEach)
	c.regions = len(lateOfEach)
}
