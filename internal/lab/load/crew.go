package load

import (
	"runtime"
	"runtime/debug"
	"time"

	"github.com/halden-market/fletch/internal/lab/workload"
)

// Tune sets the whole process's runtime up for Play, until undo is called. With
// many more threads than the load needs, the generator spends its time waking
// them, and with a small heap, collecting it.
func (d *Driver) Tune() (undo func()) {
	const ratePerThread = 8000
	var rate float64
	for _, region := range d.config.Shoppers.Own() {
		usual, sales := d.config.Shoppers.Demand(region)
		for _, sale := range sales {
			rate += usual + sale
		}
	}
	threads := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 4+int(rate/ratePerThread)))
	percent := debug.SetGCPercent(200)
	ballast := make([]byte, 256<<20)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(threads)
	}
}

// crew runs each job at once, on an idle goroutine if there is one. A new
// goroutine would grow its stack again for every operation.
type crew chan func()

func newCrew() crew { return make(crew) }

func (c crew) do(job func()) {
	select {
	case c <- job:
	default:
		go c.serve(job)
	}
}

func (c crew) serve(job func()) {
	shift := time.NewTimer(10 * time.Second)
	defer shift.Stop()
	for {
		job()
		select {
		case job = <-c:
		case <-shift.C:
			return
		}
	}
}

// slots bounds the attempts under way, because each needs a connection. Sales
// get at most three quarters: real shoppers do not share connections, so a stuck
// sale must not hold the others up inside the generator.
type slots struct{ all, sales chan struct{} }

func newSlots(n int) slots {
	if n == 0 {
		return slots{}
	}
	return slots{make(chan struct{}, n), make(chan struct{}, max(1, n*3/4))}
}

func (s slots) take(op *workload.Op) (waited bool) {
	if s.all == nil {
		return false
	}
	if op.Class.Scope == workload.OnSale {
		waited = enter(s.sales)
	}
	return enter(s.all) || waited
}

func enter(room chan struct{}) (waited bool) {
	select {
	case room <- struct{}{}:
		return false
	default:
		room <- struct{}{}
		return true
	}
}

func (s slots) give(op *workload.Op) {
	if s.all == nil {
		return
	}
	<-s.all
	if op.Class.Scope == workload.OnSale {
		<-s.sales
	}
}
