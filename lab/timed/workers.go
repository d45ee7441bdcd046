package timed

import (
	"time"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// workers stands in for the shell's. It runs a batch at once, and has the round last until they would have finished that.
type workers struct {
	process *process
	doneAt  time.Duration // from the beginning of the round under way
}

func (w *workers) Spare() int { return max(len(w.process.member.machine.cores)-2, 0) }

func (w *workers) Elapsed() time.Duration { return 0 }

func (w *workers) Start(count int, work func(procedure.Clock)) {
	processor := &w.process.processor
	var used time.Duration
	work(func() time.Duration {
		used += processor.charge(inProcedures, clockReadingCost)
		return used
	})
	w.doneAt = max(w.doneAt, processor.loop+workerWake) + used/time.Duration(count)
}

// join has the core wait for what is left of the round's batches. Most of its own work for a call is charged with the entry, so this comes last.
func (w *workers) join() {
	processor := &w.process.processor
	if wait := w.doneAt - processor.loop; wait > 0 {
		processor.loop += processor.charge(inAwaiting, time.Duration(float64(wait)/processor.factor))
	}
	w.doneAt = 0
}
