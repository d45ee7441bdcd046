package agent

import (
	"sync"

	"github.com/prometheus/procfs"
)

// stealMeter measures how much of the processor time that a virtual machine wanted went to others on its host.
type stealMeter struct {
	mu             sync.Mutex
	stolen, wanted float64 // at the last reading
}

// read returns that share since the last call, or 0 where the system does not tell.
func (m *stealMeter) read() float64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := fs.Stat()
	if err != nil {
		return 0
	}
	return m.note(stat.CPUTotal)
}

func (m *stealMeter) note(cpu procfs.CPUStat) (share float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	wanted := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	if wanted > m.wanted {
		share = (cpu.Steal - m.stolen) / (wanted - m.wanted)
	}
	m.stolen = cpu.Steal
	m.wanted = wanted
	return share
}
