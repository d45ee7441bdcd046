package fitness

import "time"

const (
	// grain is the least time between two readings of the processor's clock, and the least wait that counts.
	grain = 10 * time.Millisecond
	// A proxy is starved when it has lost starvedShare of each of the last few windows. One long
	// pause falls into a single window, and so does not count.
	window         = 300 * time.Millisecond
	starvedWindows = 3
	starvedShare   = 0.25
)

// Processor judges whether a proxy gets to run when it wants to. A round that begins late is not
// enough to tell, since it may have waited for the proxy's own work, and a successor would be just as
// busy. So a wait counts only by the share of that time in which the process was not running.
type Processor struct {
	// Clock reads the processor time that the whole process has used. Without one, nothing is judged.
	Clock func() time.Duration

	readAt time.Duration
	used   time.Duration // by the last reading

	windowAt     time.Duration // when the present window began
	usedBefore   time.Duration // by then
	lost         time.Duration // since then
	windowsInRow int           // that were starved
	load         Load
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
	if lost := time.Duration(float64(now-due) * (1 - working)); lost >= grain {
		p.lost += lost
	}
	p.readAt = now
	p.used = used
	if length := now - p.windowAt; length >= window {
		p.endWindow(length)
	}
}

func (p *Processor) endWindow(length time.Duration) {
	if float64(p.lost) >= starvedShare*float64(length) {
		p.windowsInRow++
	} else {
		p.windowsInRow = 0
	}
	p.load = Load(min(100*(p.used-p.usedBefore)/length, 255))
	p.windowAt = p.readAt
	p.usedBefore = p.used
	p.lost = 0
}

// Starved reports whether the proxy has lately been kept from running, again and again.
func (p *Processor) Starved() bool { return p.windowsInRow >= starvedWindows }

// Load is that of the last window.
func (p *Processor) Load() Load { return p.load }
