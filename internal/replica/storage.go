package replica

import (
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// How many segments of applied log stay in memory: always, and at most for a
// follower that is catching up.
const (
	segmentsKept     = 2
	segmentsForPeers = 64
)

// entryOverhead is roughly what an entry costs in memory beyond its data.
const entryOverhead = 160

// storage is the recent log, in memory. The disk is only read at a restart.
type storage struct {
	*raft.MemoryStorage
	group *Group

	// frozen has the snapshots that Raft has asked for and not yet sent.
	frozen []*Snapshot
	// offered has those that leaders have sent, until Raft has accepted or ignored them.
	offered []*Snapshot

	segments        []uint64 // the last index of each full segment in memory
	inSegment       int      // bytes applied since the last of those
	sinceCheckpoint int
}

var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// Snapshot freezes the state for a follower that is too far behind.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	snapshot := s.freeze()
	s.frozen = append(s.frozen, snapshot)
	return toRaftSnapshot(snapshot), nil
}

func (s *storage) freeze() *Snapshot {
	g := s.group
	term, err := s.Term(g.applied)
	must(err)
	return &Snapshot{Index: g.applied, Term: term, Config: g.config, Image: g.machine.Freeze()}
}

func snapshotAt(snapshots []*Snapshot, index uint64) *Snapshot {
	return snapshots[slices.IndexFunc(snapshots, func(s *Snapshot) bool { return s.Index == index })]
}

func (s *storage) reset(snapshot *Snapshot) {
	must(s.ApplySnapshot(toRaftSnapshot(snapshot)))
	s.segments, s.inSegment, s.sinceCheckpoint = nil, 0, 0
}

func (s *storage) append(entries []*raftpb.Entry) { must(s.Append(entries)) }

func (s *storage) last() uint64 {
	last, err := s.LastIndex()
	must(err)
	return last
}

func (s *storage) applied(bytes int) {
	s.inSegment += bytes + entryOverhead
	s.sinceCheckpoint += bytes + entryOverhead
	if s.inSegment >= s.group.host.Segment {
		s.segments, s.inSegment = append(s.segments, s.group.applied), 0
	}
}

// shorten bounds the log in memory and on disk. A checkpoint waits until the log
// has outgrown the state, so that its cost per entry is constant.
func (s *storage) shorten() {
	g := s.group
	for len(s.segments) > segmentsKept && (len(s.segments) > segmentsForPeers || !g.followerNeeds(s.segments[0])) {
		must(s.Compact(s.segments[0]))
		s.segments = s.segments[1:]
	}
	// The ID staggers the groups of one proxy, whose logs grow at similar rates.
	if s.sinceCheckpoint > (8+int(g.id%8))*g.host.Segment+2*g.machine.Size() {
		s.sinceCheckpoint = 0
		g.host.checkpoints = append(g.host.checkpoints, Checkpoint{g.id, s.freeze()})
	}
}
