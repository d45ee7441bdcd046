package steward

import (
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/wire"
)

// maxPetitions bounds the commands and the surveys that wait.
const maxPetitions = 4096

// maxApplied bounds the commands that the atlas remembers.
const maxApplied = 256

// petition is a command that has not been answered yet.
type petition struct {
	*wire.Petition
	version atlas.Version // that carries it out or turns it down; 0 until proposed
	problem string
}

// amends reports whether a petition is about procedures or tokens, and so moves nothing.
func (p *petition) amends() bool {
	return p.Command.Deploy != nil || p.Command.AddToken != nil || p.Command.RevokeToken != ""
}

// Petition takes a command, or a request for a survey or for the newest version.
func (s *Steward) Petition(p *wire.Petition) {
	if p.Newest {
		s.inquire(p)
	} else if p.Command == nil {
		s.ask(p.Asker)
	} else if len(s.petitions) < maxPetitions && !slices.ContainsFunc(s.petitions, func(q *petition) bool { return q.Asker == p.Asker }) {
		s.petitions = append(s.petitions, &petition{Petition: p})
	}
}

// carryOut applies a new petition, and reports whether it had to be dropped. A late
// copy gets the first answer, since carrying it out again could undo a command that has
// come in between. Joins need no such memory: a key is only ever admitted once.
func (p *plan) carryOut(petition *petition) (dropped bool) {
	if petition.version != 0 {
		return false
	}
	joins := petition.Command.Join != nil
	if past := appliedIn(p.next, petition.Asker); past != nil {
		petition.version = past.Version
		petition.problem = past.Problem
		return false
	}
	if !joins && petition.Since < p.next.Forgotten {
		return true // nobody can tell any more, so its asker hears nothing and reports "unknown"
	}
	petition.version = p.next.Version
	p.amended = true
	err := p.next.Outdates(*petition.Command, petition.Since)
	if err == nil {
		err = p.next.Do(*petition.Command)
	}
	if err != nil {
		petition.problem = err.Error()
	} else if !petition.amends() {
		p.changed = true
	}
	if joins {
		p.joinedAt = p.router.Now
	} else {
		p.remember(petition)
	}
	return false
}

func appliedIn(a *atlas.Atlas, asker wire.Asker) *atlas.AppliedCommand {
	for i := range a.Applied {
		if past := &a.Applied[i]; past.Proxy == asker.Proxy && past.Ticket == asker.Ticket {
			return past
		}
	}
	return nil
}

func (p *plan) remember(petition *petition) {
	past := p.next.Applied
	if len(past) >= maxApplied {
		p.next.Forgotten = past[0].Version
		past = past[1:]
	}
	p.next.Applied = append(slices.Clip(past), atlas.AppliedCommand{
		Proxy: petition.Asker.Proxy, Ticket: petition.Asker.Ticket, Version: petition.version, Problem: petition.problem,
	})
}

// rule answers a petition whose version has been agreed, and reports whether it did.
func (s *Steward) rule(p *petition) bool {
	current := s.machine.Atlas
	if p.version == 0 || current.Version < p.version {
		return false
	}
	lacks := func(q atlas.Proxy) bool { return s.answers(&q) && s.proxy(q.ID).saved < p.version }
	if p.problem == "" && p.amends() && slices.ContainsFunc(current.Proxies, lacks) {
		return false
	}
	s.router.Send(p.Asker.Proxy, current)
	s.router.Send(p.Asker.Proxy, &wire.Ruling{Ticket: p.Asker.Ticket, Atlas: p.version, Problem: p.problem})
	return true
}
