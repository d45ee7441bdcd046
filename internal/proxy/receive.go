package proxy

import (
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/gather"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/procedure"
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
			p.onSeeker(from, m.Copy())
		}
	case wire.Mail:
		p.onMail(from, m)
	case *wire.Answer:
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
		p.onRelay(from, m)
	case *wire.Exhume:
		p.onExhume(m)
	case *wire.Lead:
		p.learn(m)
	case *wire.WhoLeads:
		p.tellLead(from, m.Shelf)
	case *wire.Ping:
		p.pulse.onPing(p, from, m)
	case *wire.Pong:
		p.pulse.onPong(p, from, m)
	case *atlas.Atlas:
		p.adopt(m, from)
	case *atlas.Report, *wire.Petition:
		if p.atlas == nil || !p.atlas.receive(m) {
			p.tellLead(from, 0)
		}
	}
}

func (p *Proxy) onRelay(from object.ProxyID, m *wire.Relay) {
	if m.To != p.config.Self {
		p.router.Relay(m, from)
	} else if inner, _, err := wire.Decode(m.Message); err == nil {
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
	}
}

func (p *Proxy) tellLead(to object.ProxyID, id object.ShelfID) {
	if lead := p.router.Lead(id); lead.Term != 0 && to != p.config.Self {
		p.send(to, lead)
	}
}

// learn takes news of a leader, and repeats what the last one may have taken with it.
func (p *Proxy) learn(news *wire.Lead) {
	before := p.router.Lead(news.Shelf)
	if !p.router.Learn(news) || before.Term == 0 && before.Proxy == news.Proxy {
		return
	}
	p.lobby.stirred = true
	p.origin.Hurry()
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

const (
	lobbySize = 16384
	lobbyTime = 1500 * time.Millisecond
	// lobbyRush is the size up to which the lobby is retried on any news, and not just each tick.
	lobbyRush = 256
)

// lobby keeps messages that have come too early: before their object, their
// shelf's leader or the atlas that explains them.
type lobby struct {
	held         []held
	stirred, due bool
	retrying     *held
}

type held struct {
	from    object.ProxyID
	message wire.Message
	until   time.Duration
}

func (l *lobby) hold(p *Proxy, from object.ProxyID, m wire.Message) {
	until := p.router.Now + lobbyTime
	if l.retrying != nil && l.retrying.message == m {
		until = l.retrying.until
	}
	if len(l.held) < lobbySize && until > p.router.Now {
		l.held = append(l.held, held{from, m, until})
	}
}

func (l *lobby) retry(p *Proxy) bool {
	held, now := l.held, l.due || l.stirred && len(l.held) <= lobbyRush
	if l.stirred, l.due = false, false; !now || len(held) == 0 {
		return false
	}
	l.held = nil
	for i := range held {
		switch l.retrying = &held[i]; m := held[i].message.(type) {
		case wire.Seeker:
			p.seek(0, m)
		case wire.Mail:
			p.onMail(held[i].from, m)
		}
	}
	l.retrying = nil
	return true
}

// office is the face that a proxy shows its desks and its origin.
type office Proxy

func (o *office) Seek(m wire.Seeker)  { (*Proxy)(o).seek(0, m) }
func (o *office) Hold(m wire.Message) { o.lobby.hold((*Proxy)(o), o.config.Self, m) }
func (o *office) Stir()               { o.lobby.stirred = true }
func (o *office) Lag() time.Duration  { return o.clock.Lag }

func (o *office) Module(name string, version uint64) *procedure.Module {
	if module, have := o.modules.find(o.router.View, name); have >= version {
		return module
	}
	return nil
}

// modules compiles the atlas's procedures as they are needed.
type modules map[string]compiled

type compiled struct {
	version uint64
	module  *procedure.Module // nil if it does not compile
}

func (m *modules) find(view *atlas.View, name string) (module *procedure.Module, version uint64) {
	deployed := view.Module(name)
	if deployed == nil {
		return nil, 0
	}
	if (*m)[name].version != deployed.Version {
		if *m == nil {
			*m = modules{}
		}
		module, _ := procedure.Compile(name, deployed.Source) // the API has refused any that does not compile
		(*m)[name] = compiled{deployed.Version, module}
	}
	return (*m)[name].module, deployed.Version
}
