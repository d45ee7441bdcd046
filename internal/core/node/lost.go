package node

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recovery"
	"github.com/halden-market/fletch/internal/core/wire"
)

// freezeLost takes the replicas of lost shelves out of their groups, and erases
// them once their heirs have what they need.
func (n *Node) freezeLost() {
	n.shelves = slices.DeleteFunc(n.shelves, func(s *shelfReplica) bool {
		lost := n.router.View.IsLost(s.id)
		if lost {
			s.endTerm()
			n.frozenReplicas = append(n.frozenReplicas, recovery.Freeze(s.group, s.state))
		}
		return lost
	})
	n.frozenReplicas = slices.DeleteFunc(n.frozenReplicas, func(r *recovery.FrozenReplica) bool { return r.EraseIfDone(n.router.View) })
}

func (n *Node) onFetchReplica(m *wire.FetchReplica) {
	if n.router.View.IsLost(m.Lost) && n.shelf(m.Lost) == nil {
		recovery.AnswerFetch(n.router.Env, n.router, n.frozenReplicas, m)
	}
}

// onPermitRequest answers with the most time that any group led here can grant.
func (n *Node) onPermitRequest(from object.ProxyID, m *wire.PermitRequest) {
	if n.router.View.IsLost(m.Shelf) {
		return
	}
	var until time.Duration
	// An atlas that has just been committed may not have been adopted yet.
	if n.atlas != nil && n.atlas.leads() && !n.atlas.machine.Atlas.IsLost(m.Shelf) {
		until = custody.AtlasGrant(n.atlas.group)
	}
	for _, s := range n.shelves {
		until = max(until, s.permit.Grant(m.Shelf, s.state))
	}
	if until > n.router.Now {
		n.send(from, &wire.Permit{Request: *m, For: until - n.router.Now})
	}
}
