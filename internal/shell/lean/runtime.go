package lean

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

// A proxy usually runs on one processor, so that passing work from one goroutine
// to another wakes no thread. It takes more while it is very busy, and for chores,
// which would otherwise hold up requests for 10 ms at a time.

// gear is how much of the machine Go's runtime may use.
type gear struct {
	processors int
	// The heap may grow by ample between collections, as far as that stays within budget.
	ample, budget uint64
}

var (
	usualGear = gear{processors: 1, ample: 48 << 20, budget: 160 << 20}
	busyGear  = gear{processors: 2, ample: 112 << 20, budget: 340 << 20}
)

const (
	// The gear changes when the process uses this many cores. The same work takes a
	// quarter more on two processors, so the second must be given back early.
	shiftUp, shiftDown = 0.95, 0.9
	steerEvery         = 100 * time.Millisecond
	// backstop is how many times its room the heap may grow before Go itself collects.
	backstop = 4
	// collectors are the processors added for a collection. From four in all, Go
	// gives it one of its own instead of a quarter of each.
	collectors = 3
)

// processors is the one setting of GOMAXPROCS that gears and chores share.
var processors struct {
	sync.Mutex
	most         int // 0 unless they are steered
	gear, chores int
}

// adjust makes a change to processors, and tells the runtime if that alters the setting.
func adjust(change func()) {
	p := &processors
	p.Lock()
	defer p.Unlock()
	before := min(p.gear+p.chores, p.most)
	change()
	if after := min(p.gear+p.chores, p.most); after != before && after > 0 {
		runtime.GOMAXPROCS(after)
	}
}

// BeginChore adds a processor for work that takes milliseconds, until EndChore.
func BeginChore() { adjust(func() { processors.chores++ }) }

// EndChore undoes one BeginChore.
func EndChore() { adjust(func() { processors.chores-- }) }

// Steer sets Go's runtime up for a process that is one proxy, and may hold limit bytes.
// GOMAXPROCS, GOGC and GOMEMLIMIT in the environment take precedence.
func Steer(limit int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		adjust(func() { processors.most, processors.gear = max(runtime.GOMAXPROCS(0), 2), usualGear.processors })
	}
	if ring, err := NewRing(); err != nil {
		BeginChore() // for good, since every sync will hold a thread
	} else {
		_ = ring.Close()
	}
	go steer(os.Getenv("GOGC") == "")
}

func steer(collects bool) {
	var use cpuMeter
	heap := newCollector()
	for g := usualGear; ; time.Sleep(steerEvery) {
		if cores := use.read(); cores > shiftUp {
			g = busyGear
		} else if cores < shiftDown {
			g = usualGear
		}
		adjust(func() { processors.gear = g.processors })
		if collects {
			heap.review(g)
		}
	}
}

// collector starts collections as chores, long before Go would. Go starts each as
// late as it dares, and makes whoever allocates help to finish in time.
type collector struct {
	samples []metrics.Sample
	due     chan struct{}
	percent int
	limit   uint64 // Go's own, at which it collects without being asked
}

func newCollector() *collector {
	c := &collector{
		samples: []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}},
		due:     make(chan struct{}),
		limit:   uint64(debug.SetMemoryLimit(-1)),
	}
	go func() {
		var heap pages
		for range c.due {
			adjust(func() { processors.chores += collectors })
			runtime.GC()
			heap.enlarge()
			adjust(func() { processors.chores -= collectors })
		}
	}()
	return c
}

func (c *collector) review(g gear) {
	const least = 8 << 20
	metrics.Read(c.samples)
	live, used := max(c.samples[0].Value.Uint64(), least), c.samples[1].Value.Uint64()
	// Collections are rare while the heap is small, and give that up as memory gets short.
	room := max(min(g.ample, g.budget-min(live, g.budget)), live/2)
	room = min(room, max((c.limit-min(live, c.limit))/2, least))
	// Each change stops the world for a moment, so small ones are not made.
	if next := int(backstop * room * 100 / live); next*10 > c.percent*11 || next*10 < c.percent*9 {
		c.percent = next
		debug.SetGCPercent(next)
	}
	if used > live+room {
		select {
		case c.due <- struct{}{}:
		default:
		}
	}
}

// cpuMeter averages the cores that this process uses over its last few readings.
type cpuMeter struct {
	cores float64
	used  time.Duration
	at    time.Time
}

func (m *cpuMeter) read() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	used, now := time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), time.Now()
	if !m.at.IsZero() {
		// One reading counts for little more than one core, or each chore would shift the gear.
		m.cores += (min(float64(used-m.used)/float64(now.Sub(m.at)), 1.1) - m.cores) / 3
	}
	m.used, m.at = used, now
	return m.cores
}
