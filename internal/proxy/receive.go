package proxy

import (
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/gather"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/wire"
)

// Receive takes a message from another proxy.
func (p *Proxy) Receive(from object.ProxyID, m wire.Message) {
	if from != p.config.Self {
		p.pulse.heard(p, from)
	}
	switch m := m.(type) {
	case *replica.Message:
		p.onRaft(from, m)
	case wire.Seeker:
		if !p.router.Repeated(from, m.Seeking()) {
			p.intake.take(p, from, m)
		}
	case *wire.Parcel: // which must stay ahead of its errand
		p.intake.take(p, from, m)
	case wire.Mail:
		p.onMail(from, m)
	case *wire.Answer:
		p.router.Served(from)
		p.origin.Hear(m.Ticket, m)
	case *wire.Deferred:
		p.origin.Hear(m.Ticket, m)
	case *wire.Named:
		p.origin.Hear(m.Ticket, m)
	case *wire.Ruling:
		p.origin.Hear(m.Ticket, m)
	case *wire.Turn:
		p.router.Turn(m, from)
	case *wire.Bulletin:
		p.router.Note(m)
	case *wire.Relay:
		p.onRelay(m)
	case *wire.Pouch:
		p.onPouch(m)
	case *wire.Exhume:
		p.onExhume(m)
	case *wire.PermitRequest:
		p.onPermitRequest(from, m)
	case *wire.Permit:
		if s := p.shelf(m.Request.Shelf); s != nil {
			s.permit.Hear(m)
		}
	case *wire.AtlasRequest:
		p.onAtlasRequest(from, m)
	case *wire.AtlasCopy:
		p.onAtlasCopy(from, m)
	case *wire.Lead:
		p.learn(m)
	case *wire.WhoLeads:
		p.onWhoLeads(from, m)
	case *wire.Ping:
		p.pulse.onPing(p, from, m)
	case *wire.Pong:
		p.pulse.onPong(p, from, m)
		p.catchUp.onPong(p, from, m)
	case *atlas.Atlas:
		p.adopt(m, from)
	case *wire.RollCall:
		if p.unready() == "" {
			p.send(from, &wire.Present{Stamp: m.Stamp})
		}
	case *atlas.Report, *wire.Petition, *wire.Present:
		if p.atlas == nil || !p.atlas.receive(from, m) {
			p.tellLead(from, 0)
		}
	}
}

func (p *Proxy) onRelay(m *wire.Relay) {
	if inner, _, err := wire.Decode(m.Message); err == nil {
		p.Receive(m.From, inner)
	}
}

func (p *Proxy) onSeeker(from object.ProxyID, m wire.Seeker) {
	switch m := m.(type) {
	case *wire.Errand:
		if m.Seek.Key == "" && m.Seek.Place.Shelf == 0 { // sent to us as its origin's hub
			gather.SetOut(p.router, m)
			from = 0
		}
	case *wire.Read:
		if len(m.Path) > 0 && m.Path[len(m.Path)-1] != p.config.Self {
			m.Path = append(m.Path, p.config.Self)
		}
	}
	p.seek(from, m)
}

// seek takes a message one step toward its object: to a desk here, or to another proxy.
func (p *Proxy) seek(from object.ProxyID, m wire.Seeker) {
	seek := m.Seeking()
	for _, s := range p.shelves {
		if s.open() && s.desk.Holds(seek.Key) {
			s.desk.Serve(m)
			return
		}
	}
	was := seek.Place
	target := p.router.Aim(seek)
	if seek.Place != was {
		from = 0 // with news, it may well turn back
	}
	switch s := p.shelf(target); {
	case s != nil && s.open():
		s.desk.Serve(m)
	case target == 0 && seek.Key == "":
	case target == 0 || p.router.View.Shelf(target) == nil || p.awaitsLeader(target):
		p.lobby.hold(p, p.config.Self, m)
	case !p.router.Forward(m, target, from):
		p.tellLead(from, target)
		p.lobby.hold(p, p.config.Self, m)
	}
}

// awaitsLeader reports whether messages for a shelf have nowhere better to be than here.
func (p *Proxy) awaitsLeader(id object.ShelfID) bool {
	if p.router.Holder(id) != p.config.Self {
		return false
	}
	if s := p.shelf(id); s == nil || s.keeper == nil {
		p.router.Doubt(id)
	}
	return true
}

func (p *Proxy) onMail(from object.ProxyID, m wire.Mail) {
	id := m.Addressee()
	if s := p.shelf(id); s != nil && s.keeper != nil && (s.open() && (s.desk.Receive(m) || s.clerk.Receive(m)) || s.keeper.Receive(m)) {
		return
	}
	if p.awaitsLeader(id) {
		p.lobby.hold(p, from, m)
	} else {
		p.tellLead(from, id) // it will send again
		p.passOn(from, m)
	}
}

// passOn sends a parcel after a shelf that this proxy no longer leads. The errand
// behind it goes on too, and would otherwise look for its objects all the way back.
// What one of the shelf's replicas sent may have been passed on already, and stops here.
func (p *Proxy) passOn(from object.ProxyID, m wire.Mail) {
	_, parcel := m.(*wire.Parcel)
	if members := p.router.View.Members(m.Addressee()); parcel && slices.Contains(members, p.config.Self) && !slices.Contains(members, from) {
		p.router.Post(m)
	}
}

func (p *Proxy) onWhoLeads(from object.ProxyID, m *wire.WhoLeads) {
	if !m.Away {
		p.tellLead(from, m.Shelf)
		return
	}
	for i := range p.router.View.Shelves {
		if s := &p.router.View.Shelves[i]; !s.Ended() && p.router.Holder(s.ID) != s.Home {
			p.tellLead(from, s.ID)
		}
	}
}

func (p *Proxy) tellLead(to object.ProxyID, id object.ShelfID) {
	if lead := p.router.Lead(id); lead.Term != 0 && to != p.config.Self {
		p.send(to, lead)
	}
}

// learn takes news of a leader, and repeats what the last one may have taken with it.
func (p *Proxy) learn(news *wire.Lead) {
	if news.Shelf == 0 && p.router.View.Version < atlas.Secured {
		return // it is the founder, whose terms may yet turn out to be made up
	}
	before := p.router.Lead(news.Shelf)
	if !p.router.Learn(news) || before.Term == 0 && before.Proxy == news.Proxy {
		return
	}
	p.lobby.stirred = true
	p.origin.Hurry(news.Shelf)
	if news.Shelf == 0 {
		p.pulse.reportAt = 0
	}
	for _, s := range p.shelves {
		if s.keeper != nil {
			s.keeper.Resend(news.Shelf)
			s.desk.Hurry()
		}
	}
}
