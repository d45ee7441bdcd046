package sim

import (
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/world"
)

// Links describes the way from each region to each other. The zero value has no limits.
// Messages travel by TCP, so a full queue or a lost packet delays them and all behind them, and loses none.
type Links struct {
	Mbit float64
	// Buffer is the queue that all connections share. A message of one packet waits no longer for those of others.
	Buffer time.Duration
	// Loss is the chance that a packet has to be sent again.
	Loss float64
}

const (
	packetBytes = 1400
	// retransmitAfter is TCP's least timeout.
	retransmitAfter = 200 * time.Millisecond
	// detourAfter is about how long package transport takes to find that a link is broken, and a way around it.
	detourAfter = 500 * time.Millisecond
)

// links is the state of the ways between machines.
type links struct {
	Links
	free    map[[2]int]time.Duration // when each way's queue will be empty
	longest time.Duration            // of those queues, so far
	queued  []*queuedMessage         // since the links were last set, in the order of sending
	broken  []*brokenPair
}

type queuedMessage struct {
	event
	from *Machine
	left bool // it has arrived, or is on other links
}

type brokenPair struct {
	some, others machineSet
	since        time.Duration
}

// SetLinks replaces the links between regions. What waits in their queues goes on at the new speed.
func (c *Cluster) SetLinks(l Links) {
	c.tracef("links %s", brief(l))
	c.links.Links, c.links.free = l, map[[2]int]time.Duration{}
	waiting := slices.DeleteFunc(c.links.queued, func(q *queuedMessage) bool { return q.left })
	c.links.queued = nil
	for _, q := range waiting {
		q.left = true
		q.from.arrivals = grown(q.from.arrivals, q.to.machine.index)
		q.from.arrivals[q.to.machine.index] = 0
	}
	for _, q := range waiting {
		to := q.to.machine
		c.carry(q.from, q.event, q.from.inOrder(to, c.now+c.delay(q.from, to)+c.queueing(q.from, to, q.message)))
	}
}

// carry has a message arrive at some time, unless the links change before.
func (c *Cluster) carry(from *Machine, e event, at time.Duration) {
	if c.links.Mbit == 0 {
		c.eventQueue.add(at, e)
		return
	}
	q := &queuedMessage{event: e, from: from}
	c.links.queued = append(c.links.queued, q)
	c.After(at-c.now, func() {
		if !q.left {
			*q = queuedMessage{left: true}
			c.deliver(e)
		}
	})
}

// LongestQueue is the longest that any link's queue has been.
func (c *Cluster) LongestQueue() time.Duration { return c.links.longest }

// queueing is how much longer a message takes for its link's speed, queue and loss.
func (c *Cluster) queueing(from, to *Machine, m wire.Message) (wait time.Duration) {
	l, way := &c.links, [2]int{from.region, to.region}
	if l.Mbit == 0 || from.region == to.region {
		return 0
	}
	bytes := len(wire.Append(nil, m))
	own := time.Duration(float64(bytes) * 8000 / l.Mbit)
	if wire.Bulky(m) {
		return own // the transport paces a snapshot, so it delays nothing else
	}
	l.free[way] = max(l.free[way], c.now) + own
	wait = l.free[way] - c.now
	l.longest = max(l.longest, wait)
	if bytes <= packetBytes {
		wait = min(wait, l.Buffer)
	}
	if c.rng.chance(1 - math.Pow(1-l.Loss, float64(1+bytes/packetBytes))) {
		wait += retransmitAfter + world.RTT(from.region, to.region)
	}
	return wait
}

// Break ends the links between two groups of machines, until mend is called. Unlike Cut, it lets their
// messages go round through a third machine, as package transport does.
func (c *Cluster) Break(some, others []*Machine) (mend func()) {
	c.tracef("break the links between %v and %v", some, others)
	pair := &brokenPair{setOf(some), setOf(others), c.now}
	c.links.broken = append(c.links.broken, pair)
	return func() {
		c.links.broken = slices.DeleteFunc(c.links.broken, func(p *brokenPair) bool { return p == pair })
	}
}

func (l *links) brokenBetween(a, b *Machine) *brokenPair {
	for _, p := range l.broken {
		if p.some.has(a) && p.others.has(b) || p.some.has(b) && p.others.has(a) {
			return p
		}
	}
	return nil
}

// arrival is when a message that leaves now would arrive, if it has any way to.
func (c *Cluster) arrival(from *process, to *Machine, m wire.Message) (at time.Duration, arrives bool) {
	hop := func(from, to *Machine) time.Duration { return c.delay(from, to) + c.queueing(from, to, m) }
	broken := c.links.brokenBetween(from.machine, to)
	if broken == nil {
		return c.now + hop(from.machine, to), true
	}
	via := c.detour(from.machine, to)
	if via == nil {
		return 0, false
	}
	return max(c.now, broken.since+detourAfter) + hop(from.machine, via) + hop(via, to), true
}

// detour finds the machine that lies nearest between two others, among those that run and have links to both.
func (c *Cluster) detour(from, to *Machine) (best *Machine) {
	length := func(via *Machine) time.Duration {
		return world.RTT(from.region, via.region) + world.RTT(via.region, to.region)
	}
	for _, via := range c.machines {
		open := via != from && via != to && via.Running() && c.links.brokenBetween(from, via) == nil && c.links.brokenBetween(via, to) == nil
		if open && (best == nil || length(via) < length(best)) {
			best = via
		}
	}
	return best
}

// narrowLinks draws speeds that a seed's few hundred operations can fill.
func (n *nemesis) narrowLinks() {
	n.SetLinks(Links{Mbit: pick(n.rng, 0.5, 2, 20), Buffer: pick(n.rng, 100*time.Millisecond, time.Second), Loss: pick(n.rng, 0, 0.01, 0.03)})
	n.hold(n.rng.between(0, n.plan.Length), func() { n.SetLinks(Links{}) })
}

func (n *nemesis) breakPair() { n.awhile(n.Break(n.group(), n.group())) }

// DrawLinkFaults adds narrow links and broken pairs to three plans in ten. Like DrawFreezes, it is no part of Draw.
func (p *Plan) DrawLinkFaults() {
	if len(p.Faults) > 0 && newRng(p.Seed, linkPlanStream).chance(0.3) {
		p.Faults = append(p.Faults, slices.Repeat([]Fault{"narrow-links", "broken-pair"}, len(p.Faults)/6+1)...)
	}
}
