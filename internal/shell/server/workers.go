package server

import (
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/runtimetune"
)

const (
	// maxWorkers can run more calls than the core's thread can put in order.
	maxWorkers = 6
	// workerRest is how long a worker keeps its processor without work. Taking one and giving it back each stop the world for a moment.
	workerRest = time.Second
)

// workers implements timeshare.Workers with goroutines, each of which lives while there is work for it.
type workers [maxWorkers]worker

type worker struct {
	work  chan func(procedure.Clock) // the newest that the goroutine has not seen
	awake atomic.Bool
}

func newWorkers() *workers {
	all := new(workers)
	for i := range all {
		all[i].work = make(chan func(procedure.Clock), 1)
	}
	return all
}

// Spare leaves one processor to the core, and one to the sockets and the log.
func (all *workers) Spare() int { return min(max(runtimetune.Processors()-2, 0), maxWorkers) }

func (all *workers) Elapsed() time.Duration { return elapsed() }

func (all *workers) Start(count int, work func(procedure.Clock)) {
	for i := range count {
		w := &all[i]
		select {
		case <-w.work:
		default:
		}
		w.work <- work
		if w.awake.CompareAndSwap(false, true) {
			go w.run(i == 0)
		}
	}
}

// busy reports whether the proxy has lately had calls for a worker.
func (all *workers) busy() bool { return all[0].awake.Load() }

// run may end just as work comes. The core then does that itself.
func (w *worker) run(first bool) {
	runtimetune.BorrowProc()
	defer runtimetune.ReturnProc()
	if first { // one more keeps the core from waiting behind the sockets, which are busy too
		runtimetune.BorrowProc()
		defer runtimetune.ReturnProc()
	}
	defer w.awake.Store(false)
	rest := time.NewTimer(workerRest)
	for {
		select {
		case work := <-w.work:
			work(elapsed)
			rest.Reset(workerRest)
		case <-rest.C:
			return
		}
	}
}

var started = time.Now()

// elapsed runs on while a call waits for a processor. One that seems costly for that is left to the core.
func elapsed() time.Duration { return time.Since(started) }
