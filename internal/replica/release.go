package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/object"
)

// A replica that has been taken out of its group is never told so: Raft just stops
// talking to it. Silence proves nothing, and neither does the atlas, which only says
// where replicas should be. So the replica asks its leader, and may be erased only on
// the answer that a committed configuration does without it.
//
// The answer may be late, or from a deposed leader, and the replica may have been
// taken back in since. It would then have heard from a leader, which voids its
// question, or it would be in a later term than the answer.

// These types of Message are our own, and Raft never sees them.
const (
	msgAskRelease raftpb.MessageType = 64 + iota
	msgRelease
)

// releaseAfter is how long a replica hears no leader before it asks, and between questions.
const releaseAfter = 2 * patience

// release is a replica's standing since it last heard from a leader.
type release struct {
	askedAt time.Duration // 0 if it has not asked
	granted bool
}

// AskRelease asks the presumed leader whether the group still counts on this
// replica, if that is due. It reports whether it did.
func (g *Group) AskRelease(leader object.ProxyID) bool {
	now := g.host.Now
	if g.lead != nil || now-max(g.standing.since, g.release.askedAt) < releaseAfter {
		return false
	}
	g.release.askedAt = now
	g.host.Send(leader, &Message{
		Group: g.id, Type: uint8(msgAskRelease), Term: g.raft.BasicStatus().GetTerm(),
		Stamp: now, Wall: g.host.Wall, Vouch: Vouch{For: g.host.incarnation},
	})
	return true
}

func (g *Group) hearReleaseRequest(from object.ProxyID, m *Message) {
	switch {
	case !g.Serving() || !g.configSettled() || slices.Contains(g.config.Members(), from):
	case m.Term > g.lead.term:
		g.standAgain() // it stood in vain before it was let go, and would ignore this term's word
	default:
		g.host.Send(from, &Message{Group: g.id, Type: uint8(msgRelease), Term: g.lead.term, Stamp: m.Stamp, Wall: g.host.Wall, Vouch: m.Vouch})
	}
}

func (g *Group) hearRelease(m *Message) {
	asked := g.release.askedAt != 0 && m.Stamp == g.release.askedAt && m.Vouch.For == g.host.incarnation
	if asked && m.Term >= g.raft.BasicStatus().GetTerm() {
		g.release.granted = true
	}
}

// Released reports whether the group has given its word that this replica may be erased.
func (g *Group) Released() bool { return g.release.granted }
