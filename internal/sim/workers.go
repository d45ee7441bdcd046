package sim

import (
	"time"

	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/timeshare"
)

// workers stands in for spare processors. One of them runs all of a batch at once, in the order of its chains. Or none comes in time.
type workers struct{ rng rng }

// newWorkers gives them to three processes in four, without using the cluster's random numbers.
func newWorkers(seed uint64) timeshare.Workers {
	if seed%4 == 0 {
		return nil
	}
	return &workers{newRng(seed, clusterStream)}
}

func (w *workers) Spare() int { return 2 }

func (w *workers) Elapsed() time.Duration { return 0 }

func (w *workers) Start(_ int, work func(procedure.Clock)) {
	if w.rng.chance(0.8) {
		work(nil)
	}
}
