package proxy

import (
	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/steward"
	"github.com/halden-market/fletch/internal/wire"
)

// atlasReplica is this proxy's part in the atlas's own Raft group.
type atlasReplica struct {
	proxy   *Proxy
	group   *replica.Group
	machine steward.Machine
	steward *steward.Steward // while it leads
}

func (a *atlasReplica) advance() bool {
	progressed := a.group.Advance()
	if a.machine.Atlas != nil {
		a.proxy.adopt(a.machine.Atlas, 0)
	}
	switch reign := a.group.Reign(); {
	case reign == 0:
		a.steward = nil
	case a.steward == nil || a.steward.Term != reign:
		a.steward = steward.New(a.proxy.router, a.group, &a.machine)
		a.proxy.crowned(0, a.group)
		a.proxy.announce(0, a.group)
	}
	return progressed
}

func (a *atlasReplica) leads() bool { return a.steward != nil && a.steward.Term == a.group.Reign() }

func (a *atlasReplica) tick() {
	if a.leads() {
		a.proxy.learn(&wire.Lead{Term: a.steward.Term, Proxy: a.proxy.config.Self})
		a.steward.Tick()
	}
	a.proxy.steer(a.group, planOf(a.proxy.router.View, 0), nil)
	a.group.Tick()
}

func (a *atlasReplica) receive(from object.ProxyID, m wire.Message) bool {
	if !a.leads() {
		return false
	}
	switch m := m.(type) {
	case *atlas.Report:
		a.steward.Hear(m)
	case *wire.Petition:
		a.steward.Petition(m)
	case *wire.Present:
		a.steward.Present(from, m)
	}
	return true
}

// regent is who leads an atlas that is not yet secured, or 0 if that is not known here.
func (p *Proxy) regent() object.ProxyID {
	if p.atlas == nil || p.router.View.Version >= atlas.Secured {
		return 0
	}
	return p.atlas.group.Leader()
}

// abdicate erases a founder's replica of the atlas if it still believes that it
// decides alone, when the cluster has moved on: its disk must be an old copy.
func (p *Proxy) abdicate() {
	if p.atlas != nil && p.atlas.group.Alone() {
		p.config.Log.Warn("this disk is from before the cluster had several stewards; dropping its atlas log")
		p.atlas.group.Drop()
		p.atlas = nil
	}
}

// adopt moves on to a newer atlas and passes it along the tree.
func (p *Proxy) adopt(next *atlas.Atlas, from object.ProxyID) {
	if next.Version <= p.router.View.Version {
		return
	}
	if next.Version >= atlas.Secured {
		p.abdicate()
	}
	p.router.Adopt(atlas.NewView(next))
	p.dropReplacedAtlas()
	p.out.Atlas, p.lobby.due = next, true
	p.pulse.reportAt = min(p.pulse.reportAt, p.router.Now+replica.TickEvery)
	for _, neighbour := range p.router.Tree.Neighbours() {
		if neighbour != from {
			p.send(neighbour, next)
		}
	}
}
