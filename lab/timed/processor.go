package timed

import (
	"math"
	"time"
)

// processor adds up a process's work until its next round ends, and turns that into time.
// As in production, the loop and the shell share one processor until it is full.
type processor struct {
	node   *member
	factor float64 // on all costs

	loop, shell   time.Duration // owed
	ranAt, freeAt time.Duration // the last round's start and end
	second        bool          // the shell has a processor of its own
	load          float64       // processors in use lately
	loadAt        time.Duration
}

func (p *processor) charge(a activity, cost time.Duration) time.Duration {
	cost = time.Duration(float64(cost) * p.factor)
	p.node.usage.time[a] += cost
	return cost
}

func (p *processor) inLoop(a activity, cost time.Duration) {
	p.loop += p.charge(a, cost)
	p.node.usage.count[a]++
}

func (p *processor) inShell(a activity, cost time.Duration) {
	p.shell += p.charge(a, cost)
	p.node.usage.count[a]++
}

// inBackground does work on a borrowed processor, and returns when that ends.
func (p *processor) inBackground(a activity, cost, now time.Duration) time.Duration {
	cost = p.charge(a, cost)
	return p.node.finishes(p.node.machine.take(now, cost), cost)
}

// run does the work that is owed. It returns the length of the loop's part, and when that ends.
func (p *processor) run(now time.Duration) (length, end time.Duration) {
	if now > p.freeAt {
		p.inShell(inRounds, wakeCost)
	}
	n := p.node
	p.ranAt = now
	if p.second {
		helped := min(p.shell, (p.loop+p.shell)/2) // the second processor's part
		own := p.loop + p.shell - helped
		start := n.machine.take(now, own)
		end = n.finishes(start, p.loop)
		length = end - now
		p.freeAt = max(n.finishes(start, own), n.finishes(n.machine.take(now, helped), helped))
	} else {
		start := n.finishes(n.machine.take(now, p.shell+p.loop), p.shell)
		end = n.finishes(start, p.loop)
		length = end - start
		p.freeAt = end
	}
	const span = 400 * time.Millisecond
	p.load = p.load*math.Exp(-float64(p.freeAt-p.loadAt)/float64(span)) + float64(p.loop+p.shell)/float64(span)
	p.loadAt = p.freeAt
	p.second = len(n.machine.cores) > 1 && (p.load > 0.95 || p.second && p.load > 0.9)
	p.loop = 0
	p.shell = 0
	return length, end
}

// shellKeepsUp reports whether the shell has time to read more before the next round.
func (p *processor) shellKeepsUp(now time.Duration) bool {
	limit := 10 * time.Millisecond // about one batch of the poller's
	if p.second {
		limit = max(limit, min(now, p.freeAt)-p.ranAt)
	}
	return p.shell < limit
}

// shellFreeAt is when the shell can do something that needs no round.
func (p *processor) shellFreeAt(now time.Duration) time.Duration {
	if !p.second {
		now = max(now, p.freeAt)
	}
	return p.node.runsAt(now)
}

// The rest follows package server.

// memory is about how far back the meters look.
const memory = 100 * time.Millisecond

func fade(age time.Duration) float64 { return math.Exp(-float64(age) / float64(memory)) }

// lagMeter averages the length of the round under way over the recent past.
type lagMeter struct {
	lag  time.Duration
	busy float64
	at   time.Duration
}

func (m *lagMeter) advance(now, round time.Duration) {
	m.lag = round + time.Duration(float64(m.lag-round)*fade(now-m.at))
	left := fade((now - m.at) / 4)
	m.busy *= left
	if round > 0 {
		m.busy += 1 - left
	}
	m.at = now
}

func (m *lagMeter) backlog() time.Duration {
	const spare, full = 0.75, 0.95
	return time.Duration(float64(m.lag) * min(max(m.busy-spare, 0)/(full-spare), 1))
}

// pacer spaces out the rounds of a proxy that has very many clients.
type pacer struct {
	rate float64
	at   time.Duration
}

func (p *pacer) gap(now time.Duration, requests int) time.Duration {
	const from, full, longest = 750, 2500, 4 * time.Millisecond
	p.rate = p.rate*fade(now-p.at) + float64(requests)/memory.Seconds()
	p.at = now
	return time.Duration(float64(longest) * min(max(p.rate-from, 0)/(full-from), 1))
}
