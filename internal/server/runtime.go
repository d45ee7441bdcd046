package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// TuneRuntime sets Go's runtime up for a process that is one proxy. GOMAXPROCS
// and GOGC in the environment take precedence.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		// With one, a sync or a checkpoint would keep the core waiting until Go
		// preempts it. With more, threads mostly spin. See journal/rounds.md.
		runtime.GOMAXPROCS(2)
	}
	if os.Getenv("GOGC") == "" {
		go steerCollector()
	}
}

// steerCollector keeps collections rare while the heap is small, where Go's
// default would have several a second, and gives that up as memory gets short.
func steerCollector() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := 0; ; time.Sleep(250 * time.Millisecond) {
		metrics.Read(live)
		// Each change stops the world for a moment, so small ones are not made.
		if next := growthPercent(live[0].Value.Uint64()); next*10 > percent*11 || next*10 < percent*9 {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// growthPercent is how far a heap may grow between collections.
func growthPercent(live uint64) int {
	const budget, ample, least = 160 << 20, 48 << 20, 8 << 20
	live = max(live, least)
	room := min(ample, budget-min(live, budget))
	return int(max(room, live/2) * 100 / live)
}
