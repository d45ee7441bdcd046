package replica

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// An entry is committed when the last voter of a quorum has it on disk. The leader
// hears of that half a round trip later, but that voter could know at once, if it
// were told that it is the last. Package custody uses this to send things on from
// there. The leader does all the counting, and the follower only supplies the very
// acknowledgement that it has sent to the leader.

// Courier is a healthy follower, and its round trip with a sync.
type Courier struct {
	ID        object.ProxyID
	RoundTrip time.Duration
}

// Couriers lists a leader's followers, fastest first, and tells how long its commits
// usually take. The list is empty while the group is in no state to use them.
func (g *Group) Couriers() (couriers []Courier, commit time.Duration) {
	if !g.steady() || g.lead.pacer.usual == 0 {
		return nil, 0
	}
	return g.lead.pacer.ranked, g.lead.pacer.usual
}

// steady reports whether the replica serves, with voters that no entry so far can change.
func (g *Group) steady() bool {
	return g.Serving() && len(g.config.Outgoing) == 0 && g.applied >= g.lead.configIndex
}

// SendNow sends what has just been proposed to some followers as well as to the usual
// quorum, and lets nobody put off its sync. It returns the log's last index.
func (g *Group) SendNow(to []object.ProxyID) uint64 {
	if l := g.lead; l != nil {
		l.pacer.sendNow = to
		g.Advance()
		l.pacer.sendNow = nil
	}
	return g.log.last()
}

// Behind counts the committed entries that this replica has yet to apply, since they are not on its own disk.
func (g *Group) Behind() uint64 { return g.vote.Commit - min(g.applied, g.vote.Commit) }

// Acknowledged reports whether a sure follower has told this leader that it holds an entry.
func (g *Group) Acknowledged(id object.ProxyID, index uint64) bool {
	return g.lead != nil && g.lead.followers[id] != nil && g.lead.followers[id].acked.sure >= index
}

// Decisive reports whether an entry of this term lacks only one voter's acknowledgement.
func (g *Group) Decisive(id object.ProxyID, index uint64) bool {
	holds := func(voter object.ProxyID) bool { return g.Acknowledged(voter, index) }
	voters := g.config.Voters
	return g.steady() && slices.Contains(voters, id) && !g.config.bars(id) && !holds(id) && count(voters, holds) >= len(voters)/2
}

// Decide is called on a follower after the leader of a term has found it Decisive for an entry.
// Once the follower has acknowledged that entry, Decide commits it here. Until then, possible
// says whether that can still happen.
func (g *Group) Decide(term, index uint64) (committed, possible bool) {
	if !g.unsureState.cleared || g.promise.term != term || g.raft.BasicStatus().GetTerm() != term {
		return false, false
	}
	if g.promise.matched < index {
		return false, true
	}
	if g.applied < index {
		g.commitTo(index, g.promise.to, term)
		g.Advance()
	}
	return true, true
}
