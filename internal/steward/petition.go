package steward

import (
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/wire"
)

// maxPetitions bounds the commands and the surveys that wait, and the rulings that are remembered.
const maxPetitions = 4096

// maxAmendments bounds those that the atlas lists, for a new leader that has no rulings to go by.
const maxAmendments = 256

// petition is a command that has not been answered yet.
type petition struct {
	*wire.Petition
	version atlas.Version // that carries it out; 0 until proposed
}

// amends reports whether a petition is about procedures or tokens, and so moves nothing.
func (p *petition) amends() bool {
	return p.Command.Deploy != nil || p.Command.AddToken != nil || p.Command.RevokeToken != ""
}

// ruling is the answer that a petition got. A late copy of the petition gets the
// same, since carrying it out again could undo a command that has come in between.
type ruling struct {
	asker   wire.Asker
	version atlas.Version // that carried it out, unless there was a problem
	problem string
}

// Petition takes a command, or a request for a survey.
func (s *Steward) Petition(p *wire.Petition) {
	if p.Command == nil {
		s.ask(p.Asker)
	} else if i := slices.IndexFunc(s.rulings, func(r ruling) bool { return r.asker == p.Asker }); i >= 0 {
		s.tell(s.rulings[i])
	} else if len(s.petitions) < maxPetitions && !slices.ContainsFunc(s.petitions, func(q *petition) bool { return q.Asker == p.Asker }) {
		s.petitions = append(s.petitions, &petition{Petition: p})
	}
}

// carryOut applies a new petition, and reports whether it had to be turned down or dropped.
func (p *plan) carryOut(petition *petition) (refused bool) {
	if petition.version != 0 {
		return false
	}
	if petition.amends() {
		if petition.version = amendedIn(p.next, petition.Asker); petition.version != 0 {
			return false
		}
		if petition.Since < p.next.Forgotten {
			return true // nobody can tell any more, so its asker hears nothing and reports "unknown"
		}
	}
	if err := p.next.Do(*petition.Command); err != nil {
		p.pronounce(ruling{asker: petition.Asker, problem: err.Error()})
		return true
	}
	petition.version = p.next.Version
	if petition.amends() {
		p.amend(petition.Asker)
	} else {
		p.changed = true
	}
	if petition.Command.Join != nil {
		p.joinedAt = p.router.Now
	}
	return false
}

func amendedIn(a *atlas.Atlas, asker wire.Asker) atlas.Version {
	for _, past := range a.Amendments {
		if past.Proxy == asker.Proxy && past.Ticket == asker.Ticket {
			return past.Version
		}
	}
	return 0
}

func (p *plan) amend(asker wire.Asker) {
	p.amended = true
	past := p.next.Amendments
	if len(past) >= maxAmendments {
		p.next.Forgotten, past = past[0].Version, past[1:]
	}
	p.next.Amendments = append(slices.Clip(past), atlas.Amendment{Proxy: asker.Proxy, Ticket: asker.Ticket, Version: p.next.Version})
}

// rule answers a petition that has taken effect, and reports whether it did.
func (s *Steward) rule(p *petition) bool {
	current := s.machine.Atlas
	if p.version == 0 || current.Version < p.version {
		return false
	}
	if p.amends() && slices.ContainsFunc(current.Proxies, func(q atlas.Proxy) bool { return s.answers(&q) && s.proxy(q.ID).atlas < p.version }) {
		return false
	}
	s.pronounce(ruling{asker: p.Asker, version: p.version})
	return true
}

func (s *Steward) pronounce(r ruling) {
	s.rulings = append(s.rulings[max(0, len(s.rulings)+1-maxPetitions):], r)
	s.tell(r)
}

func (s *Steward) tell(r ruling) {
	if r.problem == "" {
		s.router.Send(r.asker.Proxy, s.machine.Atlas)
	}
	s.router.Send(r.asker.Proxy, &wire.Ruling{Ticket: r.asker.Ticket, Atlas: r.version, Problem: r.problem})
}
