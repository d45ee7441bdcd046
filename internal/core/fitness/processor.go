package fitness

import "time"

const (
	// grain is the least time between two readings of the processor's clock, and the least wait that counts.
	grain = 10 * time.Millisecond
	// A proxy may lose toleratedShare of its time for ever. What it loses beyond that adds up, and it is
	// starved from when that reaches starvedAt until all is made good. So the worse the loss, the sooner it shows.
	toleratedShare = 0.2
	starvedAt      = 300 * time.Millisecond
	// longestWait is the most that one wait counts for, since one long pause says nothing of the next moment.
	longestWait = 100 * time.Millisecond
	// loadWindow is the time over which the load is measured.
	loadWindow = 300 * time.Millisecond
)

// Processor judges whether a proxy gets to run when it wants to. A round that begins late is not
// enough to tell, since it may have waited for the proxy's own work, and a successor would be just as
// busy. So a wait counts only by the share of that time in which the process was not running.
type Processor struct {
	// Clock reads the processor time that the whole process has used. Without one, nothing is judged.
	Clock func() time.Duration

	readAt time.Duration
	used   time.Duration // by the last reading

	deficit time.Duration // between 0 and starvedAt
	starved bool

	windowAt   time.Duration // when the load's present window began
	usedBefore time.Duration // by then
	load       Load
}

// Load is the share of one processor that a proxy uses, in percent.
type Load uint8

// BeginRound takes the time at which a round begins, and that at which it was due at the latest.
func (p *Processor) BeginRound(now, due time.Duration) {
	if p.Clock == nil || now-p.readAt < grain {
		return
	}
	used := p.Clock()
	working := min(float64(used-p.used)/float64(now-p.readAt), 1)
	p.lose(time.Duration(float64(now-due)*(1-working)), now-p.readAt)
	p.readAt = now
	p.used = used
	if length := now - p.windowAt; length >= loadWindow {
		p.load = Load(min(100*(used-p.usedBefore)/length, 255))
		p.windowAt = now
		p.usedBefore = used
	}
}

// lose takes the time that was lost out of some that has passed.
func (p *Processor) lose(lost, passed time.Duration) {
	if lost < grain {
		lost = 0
	}
	excess := lost - time.Duration(toleratedShare*float64(passed))
	p.deficit = min(max(p.deficit+min(excess, longestWait), 0), starvedAt)
	p.starved = p.deficit == starvedAt || p.starved && p.deficit > 0
}

// Starved reports whether the proxy has lately been kept from running, again and again.
func (p *Processor) Starved() bool { return p.starved }

// Load is that of the last window.
func (p *Processor) Load() Load { return p.load }
