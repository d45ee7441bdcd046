// Package walltime keeps the cluster's time at one proxy.
//
// It promises that one wrong wall clock, even this proxy's own, does not move that time, and that neither does a message
// that was held up. Each group agrees on a time among its voters (replica/clock.go). Clock takes the median of those.
// It also notices when this proxy may have been frozen (thawPoll), and when the cluster's time has stepped (stepWatch).
package walltime

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// smallStep is how far the time may go back because a message was slow.
	smallStep = object.Millis(1000)
	// heldUpFor is how long messages from before a pause may go on arriving, at a proxy that is in touch again.
	heldUpFor  = 3 * time.Second
	mostDoubts = int(heldUpFor / replica.TickEvery)
)

// Clock keeps the cluster's time: the median of the times of the groups that have a replica here.
// While none of them knows its time, it counts on with the monotonic clock. Until one first does, it goes by
// its peers. So this proxy's own wall clock is believed only from its start until it is told the time.
type Clock struct {
	env *env.Env
	// early and late are that median, with ties going to the earlier and to the later time. So early <= late.
	early, late replica.Epoch
	knownAt     time.Duration // when a group last told it
	told        bool          // whether a group or a peer ever has
	doubts      int           // for how many ticks in a row the groups have told a time that goes back

	thaw  thawPoll
	steps stepWatch
}

// New starts from the host's own wall clock.
func New(e *env.Env, host *replica.Host) *Clock {
	epoch := replica.EpochOf(host.Wall, e.Now)
	e.WallAtZero = epoch.At(0)
	c := &Clock{env: e, early: epoch, late: epoch}
	c.thaw = thawPoll{host: host, clocks: c}
	host.HearClock = c.thaw.hear
	return c
}

// At is the cluster's time at some monotonic time, and whether anybody has told it to this proxy.
func (c *Clock) At(mono time.Duration) (wall object.Millis, told bool) {
	return c.early.At(mono), c.told
}

// Tick takes what the replicas know.
func (c *Clock) Tick(heard Heard) {
	c.follow(heard)
	c.steps.tick(c.env, c)
	c.thaw.tick(heard.InTouch)
}

// Wall is the cluster's time.
func (c *Clock) Wall() object.Millis { return c.early.At(c.env.Now) }

// Latest is the latest time that it may well be. Messages that were held up make the groups'
// times seem slow, so it also goes by Past, which keeps time without them.
func (c *Clock) Latest() object.Millis { return max(c.late.At(c.env.Now), c.env.Past()) }

// Heard is what a proxy's replicas know of the time.
type Heard struct {
	groups  []replica.Epoch // of those that know theirs
	setBack bool            // the leader of one has just put it back
	InTouch bool            // this proxy's pings are answered in time
}

// Add takes a group's time, if it knows one.
func (h *Heard) Add(g *replica.Group, now time.Duration) {
	if epoch, known := g.Epoch(); known {
		h.groups = append(h.groups, epoch)
		h.setBack = h.setBack || g.SetBackSince(now-heldUpFor)
	}
}

// follow takes the groups' times.
//
// Messages that were held up, as through a pause, tell an old time, by which expired tokens would be valid. So a time
// that goes back is believed only if a leader has put it back, or once it has outlasted such messages while this proxy was
// in touch. Its own wall clock has no say, since a slow one would agree with any old time.
func (c *Clock) follow(heard Heard) {
	if len(heard.groups) == 0 || !heard.InTouch {
		c.doubts = 0
	}
	if len(heard.groups) == 0 {
		return
	}
	early, late := replica.Median(heard.groups)
	back := c.Wall() - early.At(c.env.Now)
	if c.knownAt != 0 && back > smallStep && !heard.setBack && c.doubts < mostDoubts {
		c.doubts++
		return
	}
	c.knownAt, c.doubts = c.env.Now, 0
	c.set(early, late)
}

func (c *Clock) set(early, late replica.Epoch) {
	c.early, c.late, c.told = early, late, true
	c.env.WallAtZero = early.At(0)
}

// ForPeers is the time for a pong, or 0. One that a peer has told is not passed on, so none goes round in a circle.
func (c *Clock) ForPeers() object.Millis {
	if c.knownAt == 0 {
		return 0
	}
	return c.Wall()
}

// OnPong serves a proxy that no group has told the time. It believes the first prompt answer, and then only the atlas's leader.
func (c *Clock) OnPong(m *wire.Pong) {
	took := object.Millis((c.env.Now - m.Stamp).Milliseconds())
	if m.Wall != 0 && c.knownAt == 0 && (!c.told || m.Leads) && 0 <= took && took <= smallStep {
		c.set(replica.EpochOf(m.Wall, c.env.Now), replica.EpochOf(m.Wall, m.Stamp))
	}
}

// raise takes a time that has surely been reached.
func (c *Clock) raise(reached replica.Epoch) {
	c.early, c.late = max(c.early, reached), max(c.late, reached)
	c.env.WallAtZero = c.early.At(0)
}
