package steward

import (
	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/wire"
)

// inquiry asks which atlas is the newest. A leader can say so while its lease runs.
// Without one, it must first commit a version that it proposed after the question.
type inquiry struct {
	*wire.Petition
	proof atlas.Version // that version; 0 until it is proposed
}

func (s *Steward) inquire(p *wire.Petition) {
	if q := (inquiry{Petition: p}); !s.answerInquiry(q) && len(s.inquiries) < maxPetitions {
		s.inquiries = append(s.inquiries, q)
	}
}

// answerInquiry reports whether it could.
func (s *Steward) answerInquiry(q inquiry) bool {
	current := s.machine.Atlas
	if !s.group.Leased() && (q.proof == 0 || current.Version < q.proof) {
		return false
	}
	if q.Since < current.Version {
		s.router.Send(q.Asker.Proxy, current)
	}
	s.router.Send(q.Asker.Proxy, &wire.Ruling{Ticket: q.Asker.Ticket, Atlas: current.Version})
	return true
}

// proveInquiries makes sure of a next version, if an inquiry needs one.
func (p *plan) proveInquiries() {
	for i := range p.inquiries {
		if q := &p.inquiries[i]; q.proof == 0 {
			q.proof = p.next.Version
			p.amended = true
		}
	}
}
