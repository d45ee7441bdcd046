package proxy

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/custody"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/salvage"
	"github.com/halden-market/fletch/internal/wire"
)

// freezeLost takes the replicas of lost shelves out of their groups, and erases
// them once their heirs have what they need.
func (p *Proxy) freezeLost() {
	p.shelves = slices.DeleteFunc(p.shelves, func(s *shelfReplica) bool {
		lost := p.router.View.IsLost(s.id)
		if lost {
			s.endReign()
			p.relics = append(p.relics, salvage.Freeze(s.group, s.state))
		}
		return lost
	})
	p.relics = slices.DeleteFunc(p.relics, func(r *salvage.Relic) bool { return r.Bury(p.router.View) })
}

func (p *Proxy) onExhume(m *wire.Exhume) {
	if p.router.View.IsLost(m.Lost) && p.shelf(m.Lost) == nil {
		salvage.Exhume(p.router, p.relics, m)
	}
}

// onPermitRequest answers with the most time that any group led here can grant.
func (p *Proxy) onPermitRequest(from object.ProxyID, m *wire.PermitRequest) {
	if p.router.View.IsLost(m.Shelf) {
		return
	}
	var until time.Duration
	// An atlas that has just been committed may not have been adopted yet.
	if p.atlas != nil && p.atlas.leads() && !p.atlas.machine.Atlas.IsLost(m.Shelf) {
		until = custody.AtlasGrant(p.atlas.group)
	}
	for _, s := range p.shelves {
		until = max(until, s.permit.Grant(m.Shelf, s.state))
	}
	if until > p.router.Now {
		p.send(from, &wire.Permit{Request: *m, For: until - p.router.Now})
	}
}
