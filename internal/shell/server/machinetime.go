package server

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/halden-market/fletch/internal/core/fitness"
)

// machineTime reads the kernel's totals for all processors. They are 0 where it keeps none.
func machineTime() fitness.MachineTime {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return fitness.MachineTime{}
	}
	stat, err := fs.Stat()
	if err != nil {
		return fitness.MachineTime{}
	}
	cpu := stat.CPUTotal
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	return fitness.MachineTime{
		Busy: seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ), Idle: seconds(cpu.Idle + cpu.Iowait), Stolen: seconds(cpu.Steal),
	}
}
