package node

import "github.com/halden-market/fletch/internal/core/wire"

// maxCourierBatches is about a second's worth from the busiest shelf.
const maxCourierBatches = 512

// onCourierBatch takes letters from a shelf's leader, to send on when their entry commits here.
func (n *Node) onCourierBatch(m *wire.CourierBatch) {
	if s := n.shelf(m.Shelf); s != nil && len(s.courierBatches) < maxCourierBatches {
		s.courierBatches = append(s.courierBatches, m)
	}
}

// deliver sends the letters whose entries have committed, and reports whether there were any.
func (s *shelfReplica) deliver() (delivered bool) {
	for len(s.courierBatches) > 0 {
		courierBatch := s.courierBatches[0]
		committed, possible := s.group.Decide(courierBatch.Term, courierBatch.Index)
		if !committed && possible {
			break
		}
		s.courierBatches[0], s.courierBatches = nil, s.courierBatches[1:]
		for i := 0; committed && i < len(courierBatch.Messages); i++ {
			s.node.send(courierBatch.Messages[i].To, &courierBatch.Messages[i])
			delivered = true
		}
	}
	return delivered
}
