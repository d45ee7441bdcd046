package sim

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

// mustBeNeedless checks a replica of a shelf that is about to be erased. A voter that erases
// its own is a lost disk, which would show only if others were lost at the same time.
func (c *Cluster) mustBeNeedless(l *life, group replica.GroupID) {
	plan := c.atlas.Shelf(object.ShelfID(group))
	if plan == nil || plan.Ended() {
		return
	}
	var newest replica.Saved
	for _, other := range c.lives {
		if saved := other.disk.groups[group]; compareLogs(saved, newest) > 0 {
			newest = saved
		}
	}
	if newest.Snapshot != nil && votesThroughout(newest, l.id) {
		violate("%s erases its replica of shelf %d, in which it votes", l.machine, group)
	}
}

// compareLogs orders logs as an election does. The last has every committed entry.
func compareLogs(a, b replica.Saved) int {
	return cmp.Or(cmp.Compare(lastTerm(a), lastTerm(b)), cmp.Compare(lastIndex(a), lastIndex(b)))
}

func lastTerm(s replica.Saved) uint64 {
	switch {
	case len(s.Entries) > 0:
		return s.Entries[len(s.Entries)-1].Term
	case s.Snapshot != nil:
		return s.Snapshot.Term
	}
	return 0
}

// votesThroughout reports whether a proxy is a voter from what a log knows to be committed
// until its end, and so however much of it truly is.
func votesThroughout(log replica.Saved, id object.ProxyID) bool {
	incoming := slices.Contains(log.Snapshot.Config.Voters, id)
	outgoing := slices.Contains(log.Snapshot.Config.Outgoing, id)
	for _, e := range log.Entries {
		if !e.Config {
			continue
		}
		if e.Index > log.Vote.Commit && !incoming && !outgoing {
			return false
		}
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(e.Data, &change); err != nil {
			violate("entry %d of group %d does not decode: %v", e.Index, log.Group, err)
		}
		_, joint := change.EnterJoint()
		outgoing = joint && incoming
		for _, single := range change.GetChanges() {
			if single.GetNodeId() == uint64(id) && single.GetType() != raftpb.ConfChangeUpdateNode {
				incoming = single.GetType() == raftpb.ConfChangeAddNode
			}
		}
	}
	return incoming || outgoing
}
