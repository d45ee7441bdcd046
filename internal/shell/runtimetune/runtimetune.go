// Package runtimetune sets up Go's runtime for a process that is one proxy: how many
// processors it uses, when it collects garbage, and the size of the heap's pages.
//
// A proxy usually runs on one processor, so that passing work from one goroutine
// to another wakes no thread. It takes a second while it is very busy. Background
// work borrows more, because it would otherwise hold up requests for 10 ms at a time.
package runtimetune

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/shell/rawio"
)

// profile is how much of the machine Go's runtime may use.
type profile struct {
	processors int
	// The heap may grow by ample between collections, as far as that stays within budget.
	ample, budget uint64
}

var (
	usualProfile = profile{processors: 1, ample: 48 << 20, budget: 160 << 20}
	busyProfile  = profile{processors: 2, ample: 112 << 20, budget: 340 << 20}
	// rushedProfile is only for the heap, and for when even a busy one's collections are frequent.
	rushedProfile = profile{ample: rushedRoom * busyProfile.ample, budget: rushedRoom * busyProfile.budget}
)

// room is how much the heap may grow between collections, unless memory is short. Collections are rare
// while the heap is small. A large one gets the more room, the more work it is to collect.
func (p profile) room(live, scanned uint64) uint64 {
	return max(min(p.ample, p.budget-min(live, p.budget)), live/5, min(scanned, live/2))
}

const (
	// The profile changes when the process uses this many cores. The same work takes a
	// quarter more on two processors, so the second must be given back early.
	busyAbove, usualBelow = 0.95, 0.9
	tuneEvery             = 100 * time.Millisecond
	// Collections that come within frequent of each other take a good part of a small machine, which never gets to busyAbove.
	frequent = 5 * time.Second
	// rushedRoom is how many times a busy heap's room a rushed one has.
	rushedRoom = 4
	// That is at most rushedGrowth times the live heap. A small one is cheaper to collect than fresh memory is to touch.
	rushedGrowth = 3
	// A heap is steady while less than one part in steadyGrowth of its room survives.
	steadyGrowth = 5
	// leastHeap is the least that the live heap is taken for, and the least room that it gets.
	leastHeap = 8 << 20
	// backstop is how many times its room the heap may grow before Go itself collects.
	backstop = 4
	// collectors are the processors added for a collection. From four in all, Go
	// gives it one of its own instead of a quarter of each.
	collectors = 3
)

// processors is the one setting of GOMAXPROCS that the profile and the borrowers share.
var processors struct {
	sync.Mutex
	most              int // 0 unless they are tuned
	profile, borrowed int
}

// adjust makes a change to processors, and tells the runtime if that alters the setting.
func adjust(change func()) {
	p := &processors
	p.Lock()
	defer p.Unlock()
	before := min(p.profile+p.borrowed, p.most)
	change()
	if after := min(p.profile+p.borrowed, p.most); after != before && after > 0 {
		runtime.GOMAXPROCS(after)
	}
}

var cores = runtime.GOMAXPROCS(0) // before any tuning

// Cores is how many the machine, or its container, gives the process.
func Cores() int { return cores }

// Processors is the most that the process may use.
func Processors() int {
	processors.Lock()
	defer processors.Unlock()
	return cmp.Or(processors.most, runtime.GOMAXPROCS(0))
}

// HasSecond reports whether the proxy is so busy that it works on two of the machine's cores.
func HasSecond() bool {
	processors.Lock()
	defer processors.Unlock()
	return min(processors.profile, cores) > 1
}

// BorrowProc adds a processor for work that takes milliseconds, until ReturnProc.
func BorrowProc() { adjust(func() { processors.borrowed++ }) }

// ReturnProc undoes one BorrowProc.
func ReturnProc() { adjust(func() { processors.borrowed-- }) }

// Tune sets Go's runtime up for a process that is one proxy, and may hold limit bytes.
// GOMAXPROCS, GOGC and GOMEMLIMIT in the environment take precedence.
func Tune(limit int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		adjust(func() { processors.most, processors.profile = max(runtime.GOMAXPROCS(0), 2), usualProfile.processors })
	}
	if ring, err := rawio.NewRing(); err != nil {
		BorrowProc() // for good, since every sync will hold a thread
	} else {
		_ = ring.Close()
	}
	heap := newPages(min(uint64(debug.SetMemoryLimit(-1))/2, rushedProfile.budget))
	go tune(newCollector(heap), os.Getenv("GOGC") == "")
}

func tune(heap *collector, collects bool) {
	var use cpuMeter
	for p := usualProfile; ; time.Sleep(tuneEvery) {
		if cores := use.read(); cores > busyAbove {
			p = busyProfile
		} else if cores < usualBelow {
			p = usualProfile
		}
		adjust(func() { processors.profile = min(p.processors, cores) })
		if collects {
			heap.review(p)
		}
	}
}

// collector starts collections on borrowed processors, long before Go would. Go starts each as
// late as it dares, and makes whoever allocates help to finish in time.
type collector struct {
	samples []metrics.Sample
	due     chan struct{}
	tend    chan struct{}
	supply  *supply
	percent int
	limit   uint64 // Go's own, at which it collects without being asked
	// scanned is the bytes that the last collection had to search for pointers, which is most of its work.
	scanned atomic.Uint64
	// pressed is set if the last collection came soon after the one before, and rushed if it would have with a busy heap's room.
	pressed, rushed atomic.Bool
	// grown is how much more the last collection left than the one before. A heap that grows fast, as when a crowd
	// connects, is not rushed: its garbage is soon over, and the room would stay resident.
	grown int64
	began time.Time // the last collection
}

// supply is how many bytes at the heap's start are to be fetched from the system before their use, and how many have been.
type supply struct{ wanted, fetched atomic.Uint64 }

func (s *supply) lags() bool { return s.fetched.Load() < s.wanted.Load() }

func newCollector(heap *pages) *collector {
	c := &collector{
		samples: []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}},
		due:     make(chan struct{}),
		tend:    make(chan struct{}, 1),
		supply:  &heap.supply,
		limit:   uint64(debug.SetMemoryLimit(-1)),
	}
	go func() {
		scan := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/live:bytes"}}
		var left int64
		borrowed := collectors
		if cores == 1 { // a thread of its own would take half of that core, where Go takes a quarter
			borrowed = 0
		}
		for range c.due {
			c.begin(time.Now())
			adjust(func() { processors.borrowed += borrowed })
			runtime.GC()
			metrics.Read(scan)
			c.scanned.Store(scan[0].Value.Uint64())
			live := int64(scan[1].Value.Uint64())
			c.grown, left = live-left, live
			adjust(func() { processors.borrowed -= borrowed })
			offer(c.tend)
		}
	}()
	go func() { // this can take seconds, and the next collection must not wait for it
		for range c.tend {
			heap.tend(c.limit)
		}
	}()
	return c
}

// CrowdArriving is set while handshakes make much garbage. That passes within seconds, and a heap
// that had been given a rushed one's room would keep it, and so double the memory of each connection.
var CrowdArriving atomic.Bool

// begin notes the start of a collection.
func (c *collector) begin(now time.Time) {
	since := now.Sub(c.began)
	if c.rushed.Load() {
		since /= rushedRoom
	}
	hadBusyRoom := c.rushed.Load() || c.pressed.Load() && !c.supply.lags()
	steady := c.grown < int64(c.room(busyProfile, 0)/steadyGrowth) && !CrowdArriving.Load()
	// A rushed heap has its memory already. A backlog makes it grow, just when more collections would hurt most.
	c.rushed.Store(hadBusyRoom && since < frequent && (steady || c.rushed.Load()))
	c.pressed.Store(since < frequent)
	c.began = now
}

// room is how much the heap may grow until the next collection.
func (c *collector) room(p profile, live uint64) uint64 {
	if c.pressed.Load() {
		p = busyProfile
	}
	if c.rushed.Load() {
		p = rushedProfile
		p.ample = min(p.ample, max(rushedGrowth*live, busyProfile.ample))
	}
	return min(p.room(live, c.scanned.Load()), max((c.limit-min(live, c.limit))/2, leastHeap))
}

// order asks for the memory of any room beyond the usual, and returns as much of that room as has come.
func (c *collector) order(room, live uint64) uint64 {
	usual := usualProfile.room(live, c.scanned.Load())
	if room <= usual {
		c.supply.wanted.Store(0)
		return room
	}
	c.supply.wanted.Store(live + room)
	if c.supply.lags() {
		offer(c.tend)
	}
	return min(max(c.supply.fetched.Load(), live+usual)-live, room)
}

func (c *collector) review(p profile) {
	metrics.Read(c.samples)
	live, used := max(c.samples[0].Value.Uint64(), leastHeap), c.samples[1].Value.Uint64()
	room := c.order(c.room(p, live), live)
	// Each change stops the world for a moment, so small ones are not made.
	if next := int(backstop * room * 100 / live); next*10 > c.percent*11 || next*10 < c.percent*9 {
		c.percent = next
		debug.SetGCPercent(next)
	}
	if used > live+room {
		offer(c.due)
	}
}

func offer(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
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
		// One reading counts for little more than one core, or each piece of background work would change the profile.
		m.cores += (min(float64(used-m.used)/float64(now.Sub(m.at)), 1.1) - m.cores) / 3
	}
	m.used, m.at = used, now
	return m.cores
}
