package proxy

import (
	"fmt"
	"io"
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/custody"
	"github.com/halden-market/fletch/internal/gather"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/placement"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/salvage"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

// shelfReplica is this proxy's copy of a shelf and, while it leads, the parts that serve it.
type shelfReplica struct {
	proxy  *Proxy
	id     object.ShelfID
	group  *replica.Group
	state  *shelf.State // committed
	permit *custody.Permit
	trail  placement.Trail
	// pouches wait for their entries to reach this replica's disk, oldest first.
	pouches []*wire.Pouch

	keeper    *custody.Keeper
	desk      *gather.Desk
	clerk     *salvage.Clerk
	opened    bool   // the keeper was open when last seen
	announced uint64 // the last term in which it told of leading
}

// Apply implements replica.Machine.
func (s *shelfReplica) Apply(index uint64, data []byte) {
	var entry shelf.Entry
	own := false
	if s.keeper != nil {
		entry, own = s.keeper.Recognize(data)
	}
	if own {
		for i := range entry {
			s.state.Apply(&entry[i])
		}
	} else {
		s.endReign()
		if err := s.state.Follow(data, func(key object.Key) { s.trail.Wrote(key, s.proxy.router.Now) }); err != nil {
			panic(fmt.Sprintf("shelf %d, entry %d: %v", s.id, index, err))
		}
	}
	if witness := s.proxy.config.Witness; witness != nil {
		if !own {
			_, _ = entry.UnmarshalMsg(data) // Follow has decoded it once
		}
		witness(index, entry, s.state)
	}
}

// Restore implements replica.Machine.
func (s *shelfReplica) Restore(snapshot *replica.Snapshot) (err error) {
	s.endReign()
	if state, decoded := snapshot.Decoded.(*shelf.State); decoded {
		s.state = state
		return nil
	}
	s.state, err = shelf.Thaw(s.id, snapshot.Bytes())
	return err
}

// ReadSnapshot completes a message's snapshot from its encoded state, as that arrives.
// It may take minutes, and any goroutine may call it. The message can be received only once.
func ReadSnapshot(m *replica.Message, r io.Reader) (err error) {
	if m.Group == 0 {
		m.Snapshot.Data, err = io.ReadAll(r)
		return err
	}
	state, err := shelf.Read(object.ShelfID(m.Group), r)
	if err == nil {
		m.Snapshot.Decoded, m.Snapshot.Image = state, state.Freeze()
	}
	return err
}

// Freeze implements replica.Machine.
func (s *shelfReplica) Freeze() func(io.Writer) error { return s.state.Freeze() }

// Size implements replica.Machine.
func (s *shelfReplica) Size() int { return s.state.Size() }

func (s *shelfReplica) open() bool { return s.keeper != nil && s.keeper.Open() }

// reigns reports whether the keeper's reign still lasts. One that has ended is
// only cleared away by the next advance.
func (s *shelfReplica) reigns() bool { return s.keeper != nil && s.keeper.Term == s.group.Reign() }

func (s *shelfReplica) advance() bool {
	p, progressed := s.proxy, s.group.Advance()
	progressed = s.deliver() || progressed
	if !s.reigns() {
		s.endReign()
	}
	// The news need not wait for the reign. What it brings waits in the lobby.
	if s.announced != s.group.Term() && s.group.Leader() == p.config.Self && p.router.View.Shelf(s.id) != nil {
		s.announced = s.group.Term()
		p.announce(s.id, s.group)
	}
	if !s.permit.Valid() && s.group.Leader() == p.config.Self {
		s.permit.Renew()
	}
	if s.keeper == nil && s.group.Reign() != 0 && p.router.View.Shelf(s.id) != nil {
		s.beginReign()
	}
	if s.keeper == nil {
		return progressed
	}
	if open := s.open(); open != s.opened {
		s.opened = open
		p.lobby.release(p)
		s.keeper.Tick()
	}
	progressed = s.keeper.Release() || progressed
	return s.desk.Flush() || progressed
}

func (s *shelfReplica) beginReign() {
	p := s.proxy
	s.keeper = custody.New(p.router, s.group, s.permit, s.state)
	s.desk = gather.New(s.keeper, p.router, (*office)(p), p.share, &s.trail)
	s.clerk = salvage.New(s.keeper, p.router)
	p.crowned(s.id, s.group)
}

// endReign drops all that was not committed.
func (s *shelfReplica) endReign() {
	if s.keeper != nil {
		s.count(&s.proxy.counts)
		s.keeper, s.desk, s.clerk, s.opened = nil, nil, nil, false
	}
}

func (s *shelfReplica) count(stats *Stats) {
	stats.Moves += s.keeper.Moves
	stats.Express += s.keeper.Express
	stats.Runs += s.desk.Counts.Runs
	stats.Visits += s.desk.Counts.Visits
	stats.Migrations += s.desk.Counts.Migrations
}

func (s *shelfReplica) propose() {
	if s.keeper != nil {
		s.keeper.Propose()
	}
}

func (s *shelfReplica) tick() {
	if s.keeper != nil {
		s.permit.Renew()
		s.keeper.Tick()
		s.desk.Tick()
		s.clerk.Tick()
	}
	view := s.proxy.router.View
	if planned := view.Shelf(s.id); planned != nil {
		// Leadership belongs at home, and failing that in the home's region.
		preferred := slices.DeleteFunc(slices.Clone(planned.Voters), func(id object.ProxyID) bool {
			voter := view.Proxy(id)
			return voter.State != atlas.Up || id != planned.Home && (voter.Region != planned.Region || s.proxy.router.Region == planned.Region)
		})
		if planned.Home == s.proxy.config.Self {
			preferred = nil
		}
		s.proxy.steer(s.group, planOf(view, s.id), preferred)
	}
	s.group.Tick()
}

func (s *shelfReplica) report() atlas.ShelfReport {
	health := s.group.Health()
	took, empty := s.keeper.Emptied()
	return s.clerk.Report(atlas.ShelfReport{
		ID: s.id, Term: s.keeper.Term, Members: health.Members, Healthy: health.Healthy, Changing: health.Changing,
		Plan:    atlas.Version(health.Plan),
		Objects: len(s.state.Objects), Unsettled: s.keeper.Unsettled(), Empty: empty, Took: took,
		Hot: s.desk.Hottest(), Moves: s.keeper.DrainMoves(),
	})
}
