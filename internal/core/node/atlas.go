package node

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// atlasReplica is this proxy's part in the atlas's own Raft group.
type atlasReplica struct {
	node       *Node
	group      *replica.Group
	machine    controller.Machine
	controller *controller.Controller // while it leads
}

func (a *atlasReplica) advance() bool {
	progressed := a.group.Advance()
	if a.machine.Atlas != nil {
		a.node.adopt(a.machine.Atlas, 0)
	}
	switch reign := a.group.LeaderTerm(); {
	case reign == 0:
		a.controller = nil
	case a.controller == nil || a.controller.Term != reign:
		a.controller = controller.New(a.node.router, a.group, &a.machine)
		a.node.onLeader(0, a.group)
		a.node.announce(0, a.group)
	}
	return progressed
}

func (a *atlasReplica) leads() bool {
	return a.controller != nil && a.controller.Term == a.group.LeaderTerm()
}

func (a *atlasReplica) tick() {
	if a.leads() {
		a.node.learn(&wire.LeaderInfo{Term: a.controller.Term, Proxy: a.node.config.Self})
		a.controller.Tick()
	}
	a.node.reconfigure(a.group, planOf(a.node.router.View, 0), nil)
	a.group.Tick()
}

func (a *atlasReplica) receive(from object.ProxyID, m wire.Message) bool {
	if !a.leads() {
		return false
	}
	switch m := m.(type) {
	case *atlas.Report:
		a.controller.Hear(m)
	case *wire.CommandRequest:
		a.controller.OnCommand(m)
	case *wire.ReadyAck:
		a.controller.OnReadyAck(from, m)
	}
	return true
}

// bootstrapLeader is who leads an atlas that is not yet secured, or 0 if that is not known here.
func (n *Node) bootstrapLeader() object.ProxyID {
	if n.atlas == nil || n.router.View.Version >= atlas.FirstReplicated {
		return 0
	}
	return n.atlas.group.Leader()
}

// dropBootstrapReplica erases a founder's replica of the atlas if it still believes that it
// decides alone, when the cluster has moved on: its disk must be an old copy.
func (n *Node) dropBootstrapReplica() {
	if n.atlas != nil && n.atlas.group.Alone() {
		n.config.Log.Warn("this disk is from before the cluster had several atlas voters; dropping its atlas log")
		n.atlas.group.Drop()
		n.atlas = nil
	}
}

// adopt moves on to a newer atlas and passes it along the tree.
func (n *Node) adopt(next *atlas.Atlas, from object.ProxyID) {
	if next.Version <= n.router.View.Version {
		return
	}
	if next.Version >= atlas.FirstReplicated {
		n.dropBootstrapReplica()
	}
	n.router.Adopt(atlas.NewView(next))
	n.dropReplacedAtlas()
	n.out.Atlas, n.parked.due = next, true
	n.heartbeat.reportAt = min(n.heartbeat.reportAt, n.router.Now+replica.TickEvery)
	for _, neighbour := range n.router.Tree.Neighbours() {
		if neighbour != from {
			n.send(neighbour, next)
		}
	}
}
