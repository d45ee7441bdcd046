package proxy

import "github.com/halden-market/fletch/internal/wire"

// maxPouches is about a second's worth from the busiest shelf.
const maxPouches = 512

// onPouch takes letters from a shelf's leader, to send on when their entry commits here.
func (p *Proxy) onPouch(m *wire.Pouch) {
	if s := p.shelf(m.Shelf); s != nil && len(s.pouches) < maxPouches {
		s.pouches = append(s.pouches, m)
	}
}

// deliver sends the letters whose entries have committed, and reports whether there were any.
func (s *shelfReplica) deliver() (delivered bool) {
	for len(s.pouches) > 0 {
		pouch := s.pouches[0]
		committed, possible := s.group.Decide(pouch.Term, pouch.Index)
		if !committed && possible {
			break
		}
		s.pouches[0], s.pouches = nil, s.pouches[1:]
		for i := 0; committed && i < len(pouch.Letters); i++ {
			s.proxy.send(pouch.Letters[i].To, &pouch.Letters[i])
			delivered = true
		}
	}
	return delivered
}
