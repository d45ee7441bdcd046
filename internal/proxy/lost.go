package proxy

import (
	"slices"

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
