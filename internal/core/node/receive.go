package node

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Receive takes a message from another proxy.
func (n *Node) Receive(from object.ProxyID, m wire.Message) {
	if from != n.config.Self {
		n.heartbeat.heard(n, from)
	}
	switch m := m.(type) {
	case *replica.Message:
		n.onRaft(from, m)
	case wire.KeyRouted:
		if !n.router.Duplicate(from, m.Routing()) {
			n.workQueue.take(n, from, m)
		}
	case *wire.Parcel: // which must stay ahead of its errand
		n.workQueue.take(n, from, m)
	case wire.ShelfMessage:
		n.onShelfMessage(from, m)
	case *wire.Answer:
		n.router.Served(from)
		n.origin.Hear(m.RequestID, m)
	case *wire.Deferred:
		n.origin.Hear(m.RequestID, m)
	case *wire.NamesResponse:
		n.origin.Hear(m.RequestID, m)
	case *wire.CommandResponse:
		n.origin.Hear(m.RequestID, m)
	case *wire.ArrowUpdate:
		n.router.OnArrowUpdate(m, from)
	case *wire.ArrowBroadcast:
		n.router.OnBroadcast(m)
	case *wire.Relay:
		n.onRelay(m)
	case *wire.CourierBatch:
		n.onCourierBatch(m)
	case *wire.FetchReplica:
		n.onFetchReplica(m)
	case *wire.PermitRequest:
		n.onPermitRequest(from, m)
	case *wire.Permit:
		if s := n.shelf(m.Request.Shelf); s != nil {
			s.permit.Hear(m)
		}
	case *wire.AtlasRequest:
		n.onAtlasRequest(from, m)
	case *wire.AtlasCopy:
		n.onAtlasCopy(from, m)
	case *wire.LeaderInfo:
		n.learn(m)
	case *wire.WhoLeads:
		n.onWhoLeads(from, m)
	case *wire.Ping:
		n.heartbeat.onPing(n, from, m)
	case *wire.Pong:
		n.heartbeat.onPong(n, from, m)
		n.catchUp.onPong(n, from, m)
	case *atlas.Atlas:
		n.adopt(m, from)
	case *wire.ReadyProbe:
		if n.unready() == "" {
			n.send(from, &wire.ReadyAck{Stamp: m.Stamp})
		}
	case *atlas.Report, *wire.CommandRequest, *wire.ReadyAck:
		if n.atlas == nil || !n.atlas.receive(from, m) {
			n.tellLeader(from, 0)
		}
	}
}

func (n *Node) onRelay(m *wire.Relay) {
	if inner, _, err := wire.Decode(m.Message); err == nil {
		n.Receive(m.From, inner)
	}
}

func (n *Node) onKeyRouted(from object.ProxyID, m wire.KeyRouted) {
	switch m := m.(type) {
	case *wire.OpRequest:
		if m.Route.Key == "" && m.Route.Place.Shelf == 0 { // sent to us as its origin's hub
			n.placement.Dispatch(m)
			from = 0
		}
	case *wire.Read:
		if len(m.Path) > 0 && m.Path[len(m.Path)-1] != n.config.Self {
			m.Path = append(m.Path, n.config.Self)
		}
	}
	n.route(from, m)
}

// route takes a message one step toward its object: to a desk here, or to another proxy.
func (n *Node) route(from object.ProxyID, m wire.KeyRouted) {
	route := m.Routing()
	for _, s := range n.shelves {
		if s.open() && s.executor.Holds(route.Key) {
			s.executor.Serve(m)
			return
		}
	}
	was := route.Place
	target := n.router.Aim(route)
	if route.Place != was {
		from = 0 // with news, it may well turn back
	}
	switch s := n.shelf(target); {
	case s != nil && s.open():
		s.executor.Serve(m)
	case target == 0 && route.Key == "":
	case target == 0 || n.router.View.Shelf(target) == nil || n.awaitsLeader(target):
		n.parked.park(n, n.config.Self, m)
	case !n.router.Forward(m, target, from):
		n.tellLeader(from, target)
		n.parked.park(n, n.config.Self, m)
	}
}

// awaitsLeader reports whether messages for a shelf have nowhere better to be than here.
func (n *Node) awaitsLeader(id object.ShelfID) bool {
	if n.router.Holder(id) != n.config.Self {
		return false
	}
	if s := n.shelf(id); s == nil || s.leader == nil {
		n.router.RefreshLeader(id)
	}
	return true
}

func (n *Node) onShelfMessage(from object.ProxyID, m wire.ShelfMessage) {
	id := m.Addressee()
	if s := n.shelf(id); s != nil && s.leader != nil && (s.open() && (s.executor.Receive(m) || s.participant.Receive(m)) || s.leader.Receive(m)) {
		return
	}
	if n.awaitsLeader(id) {
		n.parked.park(n, from, m)
	} else {
		n.tellLeader(from, id) // it will send again
		n.passOn(from, m)
	}
}

// passOn sends a parcel after a shelf that this proxy no longer leads. The errand
// behind it goes on too, and would otherwise look for its objects all the way back.
// What one of the shelf's replicas sent may have been passed on already, and stops here.
func (n *Node) passOn(from object.ProxyID, m wire.ShelfMessage) {
	_, parcel := m.(*wire.Parcel)
	if members := n.router.View.Members(m.Addressee()); parcel && slices.Contains(members, n.config.Self) && !slices.Contains(members, from) {
		n.router.SendToShelf(m)
	}
}

func (n *Node) onWhoLeads(from object.ProxyID, m *wire.WhoLeads) {
	if !m.Away {
		n.tellLeader(from, m.Shelf)
		return
	}
	for i := range n.router.View.Shelves {
		if s := &n.router.View.Shelves[i]; !s.Ended() && n.router.Holder(s.ID) != s.Home {
			n.tellLeader(from, s.ID)
		}
	}
}

func (n *Node) tellLeader(to object.ProxyID, id object.ShelfID) {
	if lead := n.router.LeaderInfo(id); lead.Term != 0 && to != n.config.Self {
		n.send(to, lead)
	}
}

// learn takes news of a leader, and repeats what the last one may have taken with it.
func (n *Node) learn(news *wire.LeaderInfo) {
	if news.Shelf == 0 && n.router.View.Version < atlas.FirstReplicated {
		return // it is the founder, whose terms may yet turn out to be made up
	}
	before := n.router.LeaderInfo(news.Shelf)
	if !n.router.LearnLeader(news) || before.Term == 0 && before.Proxy == news.Proxy {
		return
	}
	n.parked.news = true
	n.origin.Hurry(news.Shelf)
	if news.Shelf == 0 {
		n.heartbeat.reportAt = 0
	}
	for _, s := range n.shelves {
		if s.leader != nil {
			s.leader.Resend(news.Shelf)
			s.executor.Hurry()
		}
	}
}
