package fitness

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// hostWindow is the time between readings of the machine's clocks, which count in steps of 10 ms.
	// Shares are those of the last hostWindows.
	hostWindow  = 500 * time.Millisecond
	hostWindows = 4
	// A host is worse than the neighbours' once it steals worseBy more, and until that is under alikeWithin.
	worseBy, alikeWithin Percent = 25, 10
	// A machine is short of time if it is idle for less than shortBelow, and rests if for more than restsAbove.
	shortBelow, restsAbove Percent = 15, 50
	// burst is how long a difference between hosts, or its end, must last to be acted on.
	burst = 2 * time.Second
	// restFor is how long a machine must rest to be tried again, though its host is no better.
	restFor = 30 * time.Second
	// overrunFor is how long a proxy that is Overrun does without its clients, before it tries them again.
	overrunFor = 10 * time.Second
	// NewsLasts is how long a neighbour's word of itself counts.
	NewsLasts = 5 * time.Second
)

// Percent is a share of time.
type Percent uint8

// MachineTime is how the processors that a proxy may use have spent their time so far.
type MachineTime struct {
	Busy, Idle time.Duration
	// Stolen is the time in which a virtual machine wanted to run, and its host ran others.
	Stolen time.Duration
}

func (t MachineTime) total() time.Duration { return t.Busy + t.Idle + t.Stolen }

// Host judges whether the host of a virtual machine takes so much of its time that others should do its work.
// Processor cannot tell, since the kernel books that time as running or queued, which look like load.
//
// The stolen share alone says little: hosts steal in bursts, and a machine with time to spare loses half of what it
// asks for unharmed. Nor is anything gained if the neighbours' hosts are as bad. So the proxy is starved only once it is
// short of time and its host is much worse than theirs, for longer than a burst.
//
// That settles, because giving work away makes the machine idle but does not make its host better. The proxy
// stays starved until the hosts are alike, or the machine has had a long rest.
//
// Proxies that share a machine read the same clocks. None looks better than another, and all are Pressed
// a burst before the first is starved, so that none takes over another's shelves.
type Host struct {
	// Clock may be left out. Nothing is then judged.
	Clock func() MachineTime

	readAt       time.Duration
	readings     []MachineTime // the ends of the last windows
	stolen, idle Percent
	spare        float64
	neighbours   map[object.ProxyID]neighbourHost
	usual        Percent

	pressed, starved bool
	evidence         time.Duration // that the host is worse, between 0 and burst
	workedAt         time.Duration // when the machine last did not rest
	fullness         time.Duration // evidence that a starved proxy is full all the same
	overrunUntil     time.Duration
}

type neighbourHost struct {
	stolen  Percent
	heardAt time.Duration
}

// Heard takes what another proxy of the region has said of its host.
func (h *Host) Heard(from object.ProxyID, stolen Percent, now time.Duration) {
	if h.neighbours == nil {
		h.neighbours = map[object.ProxyID]neighbourHost{}
	}
	h.neighbours[from] = neighbourHost{stolen, now}
}

// Tick takes whether the proxy is full, which one busy thread can make it while other processors idle.
func (h *Host) Tick(now time.Duration, full bool) {
	if h.Clock == nil || now-h.readAt < hostWindow {
		return
	}
	h.readAt = now
	wasStarved := h.starved
	h.read()
	h.usual = h.usualAt(now)
	h.pressed = (full || h.idle < shortBelow) && h.stolen >= h.usual+worseBy
	if full || h.idle <= restsAbove {
		h.workedAt = now
	}
	h.evidence = weigh(h.evidence, h.pressed || h.starved && h.stolen >= h.usual+alikeWithin && now-h.workedAt < restFor)
	h.starved = h.evidence == burst || h.starved && h.evidence > 0
	h.fullness = weigh(h.fullness, wasStarved && full)
	if h.fullness == burst {
		h.overrunUntil = now + overrunFor
	}
}

// weigh adds a window to some evidence, or takes one away.
func weigh(evidence time.Duration, holds bool) time.Duration {
	if holds {
		return min(evidence+hostWindow, burst)
	}
	return max(evidence-hostWindow, 0)
}

func (h *Host) read() {
	if len(h.readings) > hostWindows {
		h.readings = slices.Delete(h.readings, 0, 1)
	}
	last := h.Clock()
	h.readings = append(h.readings, last)
	first := h.readings[0]
	// A count can fall, as when a machine is moved to another host.
	busy, idle, stolen := max(last.Busy-first.Busy, 0), max(last.Idle-first.Idle, 0), max(last.Stolen-first.Stolen, 0)
	h.stolen = percent(stolen, busy+stolen)
	h.idle = percent(idle, busy+idle+stolen)
	before := h.readings[max(len(h.readings)-2, 0)]
	lately := 100 * float64(last.Idle-before.Idle) / float64(max(last.total()-before.total(), 1))
	h.spare = ramp(lately, float64(shortBelow), float64(restsAbove))
}

func percent(part, whole time.Duration) Percent {
	return Percent(100 * float64(part) / float64(max(whole, 1)))
}

// usualAt is the most that the best third of the neighbours lose. One lucky neighbour could not do the work of
// all others, and two bad machines may have half of a region's proxies. With no neighbour, it is this proxy's own share.
func (h *Host) usualAt(now time.Duration) Percent {
	maps.DeleteFunc(h.neighbours, func(_ object.ProxyID, n neighbourHost) bool { return now-n.heardAt > NewsLasts })
	if len(h.neighbours) == 0 {
		return h.stolen
	}
	shares := make([]Percent, 0, len(h.neighbours))
	for _, n := range h.neighbours {
		shares = append(shares, n.stolen)
	}
	slices.Sort(shares)
	return shares[(len(shares)-1)/3]
}

// Stolen is the share that the host has lately taken, of the time that the machine wanted.
func (h *Host) Stolen() Percent { return h.stolen }

// Usual is the share that Stolen is compared with.
func (h *Host) Usual() Percent { return h.usual }

// Idle is the share of its time that the machine has lately had no use for.
func (h *Host) Idle() Percent { return h.idle }

// Spare is 1 if the machine has rested in the last window, 0 if it was short of time or nothing is known, and else in between.
func (h *Host) Spare() float64 { return h.spare }

// InDoubt reports whether the host steals enough for the neighbours' shares to matter.
func (h *Host) InDoubt() bool { return h.starved || h.stolen >= worseBy }

// Pressed reports whether the proxy is short of time on a bad host, however briefly. It should take on no work.
func (h *Host) Pressed() bool { return h.pressed }

// Starved reports whether the proxy should leave its work to others.
func (h *Host) Starved() bool { return h.starved }

// Overrun reports whether a starved proxy has lately stayed full, though it had time to hand its shelves over.
func (h *Host) Overrun() bool { return h.starved && h.readAt < h.overrunUntil }
