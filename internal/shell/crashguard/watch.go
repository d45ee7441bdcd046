package crashguard

import (
	"runtime/metrics"
	"time"

	"github.com/halden-market/fletch/internal/shell/clock"
)

const (
	// tick is about as long as it takes to fill 100 MB, so the watch is mostly ahead of a kill for want of memory.
	tick = 25 * time.Millisecond
	// No call that is held to its limits comes near tooLong or tooLarge.
	tooLong  = time.Second
	tooLarge = 256 << 20
	hang     = 10 * time.Second
)

// Usage is what a process has used.
type Usage struct {
	Processor time.Duration
	Heap      int64
}

// ProcessUsage is that of this process.
func ProcessUsage() Usage {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	return Usage{Processor: clock.ProcessTime(), Heap: int64(heap[0].Value.Uint64())}
}

// watch blames a run that is far beyond its limits, and calls hung if one does not end. A run's age is counted
// in ticks, and means nothing unless the process has worked too, so that pauses are harmless however many they are.
func (g *Guard) watch(usage func() Usage, hung func()) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var run uint64
	var age time.Duration
	last := usage()
	for before := last; ; {
		select {
		case <-g.closed:
			return
		case <-ticker.C:
		}
		now, overdue := usage(), false
		age += tick
		g.access(func() {
			if g.run%2 == 0 || g.run != run {
				run, age, before = g.run, 0, last
			}
			overdue = age >= tooLong && now.Processor-before.Processor >= tooLong
			if run%2 == 1 && (overdue || now.Heap-before.Heap >= tooLarge) {
				g.blame()
			}
		})
		if overdue && age >= hang {
			hung()
			return
		}
		last = now
	}
}
