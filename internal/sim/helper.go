package sim

import (
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/timeshare"
)

// helper stands in for a second processor. It runs each step when that is awaited, and now and
// then gives up instead.
type helper struct {
	rng  rng
	step func(procedure.Clock) bool // nil once the task is over
	done int
}

// newHelper gives three processes in four a helper, without using the cluster's random numbers.
func newHelper(seed uint64) timeshare.Helper {
	if seed%4 == 0 {
		return nil
	}
	return &helper{rng: newRng(seed, clusterStream)}
}

func (h *helper) Spare() bool { return true }

func (h *helper) Start(step func(procedure.Clock) bool) {
	h.step = step
	h.done = 0
}

func (h *helper) Await(steps int) bool {
	for h.done < steps && h.step != nil {
		if !h.rng.chance(0.002) && h.step(nil) {
			h.done++
		} else {
			h.step = nil
		}
	}
	return h.done >= steps
}

func (h *helper) Behind(steps int) bool { return h.done < steps && h.step != nil && h.rng.chance(0.1) }
