package node

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

func (n *Node) shelf(id object.ShelfID) *shelfReplica {
	for _, s := range n.shelves {
		if s.id == id {
			return s
		}
	}
	return nil
}

// group finds this proxy's replica of a shelf, or for shelf 0 of the atlas.
func (n *Node) group(id object.ShelfID) *replica.Group {
	if id == 0 && n.atlas != nil {
		return n.atlas.group
	}
	if s := n.shelf(id); s != nil {
		return s.group
	}
	return nil
}

func (n *Node) open(saved replica.Saved) error {
	return n.add(object.ShelfID(saved.Group), func(m replica.Machine) (*replica.Group, error) {
		return replica.Open(n.host, saved, m)
	})
}

func (n *Node) add(id object.ShelfID, start func(replica.Machine) (*replica.Group, error)) (err error) {
	if id == 0 {
		n.atlas = &atlasReplica{node: n}
		n.atlas.group, err = start(&n.atlas.machine)
		return err
	}
	s := &shelfReplica{node: n, id: id, state: shelf.New(id)}
	if s.group, err = start(s); err == nil {
		s.permit = custody.NewPermit(id, n.router.Env, n.router, s.group, n.host.Rand.Uint64())
		n.shelves = append(n.shelves, s)
		slices.SortFunc(n.shelves, func(a, b *shelfReplica) int { return cmp.Compare(a.id, b.id) })
	}
	return err
}

// createGroups starts the new groups in which this proxy is a first voter. A group's
// voters do not change while the atlas calls it new, so all start from one genesis.
func (n *Node) createGroups() {
	view := n.router.View
	if n.created == view.Version {
		return
	}
	n.created = view.Version
	found := func(id object.ShelfID, generation uint32, state []byte) {
		genesis := replica.Genesis(planOf(view, id), generation, state)
		if slices.Contains(genesis.Config.Voters, n.config.Self) && n.group(id) == nil && !n.host.Outlived(replica.GroupID(id), genesis) {
			must(n.add(id, func(m replica.Machine) (*replica.Group, error) {
				return replica.Create(n.host, replica.GroupID(id), genesis, m)
			}))
		}
	}
	if view.Version.First() {
		first, _ := view.MarshalMsg(nil)
		found(0, view.Version.Generation(), first)
	}
	for i := range view.Shelves {
		if view.Shelves[i].State == atlas.Creating {
			found(view.Shelves[i].ID, 0, nil)
		}
	}
}

// planOf is the voters that an atlas wants for a shelf, or for shelf 0 for itself. The
// atlas's leader has its newest version, so that plan needs no version.
func planOf(view *atlas.View, id object.ShelfID) replica.Plan {
	if id == 0 {
		return replica.Plan{Voters: view.Voters}
	}
	return replica.Plan{Version: uint64(view.Shelf(id).Planned), Voters: view.Shelf(id).Voters}
}

// dropGroups erases the replicas that their groups have let go. The atlas is only a
// reason to ask, except that it passes on the last word of a shelf that has retired.
func (n *Node) dropGroups() {
	view := n.router.View
	drop := func(id object.ShelfID, group *replica.Group) bool {
		if s := view.Shelf(id); s != nil && s.State == atlas.Retired {
			group.Drop()
			return true
		}
		if group.Released() {
			group.Erase()
			return true
		}
		if !slices.Contains(view.Members(id), n.config.Self) && group.AskRelease(n.router.Holder(id)) {
			n.router.RefreshLeader(id)
		}
		return false
	}
	if n.atlas != nil && drop(0, n.atlas.group) {
		n.atlas = nil
	}
	n.shelves = slices.DeleteFunc(n.shelves, func(s *shelfReplica) bool {
		dropped := drop(s.id, s.group)
		if dropped {
			s.endTerm()
		}
		return dropped
	})
	n.host.DropTombstones(func(id replica.GroupID) bool {
		s := view.Shelf(object.ShelfID(id))
		return s != nil && s.Ended() && !s.Recovering()
	})
}

// onRaft hands a message to its group. A leader's message starts an empty replica
// where the atlas wants one.
func (n *Node) onRaft(from object.ProxyID, m *replica.Message) {
	id, kind := object.ShelfID(m.Group), raftpb.MessageType(m.Type)
	fromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat
	n.heartbeat.noteClock(n, from, m.Wall)
	if m.Early && n.router.View.Version >= atlas.FirstReplicated {
		return // it may be from a history that an old disk has made up
	}
	if id == 0 && replica.Generation(m.Term) != n.router.View.Version.Generation() {
		return // the atlas has been recovered, and one of us has not heard so
	}
	if !m.Early {
		n.dropBootstrapReplica()
	}
	if n.group(id) == nil {
		if !fromLeader || n.router.View.IsLost(id) || !slices.Contains(n.router.View.Members(id), n.config.Self) {
			return
		}
		must(n.open(replica.Saved{Group: m.Group}))
	}
	n.group(id).Receive(from, m)
	if fromLeader {
		n.learn(&wire.LeaderInfo{Shelf: id, Term: m.Term, Proxy: from})
	}
}

// onLeader counts a new reign.
func (n *Node) onLeader(id object.ShelfID, group *replica.Group) {
	if group.Planned() {
		n.counts.Handovers++
	} else {
		n.counts.Elections++
	}
	n.config.Log.Info("leading", "shelf", id, "term", group.LeaderTerm(), "planned", group.Planned())
	n.heartbeat.reportAt = 0
}

// announce tells of a new leadership to everyone who could not guess it.
func (n *Node) announce(id object.ShelfID, group *replica.Group) {
	news := &wire.LeaderInfo{Shelf: id, Term: group.Term(), Proxy: n.config.Self}
	n.send(n.config.Self, news)
	const firstTerm = 2 // after the genesis
	view := n.router.View
	s := view.Shelf(id)
	expected := s != nil && s.State == atlas.Creating && s.Home == n.config.Self && group.Planned() && news.Term == firstTerm
	if expected || view.Version < atlas.FirstReplicated {
		return
	}
	for i := range view.Proxies {
		if other := &view.Proxies[i]; other.State != atlas.Removed && other.State != atlas.Absent && other.ID != n.config.Self {
			n.send(other.ID, news)
		}
	}
}

// reconfigure keeps a group's voters and leader where the atlas wants them. Preferred
// are the voters to which leadership should return.
func (n *Node) reconfigure(group *replica.Group, plan replica.Plan, preferred []object.ProxyID) {
	group.Prefer(plan.Voters)
	group.Reconfigure(plan)
	unwanted := !group.Outdated(plan) && !slices.Contains(plan.Voters, n.config.Self)
	if n.aside || n.host.DiskLags() || unwanted {
		group.Yield(plan.Voters, 0)
	} else {
		group.Return(preferred)
	}
}

// rejoinTime bounds the wait for a group that may have no leader.
const rejoinTime = 5 * time.Second

// rejoining reports whether a proxy that has just started still has replicas that
// are unsure. It serves meanwhile, but does not call itself ready: whoever restarts
// proxies in turn would go on to the next, with this one not yet counting.
func (n *Node) rejoining() bool {
	return n.router.Now-n.startedAt < rejoinTime && (n.atlas != nil && !n.atlas.group.Sure() ||
		slices.ContainsFunc(n.shelves, func(s *shelfReplica) bool { return !s.group.Sure() }))
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
