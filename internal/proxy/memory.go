package proxy

import "github.com/halden-market/fletch/internal/budget"

// SetMemory changes Config.Memory.
func (p *Proxy) SetMemory(bytes int) {
	p.config.Memory = bytes
	p.measureMemory()
}

// memory estimates the bytes that the replicas keep.
func (p *Proxy) memory() (bytes int) {
	for _, s := range p.shelves {
		bytes += s.group.Memory()
	}
	return bytes
}

// measureMemory sets the pressure that this proxy's replicas report to their leaders.
func (p *Proxy) measureMemory() {
	p.host.Pressure = budget.Measure(p.memory(), p.config.Memory)
	for _, s := range p.shelves {
		if s.reigns() {
			p.origin.NotePressure(s.id, s.group.Pressure())
		}
	}
}
