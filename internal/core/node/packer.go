package node

import "github.com/halden-market/fletch/internal/core/shelf"

const (
	// Memory is ample while the replicas take less than one part in ampleMemory of their limit.
	// An unpacked object takes up to about twice what it is counted as.
	ampleMemory = 4
	// leisurelyPacking is how many ticks then pass between two steps of packing.
	leisurelyPacking = 20
)

// packer decides how eagerly the replicas pack their idle objects. Most of what a busy shelf packs it must soon unpack,
// and both cost more than a write. So packing is leisurely, unless memory is short or a shelf has a crowd of unpacked objects.
type packer struct {
	ticks int
	due   bool // in this tick
}

func (p *packer) tick(memory, limit int) {
	p.ticks++
	p.due = memory >= limit/ampleMemory || p.ticks%leisurelyPacking == 0
}

func (p *packer) visit(objects *shelf.Objects) {
	if p.due || objects.Crowded() {
		objects.Pack()
	}
}
