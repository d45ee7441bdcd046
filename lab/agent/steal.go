package agent

import (
	"sync"

	"github.com/prometheus/procfs"
)

// StealMeter measures how much of the processor time that a virtual machine wanted went to others on its host.
type StealMeter struct {
	mu             sync.Mutex
	stolen, wanted float64 // at the last reading
}

// Read returns that share since the last call, or 0 where the system does not tell.
func (m *StealMeter) Read() float64 {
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

func (m *StealMeter) note(cpu procfs.CPUStat) (share float64) {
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
