package load

import (
	"runtime"
	"runtime/debug"
)

// Tune sets the whole process's runtime up for Play, until undo is called. With
// many more threads than the load needs, the generator spends its time waking
// them, and with a small heap, collecting it.
func (d *Driver) Tune(watchers int) (undo func()) {
	const ratePerThread, watchersPerThread = 8000, 2500
	var rate float64
	for _, seat := range d.config.Shoppers.Seats() {
		rate += seat.Usual + seat.Sales
	}
	threads := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 4+int(rate/ratePerThread)+watchers/watchersPerThread))
	percent := debug.SetGCPercent(200)
	ballast := make([]byte, 256<<20)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(threads)
	}
}
