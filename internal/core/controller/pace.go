package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// maxIncoming is how many replicas may be on their way to one proxy. Each is a snapshot that
// it must receive, decode and store while it serves its own shelf.
const maxIncoming = 2

// movePacer makes changes of voters wait their turn, when nothing is lost by waiting: those for
// a leave, an adoption or balance.
//
// Invariants:
//   - A change that replaces a silent voter is never held up, though it counts against others.
//   - A change that cannot finish, for want of a leader or a voter, holds up no other.
type movePacer struct {
	*plan
	missed   []object.ProxyID
	incoming map[object.ProxyID]int
}

func newMovePacer(p *plan, missed []object.ProxyID) *movePacer {
	m := &movePacer{plan: p, missed: missed, incoming: map[object.ProxyID]int{}}
	for i := range p.next.Shelves {
		if s := &p.next.Shelves[i]; !s.Ended() && p.news.led(s.ID) && !slices.ContainsFunc(s.Voters, m.silent) {
			m.count(leftOut(slices.Clone(s.Voters), s.Constant))
		}
	}
	return m
}

func (m *movePacer) silent(id object.ProxyID) bool {
	return slices.Contains(m.missed, id) || !m.news.answers(m.next.Proxy(id))
}

func (m *movePacer) count(newcomers []object.ProxyID) {
	for _, id := range newcomers {
		m.incoming[id]++
	}
}

// admit reports whether a shelf may get new voters now, and if so counts them.
func (m *movePacer) admit(s *atlas.Shelf, voters []object.ProxyID) bool {
	newcomers := leftOut(slices.Clone(voters), s.Voters)
	repairs := slices.ContainsFunc(leftOut(slices.Clone(s.Voters), voters), m.silent)
	busy := func(id object.ProxyID) bool { return m.incoming[id] >= maxIncoming }
	if !repairs && slices.ContainsFunc(newcomers, busy) {
		return false
	}
	m.count(newcomers)
	return true
}
