package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

// clockSync keeps the cluster's time: the median of the times of the groups that have a replica here.
// While none of them knows its time, it counts on with the monotonic clock. So this proxy's own
// wall clock is believed only from its start until then.
type clockSync struct {
	env *env.Env
	// early and late are that median, with ties going to the earlier and to the later time. So early <= late.
	early, late replica.Epoch
	knownAt     time.Duration // when a group last told it
}

func newClockSync(e *env.Env, own object.Millis) *clockSync {
	epoch := replica.EpochOf(own, e.Now)
	return &clockSync{env: e, early: epoch, late: epoch}
}

// wall is the cluster's time.
func (c *clockSync) wall() object.Millis { return c.early.At(c.env.Now) }

// latest is the latest time that it may well be. Messages that were held up make the groups'
// times seem slow, so it also goes by Past, which keeps time without them.
func (c *clockSync) latest() object.Millis { return max(c.late.At(c.env.Now), c.env.Past()) }

// tick takes the times of the groups that know theirs.
func (c *clockSync) tick(groups []replica.Epoch) {
	if len(groups) > 0 {
		c.early, c.late = replica.Median(groups)
		c.knownAt = c.env.Now
	}
}

// mayLag reports whether a freeze may have put the time back, so that expired tokens seem valid. The first
// group to tell the time ends that. If none does, so does catchUpTime: a wrong wall clock must not stop a proxy.
func (c *clockSync) mayLag(skips *replica.Skips) bool {
	return skips.Since(c.knownAt) > time.Second && c.env.Now-c.knownAt < catchUpTime
}
