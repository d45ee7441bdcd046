package node

import (
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// Remnants are those of one replica. InTouch says that it hears its group, and so is not far behind.
type Remnants struct {
	*shelf.Remnants
	InTouch bool
}

// Remnants captures every replica of a shelf, and what those have given away.
func (n *Node) Remnants() (all []Remnants) {
	for _, s := range n.replicas.shelves {
		all = append(all, Remnants{s.state.Remnants(), s.inTouch()})
	}
	return append(all, Remnants{shelf.RemnantsOfMoved(n.env.Moved), true})
}

// Scrub has every replica of a shelf forget the log that it has applied, in memory and
// by a checkpoint. It returns the least index that each checkpoint will have.
func (n *Node) Scrub() map[replica.GroupID]uint64 {
	indexes := map[replica.GroupID]uint64{}
	for _, s := range n.replicas.shelves {
		indexes[replica.GroupID(s.id)] = s.group.Scrub()
	}
	return indexes
}

func (s *shelfReplica) inTouch() bool { return s.set.env.Now-s.group.Contact() <= outageAfter }
