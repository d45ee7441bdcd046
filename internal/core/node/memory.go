package node

import (
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/wire"
)

// SetMemory changes Config.Memory.
func (n *Node) SetMemory(bytes int) {
	n.config.Memory = bytes
	n.measureMemory()
}

// memory estimates the bytes that the replicas keep.
func (n *Node) memory() (bytes int) {
	for _, s := range n.shelves {
		bytes += s.group.Memory()
	}
	return bytes
}

// measureMemory sets the pressure that this proxy's replicas report to their leaders.
func (n *Node) measureMemory() {
	n.host.Pressure = budget.Measure(n.memory(), n.config.Memory)
	for _, s := range n.shelves {
		if s.leads() {
			n.origin.NotePressure(s.id, s.group.Pressure())
		}
	}
}

// bulk counts the bytes of the large messages in a queue, so that they can be bounded
// apart from the small ones. Whoever sent one that is dropped sends it again.
type bulk int

const maxBulk = 16 << 20

// admit reports whether a message may join the queue, and if so counts it.
func (b *bulk) admit(m wire.Message) bool {
	size := bulkOf(m)
	if size > 0 && *b >= maxBulk {
		return false
	}
	*b += size
	return true
}

func bulkOf(m wire.Message) bulk {
	size := 0
	switch m := m.(type) {
	case *wire.OpRequest:
		size = m.Op.Size()
	case *wire.Parcel:
		size = m.Parcel.Size()
	}
	if size <= budget.Bulk {
		return 0
	}
	return bulk(size)
}
