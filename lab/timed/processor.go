package timed

import (
	"math"
	"time"

	"github.com/halden-market/fletch/internal/core/fitness"
)

// processor adds up a process's work until its next round ends, and turns that into time.
// As in production, the loop and the shell share one processor until it is full.
type processor struct {
	member *member
	factor float64 // on all costs

	total         time.Duration // charged so far
	aside         time.Duration // the part of that for watchers, on a borrowed processor
	queued        time.Duration // for which its rounds have waited for a core
	loop, shell   time.Duration // owed
	ranAt, freeAt time.Duration // the last round's start and end
	second        bool          // the shell has a processor of its own
	load          float64       // processors in use lately
	loadAt        time.Duration
}

func (p *processor) charge(a activity, cost time.Duration) time.Duration {
	cost = time.Duration(float64(cost) * p.factor)
	p.member.usage.time[a] += cost
	p.total += cost
	return cost
}

func (p *processor) clocks() fitness.Clocks {
	return fitness.Clocks{
		Ran: func() time.Duration { return p.total }, Queued: func() time.Duration { return p.queued },
		Load: func(ran, queued time.Duration) (_, _ time.Duration) { return ran - p.aside, queued }, Cores: len(p.member.machine.cores),
	}
}

// take is machine.take, for work that the next round waits for.
func (p *processor) take(now, work time.Duration) (start time.Duration) {
	start = p.member.machine.take(now, work)
	p.queued += start - now
	return start
}

func (p *processor) inLoop(a activity, cost time.Duration) {
	p.loop += p.charge(a, cost)
	p.member.usage.count[a]++
}

func (p *processor) inShell(a activity, cost time.Duration) {
	p.shell += p.charge(a, cost)
	p.member.usage.count[a]++
}

// inBackground does work on a borrowed processor, and returns when that ends.
func (p *processor) inBackground(a activity, cost, now time.Duration) time.Duration {
	cost = p.charge(a, cost)
	return p.member.finishes(p.member.machine.take(now, cost), cost)
}

// run does the work that is owed. It returns the length of the loop's part, and when that ends.
func (p *processor) run(now time.Duration) (length, end time.Duration) {
	if now > p.freeAt {
		p.inShell(inRounds, wakeCost)
	}
	n := p.member
	p.ranAt = now
	if p.second {
		helped := min(p.shell, (p.loop+p.shell)/2) // the second processor's part
		own := p.loop + p.shell - helped
		start := p.take(now, own)
		end = n.finishes(start, p.loop)
		length = end - now
		p.freeAt = max(n.finishes(start, own), n.finishes(n.machine.take(now, helped), helped))
	} else {
		start := n.finishes(p.take(now, p.shell+p.loop), p.shell)
		end = n.finishes(start, p.loop)
		length = end - start
		p.freeAt = end
	}
	const span = 400 * time.Millisecond
	p.load = p.load*math.Exp(-float64(p.freeAt-p.loadAt)/float64(span)) + float64(p.loop+p.shell)/float64(span)
	p.loadAt = p.freeAt
	p.second = len(n.machine.cores) > 1 && (p.load > 0.95 || p.second && p.load > 0.9)
	n.usage.loopTime += p.loop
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
	return p.member.runsAt(now)
}
