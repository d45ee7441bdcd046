package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

const (
	// smallStep is how far the time may go back because a message was slow.
	smallStep  = object.Millis(1000)
	mostDoubts = int(catchUpTime / replica.TickEvery)
)

// clockSync keeps the cluster's time: the median of the times of the groups that have a replica here.
// While none of them knows its time, it counts on with the monotonic clock. So this proxy's own
// wall clock is believed only from its start until then.
type clockSync struct {
	env *env.Env
	// early and late are that median, with ties going to the earlier and to the later time. So early <= late.
	early, late replica.Epoch
	knownAt     time.Duration // when a group last told it
	doubts      int           // for how many ticks in a row the groups have told a time that goes back
}

func newClockSync(e *env.Env, own object.Millis) *clockSync {
	epoch := replica.EpochOf(own, e.Now)
	e.WallAtZero = epoch.At(0)
	return &clockSync{env: e, early: epoch, late: epoch}
}

// wall is the cluster's time.
func (c *clockSync) wall() object.Millis { return c.early.At(c.env.Now) }

// latest is the latest time that it may well be. Messages that were held up make the groups'
// times seem slow, so it also goes by Past, which keeps time without them.
func (c *clockSync) latest() object.Millis { return max(c.late.At(c.env.Now), c.env.Past()) }

// tick takes the times of the groups that know theirs, and this proxy's own wall clock.
//
// Messages that were held up, as through a pause, tell an old time, by which expired tokens would be valid. So a time
// that goes back, and behind that clock too, is believed only once it has outlasted such messages.
func (c *clockSync) tick(groups []replica.Epoch, own object.Millis) {
	if len(groups) == 0 {
		c.doubts = 0
		return
	}
	early, late := replica.Median(groups)
	back := min(c.wall(), own) - early.At(c.env.Now)
	if c.knownAt != 0 && back > smallStep && c.doubts < mostDoubts {
		c.doubts++
		return
	}
	c.early, c.late, c.knownAt, c.doubts = early, late, c.env.Now, 0
	c.env.WallAtZero = early.At(0)
}

// mayLag reports whether a freeze may have put the time back, so that expired tokens seem valid. The first
// group to tell the time ends that. If none does, so does catchUpTime: a wrong wall clock must not stop a proxy.
func (c *clockSync) mayLag(skips *replica.Skips) bool {
	return skips.Since(c.knownAt) > time.Second && c.env.Now-c.knownAt < catchUpTime
}
