package proxy

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/custody"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

func (p *Proxy) shelf(id object.ShelfID) *shelfReplica {
	for _, s := range p.shelves {
		if s.id == id {
			return s
		}
	}
	return nil
}

// group finds this proxy's replica of a shelf, or for shelf 0 of the atlas.
func (p *Proxy) group(id object.ShelfID) *replica.Group {
	if id == 0 && p.atlas != nil {
		return p.atlas.group
	}
	if s := p.shelf(id); s != nil {
		return s.group
	}
	return nil
}

func (p *Proxy) open(saved replica.Saved) error {
	return p.add(object.ShelfID(saved.Group), func(m replica.Machine) (*replica.Group, error) {
		return replica.Open(p.host, saved, m)
	})
}

func (p *Proxy) add(id object.ShelfID, start func(replica.Machine) (*replica.Group, error)) (err error) {
	if id == 0 {
		p.atlas = &atlasReplica{proxy: p}
		p.atlas.group, err = start(&p.atlas.machine)
		return err
	}
	s := &shelfReplica{proxy: p, id: id, state: shelf.New(id)}
	if s.group, err = start(s); err == nil {
		s.permit = custody.NewPermit(id, p.router, s.group, p.host.Rand.Uint64())
		p.shelves = append(p.shelves, s)
		slices.SortFunc(p.shelves, func(a, b *shelfReplica) int { return cmp.Compare(a.id, b.id) })
	}
	return err
}

// foundGroups starts the new groups in which this proxy is a first voter. A group's
// voters do not change while the atlas calls it new, so all start from one genesis.
func (p *Proxy) foundGroups() {
	view := p.router.View
	if p.founded == view.Version {
		return
	}
	p.founded = view.Version
	found := func(id object.ShelfID, generation uint32, state []byte) {
		genesis := replica.Genesis(planOf(view, id), generation, state)
		if slices.Contains(genesis.Config.Voters, p.config.Self) && p.group(id) == nil && !p.host.Outlived(replica.GroupID(id), genesis) {
			must(p.add(id, func(m replica.Machine) (*replica.Group, error) {
				return replica.Found(p.host, replica.GroupID(id), genesis, m)
			}))
		}
	}
	if view.Version.First() {
		first, _ := view.MarshalMsg(nil)
		found(0, view.Version.Generation(), first)
	}
	for i := range view.Shelves {
		if view.Shelves[i].State == atlas.Founding {
			found(view.Shelves[i].ID, 0, nil)
		}
	}
}

// planOf is the voters that an atlas wants for a shelf, or for shelf 0 for itself. The
// atlas's leader has its newest version, so that plan needs no version.
func planOf(view *atlas.View, id object.ShelfID) replica.Plan {
	if id == 0 {
		return replica.Plan{Voters: view.Stewards}
	}
	return replica.Plan{Version: uint64(view.Shelf(id).Planned), Voters: view.Shelf(id).Voters}
}

// dropGroups erases the replicas that their groups have let go. The atlas is only a
// reason to ask, except that it passes on the last word of a shelf that has retired.
func (p *Proxy) dropGroups() {
	view := p.router.View
	drop := func(id object.ShelfID, group *replica.Group) bool {
		if s := view.Shelf(id); s != nil && s.State == atlas.Retired {
			group.Drop()
			return true
		}
		if group.Released() {
			group.Erase()
			return true
		}
		if !slices.Contains(view.Members(id), p.config.Self) && group.AskRelease(p.router.Holder(id)) {
			p.router.Doubt(id)
		}
		return false
	}
	if p.atlas != nil && drop(0, p.atlas.group) {
		p.atlas = nil
	}
	p.shelves = slices.DeleteFunc(p.shelves, func(s *shelfReplica) bool {
		dropped := drop(s.id, s.group)
		if dropped {
			s.endReign()
		}
		return dropped
	})
	p.host.DropTombstones(func(id replica.GroupID) bool {
		s := view.Shelf(object.ShelfID(id))
		return s != nil && s.Ended() && !s.Recovering()
	})
}

// onRaft hands a message to its group. A leader's message starts an empty replica
// where the atlas wants one.
func (p *Proxy) onRaft(from object.ProxyID, m *replica.Message) {
	id, kind := object.ShelfID(m.Group), raftpb.MessageType(m.Type)
	fromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat
	p.pulse.noteClock(p, from, m.Wall)
	if m.Early && p.router.View.Version >= atlas.Secured {
		return // it may be from a history that an old disk has made up
	}
	if id == 0 && replica.Generation(m.Term) != p.router.View.Version.Generation() {
		return // the atlas has been recovered, and one of us has not heard so
	}
	if !m.Early {
		p.abdicate()
	}
	if p.group(id) == nil {
		if !fromLeader || p.router.View.IsLost(id) || !slices.Contains(p.router.View.Members(id), p.config.Self) {
			return
		}
		must(p.open(replica.Saved{Group: m.Group}))
	}
	p.group(id).Receive(from, m)
	if fromLeader {
		p.learn(&wire.Lead{Shelf: id, Term: m.Term, Proxy: from})
	}
}

// crowned counts a new reign.
func (p *Proxy) crowned(id object.ShelfID, group *replica.Group) {
	if group.Planned() {
		p.counts.Handovers++
	} else {
		p.counts.Elections++
	}
	p.config.Log.Info("leading", "shelf", id, "term", group.Reign(), "planned", group.Planned())
	p.pulse.reportAt = 0
}

// announce tells of a new leadership to everyone who could not guess it.
func (p *Proxy) announce(id object.ShelfID, group *replica.Group) {
	news := &wire.Lead{Shelf: id, Term: group.Term(), Proxy: p.config.Self}
	p.send(p.config.Self, news)
	const firstTerm = 2 // after the genesis
	view := p.router.View
	s := view.Shelf(id)
	expected := s != nil && s.State == atlas.Founding && s.Home == p.config.Self && group.Planned() && news.Term == firstTerm
	if expected || view.Version < atlas.Secured {
		return
	}
	for i := range view.Proxies {
		if other := &view.Proxies[i]; other.State != atlas.Removed && other.State != atlas.Absent && other.ID != p.config.Self {
			p.send(other.ID, news)
		}
	}
}

// steer keeps a group's voters and leader where the atlas wants them. Preferred
// are the voters to which leadership should return.
func (p *Proxy) steer(group *replica.Group, plan replica.Plan, preferred []object.ProxyID) {
	group.Prefer(plan.Voters)
	group.Steer(plan)
	unwanted := !group.Outdated(plan) && !slices.Contains(plan.Voters, p.config.Self)
	if p.aside || p.host.DiskLags() || unwanted {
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
func (p *Proxy) rejoining() bool {
	return p.router.Now-p.startedAt < rejoinTime && (p.atlas != nil && !p.atlas.group.Sure() ||
		slices.ContainsFunc(p.shelves, func(s *shelfReplica) bool { return !s.group.Sure() }))
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
