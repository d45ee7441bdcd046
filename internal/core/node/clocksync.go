package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// smallStep is how far the time may go back because a message was slow.
	smallStep  = object.Millis(1000)
	mostDoubts = int(catchUpTime / replica.TickEvery)
)

// clockSync keeps the cluster's time: the median of the times of the groups that have a replica here.
// While none of them knows its time, it counts on with the monotonic clock. Until one first does, it goes by
// its peers. So this proxy's own wall clock is believed only from its start until it is told the time.
type clockSync struct {
	env *env.Env
	// early and late are that median, with ties going to the earlier and to the later time. So early <= late.
	early, late replica.Epoch
	knownAt     time.Duration // when a group last told it
	told        bool          // whether a group or a peer ever has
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

// heardTimes is what a proxy's replicas know of the time.
type heardTimes struct {
	groups  []replica.Epoch // of those that know theirs
	setBack bool            // the leader of one has just put it back
	inTouch bool            // this proxy's pings are answered in time
}

func (r *replicaSet) heardTimes(now time.Duration, inTouch bool) heardTimes {
	heard := heardTimes{inTouch: inTouch}
	add := func(g *replica.Group) {
		if epoch, known := g.Epoch(); known {
			heard.groups = append(heard.groups, epoch)
			heard.setBack = heard.setBack || g.SetBackSince(now-catchUpTime)
		}
	}
	if r.atlas != nil {
		add(r.atlas.group)
	}
	for _, s := range r.shelves {
		add(s.group)
	}
	return heard
}

// tick follows the groups' times.
//
// Messages that were held up, as through a pause, tell an old time, by which expired tokens would be valid. So a time
// that goes back is believed only if a leader has put it back, or once it has outlasted such messages while this proxy was
// in touch. Its own wall clock has no say, since a slow one would agree with any old time.
func (c *clockSync) tick(heard heardTimes) {
	if len(heard.groups) == 0 || !heard.inTouch {
		c.doubts = 0
	}
	if len(heard.groups) == 0 {
		return
	}
	early, late := replica.Median(heard.groups)
	back := c.wall() - early.At(c.env.Now)
	if c.knownAt != 0 && back > smallStep && !heard.setBack && c.doubts < mostDoubts {
		c.doubts++
		return
	}
	c.knownAt, c.doubts = c.env.Now, 0
	c.set(early, late)
}

func (c *clockSync) set(early, late replica.Epoch) {
	c.early, c.late, c.told = early, late, true
	c.env.WallAtZero = early.At(0)
}

// forPeers is the time for a pong, or 0. One that a peer has told is not passed on, so none goes round in a circle.
func (c *clockSync) forPeers() object.Millis {
	if c.knownAt == 0 {
		return 0
	}
	return c.wall()
}

// onPong serves a proxy that no group has told the time. It believes the first prompt answer, and then only the atlas's leader.
func (c *clockSync) onPong(m *wire.Pong) {
	took := object.Millis((c.env.Now - m.Stamp).Milliseconds())
	if m.Wall != 0 && c.knownAt == 0 && (!c.told || m.Leads) && 0 <= took && took <= smallStep {
		c.set(replica.EpochOf(m.Wall, c.env.Now), replica.EpochOf(m.Wall, m.Stamp))
	}
}

// raise takes a time that has surely been reached.
func (c *clockSync) raise(reached replica.Epoch) {
	c.early, c.late = max(c.early, reached), max(c.late, reached)
	c.env.WallAtZero = c.early.At(0)
}
