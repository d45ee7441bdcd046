package node

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/fence"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// atlasReplica is this proxy's part in the atlas's own Raft group.
type atlasReplica struct {
	set        *replicaSet
	group      *replica.Group
	machine    controller.Machine
	controller *controller.Controller // while it leads
}

func (a *atlasReplica) advance() bool {
	progressed := a.group.Advance()
	if a.machine.Atlas != nil {
		a.set.hooks.adopt(a.machine.Atlas, 0)
	}
	switch term := a.group.LeaderTerm(); {
	case term == 0:
		a.controller = nil
	case !a.leads():
		a.controller = controller.New(a.set.env, a.group, &a.machine)
		a.controller.Resumes = a.set.catchUp.LedAt() == 0
		a.set.onLeader(0, a.group)
		a.set.announce(0, a.group)
	}
	return progressed
}

func (a *atlasReplica) leads() bool {
	return a.controller != nil && a.controller.Term == a.group.LeaderTerm()
}

func (a *atlasReplica) tick() {
	if a.leads() {
		a.set.hooks.learn(wire.LeaderInfo{Term: a.controller.Term, Proxy: a.set.env.Self})
		a.controller.Tick()
	}
	a.set.reconfigure(a.group, planOf(a.set.env.View, 0), nil, false)
	a.group.Tick()
}

func (a *atlasReplica) unconfirmed() bool {
	return a.set.mayBeACopy && a.set.env.View.Version < atlas.FirstReplicated && a.group.Alone()
}

// UnconfirmedFounder reports whether this is a first proxy that waits for ConfirmDisk before it founds its cluster.
func (n *Node) UnconfirmedFounder() bool {
	return n.replicas.atlas != nil && n.replicas.atlas.unconfirmed()
}

// receive takes a message for the controller. The replica must lead.
func (a *atlasReplica) receive(from object.ProxyID, m wire.Message) {
	switch m := m.(type) {
	case *atlas.Report:
		a.controller.Hear(m)
	case *wire.CommandRequest:
		if m.Command != nil && a.unconfirmed() {
			a.set.env.Send(m.ReplyTo.Proxy, &wire.CommandResponse{RequestID: m.ReplyTo.RequestID, Problem: fence.UnconfirmedFounder})
		} else {
			a.controller.OnCommand(m)
		}
	case *wire.ReadyAck:
		a.controller.OnReadyAck(from, m)
	}
}

// leadsAtlas reports whether no other proxy can have a newer atlas, if clocks run.
func (r *replicaSet) leadsAtlas() bool {
	return r.atlas != nil && r.atlas.group.Leased() && r.env.View.Version >= r.atlas.machine.Atlas.Version && r.backing.Holds()
}

// bootstrapLeader is who leads an atlas from before atlas.FirstReplicated, or 0 if that is not known here.
func (r *replicaSet) bootstrapLeader() object.ProxyID {
	if r.atlas == nil || r.env.View.Version >= atlas.FirstReplicated {
		return 0
	}
	return r.atlas.group.Leader()
}

// dropBootstrapReplica is called on proof that the atlas has several voters. A replica that
// still takes itself for the only one comes from an old copy of the first proxy's disk.
func (r *replicaSet) dropBootstrapReplica() {
	if r.atlas != nil && r.atlas.group.Alone() {
		r.env.Log.Warn("this disk is from before the atlas had several voters; dropping its atlas log")
		r.atlas.group.Drop()
		r.atlas = nil
	}
}

// dropReplacedAtlas erases this proxy's replica of the atlas if a recovery has replaced its group.
func (r *replicaSet) dropReplacedAtlas() {
	if r.atlas != nil && replica.Generation(r.atlas.group.Term()) < r.env.View.Version.Generation() {
		r.atlas.group.Drop()
		r.atlas = nil
	}
}
