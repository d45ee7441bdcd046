package timed

import (
	"time"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// helper stands in for the shell's. It runs a step only when that is awaited, but dates it as
// if it had worked ahead on a processor of its own.
type helper struct {
	process *process
	step    func(procedure.Clock) bool // nil once the task is over
	done    int
	at      time.Duration // when the last step ended
}

func (h *helper) Spare() bool { return len(h.process.member.machine.cores) > 2 }

// now is how far the round under way has got.
func (h *helper) now() time.Duration { return h.process.region.now + h.process.processor.loop }

func (h *helper) Start(step func(procedure.Clock) bool) {
	h.step = step
	h.done = 0
	h.at = h.now() + helperWake
}

func (h *helper) Await(steps int) bool {
	processor := &h.process.processor
	h.runUpTo(steps)
	processor.inLoop(inAwaiting, guessCost)
	if wait := h.at - h.now(); wait > 0 {
		processor.loop += processor.charge(inAwaiting, time.Duration(float64(wait)/processor.factor))
	}
	return h.done >= steps
}

func (h *helper) Behind(steps int) bool {
	h.runUpTo(steps)
	return h.at > h.now()
}

func (h *helper) runUpTo(steps int) {
	for h.done < steps && h.step != nil {
		if h.step(h.readCPU) {
			h.done++
		} else {
			h.step = nil
		}
	}
}

func (h *helper) readCPU() time.Duration {
	h.at += h.process.processor.charge(inProcedures, clockReadingCost)
	return h.at
}
