package server

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halden-market/fletch/internal/core/fitness"
)

// machineTime reads the kernel's totals for the processors that this process may use. They are 0 where it keeps none.
func machineTime() (sum fitness.MachineTime) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return sum
	}
	stat, err := fs.Stat()
	if err != nil {
		return sum
	}
	allowed := allowedProcessors()
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	for number, cpu := range stat.CPU {
		if len(allowed) >= len(stat.CPU) || len(allowed) == 0 || slices.Contains(allowed, uint64(number)) { // a container may number them anew
			sum.Busy += seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)
			sum.Idle += seconds(cpu.Idle + cpu.Iowait)
			sum.Stolen += seconds(cpu.Steal)
		}
	}
	return sum
}

// allowedProcessors is empty if the system does not tell.
var allowedProcessors = sync.OnceValue(func() []uint64 {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	status, _ := self.NewStatus()
	return status.CpusAllowedList
})
