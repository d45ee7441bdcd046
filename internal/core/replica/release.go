package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/object"
)

// A replica that has been taken out of its group is never told so: Raft just stops
// talking to it. Silence proves nothing, and neither does the atlas, which only says
// where replicas should be. So the replica asks its leader, and may be erased only on
// the answer that a committed configuration does without it.
//
// The answer names the leader's term and commit index. It may be late, and the replica
// may have been taken back in since, so it counts only while the replica has nothing
// from after those. Erasing leaves that index on disk. Without that, a late snapshot could
// make the proxy a voter of some old configuration again, one that has forgotten its
// votes. spec/voters.pml found this.
//
// A disk that was rolled back has nothing recent, and would pass that test with any old
// answer. So the answer must also echo a random number from this run's own question.

// These types of Message are our own, and Raft never sees them.
const (
	msgAskRelease raftpb.MessageType = 64 + iota
	msgRelease
	// msgLeaderless is for the roll call.
	msgLeaderless
	// msgAskClock and msgClock are for referees of the time.
	msgAskClock
	msgClock
)

// releaseAfter is how long a replica hears no leader before it asks, and between questions.
const releaseAfter = 2 * electionTimeout

// release is a replica's last question, and the last answer.
type release struct {
	askedAt     time.Duration
	nonce       uint64 // 0 until it has asked
	term, index uint64
}

// AskRelease asks the presumed leader whether the group still counts on this
// replica, if that is due. It reports whether it did.
func (g *Group) AskRelease(leader object.ProxyID) bool {
	now := g.host.Now
	if g.lead != nil || now-max(g.election.since, g.release.askedAt) < releaseAfter {
		return false
	}
	g.release.askedAt = now
	if g.release.nonce == 0 {
		g.release.nonce = g.host.Rand.Uint64() | 1
	}
	g.host.Send(leader, &Message{Group: g.id, Type: uint8(msgAskRelease), Term: g.raft.BasicStatus().GetTerm(), Index: g.release.nonce})
	return true
}

func (g *Group) hearReleaseRequest(from object.ProxyID, m *Message) {
	switch {
	case !g.Serving() || !g.lead.configSettled() || slices.Contains(g.config.Members(), from):
	case m.Term > g.lead.term:
		g.campaignAgain() // the replica reached a later term before it was let go, and would ignore an answer from this one
	default:
		g.host.Send(from, &Message{Group: g.id, Type: uint8(msgRelease), Term: g.lead.term, Index: m.Index, Commit: g.applied})
	}
}

func (g *Group) hearRelease(m *Message) {
	if g.release.nonce == 0 || m.Index != g.release.nonce {
		return
	}
	g.release.term = m.Term
	g.release.index = m.Commit
}

// Released reports whether the group has confirmed that this replica may be erased.
func (g *Group) Released() bool {
	r := g.release
	if r.term == 0 {
		return false
	}
	g.Advance() // so that the log has all that Raft has been given
	lastTerm, err := g.log.Term(g.log.last())
	must(err)
	return r.term >= g.vote.Term && (lastTerm < r.term || g.log.last() <= r.index)
}

// Erase is Drop for a replica that has been released, whose group lives on.
func (g *Group) Erase() {
	erased := max(g.vote.Erased, g.release.index)
	g.dropped = true
	g.host.erased[g.id] = erased
	g.host.write(Write{Group: g.id, Drop: true, Vote: &Vote{Erased: erased}}, 0)
}

// Tombstone reports whether what was saved is only the trace of an erased replica, which
// needs no opening. The host then keeps it in mind.
func (h *Host) Tombstone(saved Saved) bool {
	if saved.Snapshot != nil || saved.Vote.Erased == 0 {
		return false
	}
	h.erased[saved.Group] = saved.Vote.Erased
	return saved.Vote.Term == 0 // otherwise an empty replica has followed it, and may have voted
}

// Outlived reports whether a replica was erased here that was further on than a snapshot.
func (h *Host) Outlived(id GroupID, s *Snapshot) bool { return s.Index < h.erased[id] }

// DropTombstones forgets the erased replicas of groups that have ended.
func (h *Host) DropTombstones(ended func(GroupID) bool) {
	var ids []GroupID
	for id := range h.erased {
		if ended(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		delete(h.erased, id)
		h.write(Write{Group: id, Drop: true}, 0)
	}
}
