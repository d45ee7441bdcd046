package fitness

import (
	"github.com/halden-market/fletch/internal/xp"
	"time"
)

const (
	// grain is the least time between two readings of the clocks, and the least loss that counts.
	grain = 10 * time.Millisecond
	// A proxy may lose toleratedShare of its time for ever. What it loses beyond that adds up, and it is
	// starved from when that reaches starvedAt until all is made good. So the worse the loss, the sooner it shows.
	toleratedShare = 0.2
	starvedAt      = 300 * time.Millisecond
	// longestLoss is the most that one round counts for, since one long pause says nothing of the next moment.
	longestLoss = 100 * time.Millisecond
	// loadWindow is the time over which the load is measured.
	loadWindow = 300 * time.Millisecond
	// fullAt is the delay from which a proxy is full. Its load cannot tell that: a proxy with
	// time to spare spends it on smaller batches, and on a shared processor is then always ready to run.
	fullAt = 3 * grain
)

// Load is the time that a proxy spends running or waiting for a processor, in percent of all time.
type Load uint8

// Clocks read how a process has spent its time so far.
type Clocks struct {
	Ran func() time.Duration
	// Queued is the time in which it was ready to run, and others had the processors. It is the dearer to read.
	Queued func() time.Duration
}

// Processor tells why a proxy's rounds are late. Time spent running or queued is load, which
// would follow a shelf to its next leader. Only the rest is lost: the process was stopped, or its machine was.
type Processor struct {
	// Clocks may be left out. Nothing is then judged.
	Clocks Clocks

	readAt      time.Duration
	ran, queued time.Duration // by the last reading of each

	deficit time.Duration // between 0 and starvedAt
	starved bool

	windowAt   time.Duration // when the load's present window began
	busyBefore time.Duration // ran and queued by then
	gapSquares float64       // the sum of those of the gaps between its readings
	load       Load
	delay      time.Duration
}

// BeginRound takes the time at which a round begins, and that at which it was due at the latest.
func (p *Processor) BeginRound(now, due time.Duration) {
	gap := now - p.readAt
	if p.Clocks.Ran == nil || gap < grain {
		return
	}
	ran := p.Clocks.Ran()
	running := min(float64(ran-p.ran)/float64(gap), 1)
	p.readAt = now
	p.ran = ran
	p.gapSquares += float64(gap) * float64(gap)

	lost := time.Duration(float64(now-due) * (1 - running))
	windowEnds := now-p.windowAt >= loadWindow
	if lost >= grain || windowEnds {
		queued := p.Clocks.Queued()
		lost -= queued - p.queued
		p.queued = queued
	}
	p.lose(lost, gap)
	if windowEnds {
		p.endWindow(now)
	}
}

// lose takes the time that was lost out of some that has passed.
func (p *Processor) lose(lost, passed time.Duration) {
	if lost < grain {
		lost = 0
	}
	excess := lost - time.Duration(toleratedShare*float64(passed))
	p.deficit = min(max(p.deficit+min(excess, longestLoss), 0), starvedAt)
	p.starved = p.deficit == starvedAt || p.starved && p.deficit > 0
}

func (p *Processor) endWindow(now time.Duration) {
	length, busy := float64(now-p.windowAt), p.ran+p.queued
	share := min(float64(busy-p.busyBefore)/length, 1)
	p.load = Load(100 * share)
	// A message is the likelier to arrive in a gap, the longer that is.
	p.delay = time.Duration(share * p.gapSquares / length)
	p.windowAt = now
	p.busyBefore = busy
	p.gapSquares = 0
}

// Starved reports whether the proxy has lately been stopped, again and again.
func (p *Processor) Starved() bool { return p.starved }

// Load is that of the last window.
func (p *Processor) Load() Load { return p.load }

// Delay is about how long its load made a message wait in the last window, on its way in or out.
func (p *Processor) Delay() time.Duration { return p.delay }

var xpPace, xpFrom, xpMost = xp.Num("PACE", 1), xp.Num("FROM", 60), xp.Ms("MOST", 20)

// Pace is how far apart a proxy's packets should be.
func (p *Processor) Pace() time.Duration {
	xp.Mean("load", float64(p.load))
	pace := time.Duration(xpPace * float64(p.delay) * min(max(float64(p.load)-xpFrom, 0)/20, 1))
	xp.Mean("pace", float64(pace.Milliseconds()))
	return min(pace, xpMost).Truncate(time.Millisecond)
}

// Full reports whether the proxy has no time for another shelf.
func (p *Processor) Full() bool { return p.delay >= fullAt }

// Wake asks for frequent rounds once time has been lost, since a stop shows only from when a round was due.
func (p *Processor) Wake() (at time.Duration, needed bool) { return p.readAt + grain, p.deficit > 0 }
