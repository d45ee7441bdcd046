package node

import (
	"github.com/halden-market/fletch/internal/core/wire"
)

// maxCourierBatches is about a second's worth from the busiest shelf.
const maxCourierBatches = 512

// onCourierBatch takes messages from a shelf's leader, to send on when their entry commits here.
func (r *replicaSet) onCourierBatch(m *wire.CourierBatch) {
	if s := r.shelf(m.Shelf); s != nil && len(s.courierBatches) < r.env.Scale.Of(maxCourierBatches) {
		s.courierBatches = append(s.courierBatches, m)
	}
}

// deliver sends the messages whose entries have committed, and reports whether there were any.
func (s *shelfReplica) deliver() (delivered bool) {
	for len(s.courierBatches) > 0 {
		batch := s.courierBatches[0]
		committed, possible := s.group.Decide(batch.Term, batch.Index)
		if !committed && possible {
			break
		}
		s.courierBatches[0] = nil
		s.courierBatches = s.courierBatches[1:]
		for i := 0; committed && i < len(batch.Messages); i++ {
			relay := batch.Messages[i]
			relay.Mark = s.set.witness.Committed(s.id)
			s.set.env.Send(relay.To, &relay)
			delivered = true
		}
	}
	return delivered
}
