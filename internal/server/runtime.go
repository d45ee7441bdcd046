package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/clock"
)

// gear is how much of the machine Go's runtime may use.
type gear struct {
	processors int
	// The heap may grow by ample between collections, as far as that stays within budget.
	ample, budget uint64
}

var (
	// With one processor, a sync or a checkpoint would keep the core waiting until
	// Go preempts it. With more than two, threads mostly spin. See journal/rounds.md.
	usualGear = gear{processors: 1, ample: 48 << 20, budget: 160 << 20}
	// A very busy proxy's core must not wait for a processor behind clients, links
	// and the collector. See journal/capacity.md.
	busyGear = gear{processors: 4, ample: 112 << 20, budget: 340 << 20}
)

// The gear changes when the process uses this many cores.
const shiftUp, shiftDown = 0.75, 0.6

// TuneRuntime sets Go's runtime up for a process that is one proxy. GOMAXPROCS
// and GOGC in the environment take precedence.
func TuneRuntime() {
	go steerRuntime(os.Getenv("GOMAXPROCS") == "", os.Getenv("GOGC") == "")
}

func steerRuntime(processors, collector bool) {
	available := max(runtime.GOMAXPROCS(0), usualGear.processors)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var use cpuMeter
	for g, percent := usualGear, 0; ; time.Sleep(250 * time.Millisecond) {
		if cores := use.read(); cores > shiftUp {
			g = busyGear
		} else if cores < shiftDown {
			g = usualGear
		}
		if processors {
			runtime.GOMAXPROCS(min(g.processors, available))
		}
		// Each change stops the world for a moment, so small ones are not made.
		metrics.Read(live)
		if next := g.growthPercent(live[0].Value.Uint64()); collector && (next*10 > percent*11 || next*10 < percent*9) {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// growthPercent keeps collections rare while the heap is small, where Go's default
// would have several a second, and gives that up as memory gets short.
func (g gear) growthPercent(live uint64) int {
	const least = 8 << 20
	live = max(live, least)
	room := min(g.ample, g.budget-min(live, g.budget))
	return int(max(room, live/2) * 100 / live)
}

// cpuMeter averages the cores that this process uses over its last few readings.
type cpuMeter struct {
	cores    float64
	used, at time.Duration
}

func (m *cpuMeter) read() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	used, now := time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), clock.Mono()
	if m.at != 0 {
		m.cores += (float64(used-m.used)/float64(now-m.at) - m.cores) / 3
	}
	m.used, m.at = used, now
	return m.cores
}
