package node

import (
	"fmt"
	"io"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recovery"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// shelfReplica is this proxy's copy of a shelf and, while it leads, the parts that serve it.
type shelfReplica struct {
	node         *Node
	id           object.ShelfID
	group        *replica.Group
	state        *shelf.State // committed
	permit       *custody.Permit
	recentWrites access.RecentWrites
	// courierBatches wait for their entries to reach this replica's disk, oldest first.
	courierBatches []*wire.CourierBatch

	leader      *custody.Leader
	executor    *exec.Executor
	participant *recovery.Participant
	opened      bool   // the keeper was open when last seen
	announced   uint64 // the last term in which it told of leading
}

// Apply implements replica.Machine.
func (s *shelfReplica) Apply(index uint64, data []byte) {
	var entry shelf.Entry
	own := false
	if s.leader != nil {
		entry, own = s.leader.Recognize(data)
	}
	if own {
		for i := range entry {
			s.state.Apply(&entry[i])
		}
	} else {
		s.endTerm()
		if err := s.state.Follow(data, func(key object.Key) { s.recentWrites.Wrote(key, s.node.router.Now) }); err != nil {
			panic(fmt.Sprintf("shelf %d, entry %d: %v", s.id, index, err))
		}
	}
	if witness := s.node.config.OnApply; witness != nil {
		if !own {
			_, _ = entry.UnmarshalMsg(data) // Follow has decoded it once
		}
		witness(index, entry, s.state)
	}
}

// Restore implements replica.Machine.
func (s *shelfReplica) Restore(snapshot *replica.Snapshot) (err error) {
	s.endTerm()
	if state, decoded := snapshot.Decoded.(*shelf.State); decoded {
		s.state = state
		return nil
	}
	s.state, err = shelf.Restore(s.id, snapshot.Bytes())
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
		m.Snapshot.Decoded, m.Snapshot.Image = state, state.Snapshot()
	}
	return err
}

// Snapshot implements replica.Machine.
func (s *shelfReplica) Snapshot() func(io.Writer) error { return s.state.Snapshot() }

// Size implements replica.Machine.
func (s *shelfReplica) Size() int { return s.state.Size() }

func (s *shelfReplica) open() bool { return s.leader != nil && s.leader.Open() }

// leads reports whether the keeper's reign still lasts. One that has ended is
// only cleared away by the next advance.
func (s *shelfReplica) leads() bool { return s.leader != nil && s.leader.Term == s.group.LeaderTerm() }

func (s *shelfReplica) advance() bool {
	n, progressed := s.node, s.group.Advance()
	progressed = s.deliver() || progressed
	if !s.leads() {
		s.endTerm()
	}
	// The news need not wait for the reign. What it brings waits in the lobby.
	if s.announced != s.group.Term() && s.group.Leader() == n.config.Self && n.router.View.Shelf(s.id) != nil {
		s.announced = s.group.Term()
		n.announce(s.id, s.group)
	}
	if !s.permit.Valid() && s.group.Leader() == n.config.Self {
		s.permit.Renew()
	}
	if s.leader == nil && s.group.LeaderTerm() != 0 && n.router.View.Shelf(s.id) != nil {
		s.beginTerm()
	}
	if s.leader == nil {
		return progressed
	}
	if open := s.open(); open != s.opened {
		s.opened = open
		n.parked.release(n)
		s.leader.Tick()
	}
	progressed = s.leader.Release() || progressed
	return s.executor.Flush() || progressed
}

func (s *shelfReplica) beginTerm() {
	n := s.node
	s.leader = custody.New(n.router.Env, n.router, s.group, s.permit, s.state)
	proxy := exec.Proxy{Env: n.router.Env, Router: n.router, Node: (*callbacks)(n), Scheduler: n.share, Placement: n.placement}
	s.executor = exec.New(proxy, s.leader, &s.recentWrites)
	s.participant = recovery.New(n.router.Env, s.leader, n.router)
	n.onLeader(s.id, s.group)
}

// endTerm drops all that was not committed.
func (s *shelfReplica) endTerm() {
	if s.leader != nil {
		s.count(&s.node.counts)
		s.leader, s.executor, s.participant, s.opened = nil, nil, nil, false
	}
}

func (s *shelfReplica) count(stats *Stats) {
	stats.Moves += s.leader.Moves
	stats.Express += s.leader.Express
	stats.Runs += s.executor.Counts().Runs
	stats.Visits += s.executor.Counts().Visits
	stats.Migrations += s.executor.Counts().Migrations
}

func (s *shelfReplica) propose() {
	if s.leader != nil {
		s.leader.Propose()
	}
}

func (s *shelfReplica) tick() {
	if s.leader != nil {
		s.permit.Renew()
		s.leader.Tick()
		s.executor.Tick()
		s.participant.Tick()
	}
	view := s.node.router.View
	if planned := view.Shelf(s.id); planned != nil {
		// Leadership belongs at home, and failing that in the home's region.
		preferred := slices.DeleteFunc(slices.Clone(planned.Voters), func(id object.ProxyID) bool {
			voter := view.Proxy(id)
			return voter.State != atlas.Up || id != planned.Home && (voter.Region != planned.Region || s.node.router.Region == planned.Region)
		})
		if planned.Home == s.node.config.Self {
			preferred = nil
		}
		s.node.reconfigure(s.group, planOf(view, s.id), preferred)
	}
	s.group.Tick()
}

func (s *shelfReplica) report() atlas.ShelfReport {
	health := s.group.Health()
	took, empty := s.leader.Emptied()
	return s.participant.Report(atlas.ShelfReport{
		ID: s.id, Term: s.leader.Term, Members: health.Members, Healthy: health.Healthy, Changing: health.Changing,
		Plan:    atlas.Version(health.Plan),
		Objects: len(s.state.Objects), Unsettled: s.leader.Unsettled(), Empty: empty, Took: took,
		Hot: s.executor.Hottest(), Moves: s.leader.DrainMoves(),
	})
}
