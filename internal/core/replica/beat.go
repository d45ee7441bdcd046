package replica

import (
	"cmp"
	"time"
)

// How long to wait for a silent leader is a bet. Waiting holds up every operation that comes meanwhile, and an
// election that was not needed holds them up for about one more round trip. So the busier a leader is, the less
// it is worth waiting for. Only the leader knows how busy it is, so it sets the terms.
//
// Each of its messages names its beat: the longest that it will leave any voter without another. Every timer of a
// follower is a multiple of that beat. It promises a lease of three, and campaigns after three and a half, or later
// if the leader has lately been irregular. An idle leader's beat is heartbeatEvery, and so is any leader's for a second
// after an election. A cause that fells one leader after another therefore gets one quick election, and then only slow ones.
//
// A leader that says that it is full, and whose rounds have grown longer than its beat, is given up to fullPatience. Its load
// would follow the shelf, and the next leader would begin with all that had gathered during the election.
//
// A shorter beat shortens the lease, so it is only for groups on whose lease nothing rests: see LoosenLeases.

const (
	// shortestBeat leaves room for a collection of garbage, or for a packet that is sent twice within a continent.
	shortestBeat = 30 * time.Millisecond
	// A gap between a leader's messages is forgotten in gapMemory times its length.
	gapMemory = 16
	// fullPatience ends before the leader would step down by itself.
	fullPatience = abandonedAfter - heartbeatEvery
)

// pulse is a leader's choice of its beat.
type pulse struct {
	beat     time.Duration
	windowAt time.Duration // when the present window began, or 0
	before   uint64        // the work that had been done by then
}

// NoteWork takes how much the proxy has done so far, and has a leader beat once for each perBeat of that.
// A beat is never less than a few of its own delays, since load alone must not cause an election.
func (g *Group) NoteWork(done uint64, perBeat int) {
	if g.lead == nil || g.host.Now-g.lead.pulse.windowAt < electionTimeout {
		return
	}
	p := &g.lead.pulse
	if p.windowAt != 0 {
		worthwhile := (g.host.Now - p.windowAt) * time.Duration(perBeat) / time.Duration(max(done-p.before, 1))
		// Followers go by the old beat until the next message, and would take more than two of those for silence.
		p.beat = min(max(worthwhile, shortestBeat, 3*g.host.Delay), 2*p.beat, heartbeatEvery)
	}
	p.windowAt, p.before = g.host.Now, done
}

// announced is the beat as a message has it.
func (p *pulse) announced() time.Duration {
	if p.beat == heartbeatEvery {
		return 0
	}
	return p.beat
}

// cadence is what a follower knows of its leader's messages.
type cadence struct {
	announced time.Duration // see Message.Beat
	gap       time.Duration // the longest of late
	full      bool          // see Message.Full
}

// newCadence assumes that a leader has so far kept to its beat.
func newCadence(announced time.Duration) cadence {
	return cadence{announced: announced, gap: cmp.Or(announced, heartbeatEvery)}
}

func (c *cadence) note(gap time.Duration, m *Message) {
	c.announced, c.full = m.Beat, m.Full
	c.gap = min(max(c.gap-gap/gapMemory, gap), c.longestPatience()-leaseTime)
}

func (c *cadence) longestPatience() time.Duration {
	if c.full {
		return fullPatience
	}
	return electionTimeout
}

func (c *cadence) beat() time.Duration { return cmp.Or(c.announced, heartbeatEvery) }

// lease is how long a follower that has heard its leader votes for no other.
func (c *cadence) lease() time.Duration { return c.beat() * (leaseTime / heartbeatEvery) }

// patience is how long the leader may be silent. It is never less than the lease.
func (c *cadence) patience() time.Duration {
	return min(c.lease()+c.beat()/2+c.gap*3/2, c.longestPatience())
}
