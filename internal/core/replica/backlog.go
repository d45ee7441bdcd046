package replica

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/object"
)

// backlog paces the appends for a follower that is catching up while others make the quorum. Raft
// would send megabytes at once, on the link that the heartbeats and commits of other groups use.
//
// It only delays and regroups appends. Whatever the link's delay, the follower is sent half as much again
// as the log grows by, so that it catches up even behind a queue that others keep full.
type backlog struct {
	waiting *Message // one append, of all the entries that wait; nil if none do
	steps   flow.Steps
	credit  int // bytes that may be sent for the growth of the log
}

// sendAppend sends an append of Raft's, or adds it to its follower's backlog.
func (l *leadership) sendAppend(to object.ProxyID, m *Message) {
	b := &l.follower(to).backlog
	switch w := b.waiting; {
	case w != nil && w.Index+uint64(len(w.Entries)) == m.Index:
		m.Index, m.LogTerm, m.Entries = w.Index, w.LogTerm, append(w.Entries, m.Entries...)
		b.waiting = m
	case len(m.Entries) > 0 && m.Index < l.vote.Commit && l.canSpare(to) && l.replicating(to):
		b.waiting = m
	default:
		b.waiting = nil // if there was one, Raft has gone back, and will make it again
		l.pacer.send(to, m)
	}
	l.sendBacklog(to, b)
}

// canSpare reports whether the voters that answer and keep up make a quorum without some follower.
func (q *quorum) canSpare(id object.ProxyID) bool {
	keepsUp := func(voter object.ProxyID) bool {
		f := q.follower(voter)
		return voter == q.host.Self || voter != id && q.host.Now-f.heard < silence && (q.healthy(voter) || f.acked.sure >= q.vote.Commit)
	}
	needs := func(voters []object.ProxyID) bool {
		return slices.Contains(voters, id) && count(voters, keepsUp) <= len(voters)/2
	}
	return !needs(q.config.Voters) && !needs(q.config.Outgoing)
}

// replicating reports whether Raft sends a follower each entry as it comes.
func (r *raftState) replicating(id object.ProxyID) bool {
	return r.progress(id).State == tracker.StateReplicate
}

// sendBacklog sends as much of a follower's backlog as there is room for.
func (l *leadership) sendBacklog(to object.ProxyID, b *backlog) {
	for b.waiting != nil {
		room := max(b.steps.Room(l.host.Now), b.credit)
		if !l.canSpare(to) {
			room = batchBytes
		}
		if room <= 0 {
			return
		}
		m, bytes := b.cut(min(room, batchBytes))
		b.credit = max(b.credit-bytes, -batchBytes)
		b.steps.Sent(m.Index+uint64(len(m.Entries)), bytes, l.host.Now)
		l.pacer.send(to, m)
	}
	b.credit = 0
}

// cut takes an append of about some size from the front.
func (b *backlog) cut(size int) (front *Message, bytes int) {
	w, n := b.waiting, 0
	for ; n < len(w.Entries) && bytes < size; n++ {
		bytes += len(w.Entries[n].Data)
	}
	front = new(*w)
	front.Entries = w.Entries[:n:n]
	w.Index, w.LogTerm, w.Entries = front.Entries[n-1].Index, front.Entries[n-1].Term, w.Entries[n:]
	if len(w.Entries) == 0 {
		b.waiting = nil
	}
	return front, bytes
}

// creditBacklogs tells them that the log has grown.
func (l *leadership) creditBacklogs(bytes int) {
	for _, f := range l.followers {
		if f.backlog.waiting != nil {
			f.backlog.credit += bytes * 3 / 2
		}
	}
}

// Flush sends every follower the entries that are held back for a batch. It returns an index for Flushed, and the followers that count for that.
func (g *Group) Flush() (index uint64, followers []object.ProxyID) {
	if g.lead == nil {
		return g.applied, nil
	}
	for _, id := range g.config.Members() {
		g.lead.pacer.sendHeld(id, g.lead.pacer.of(id))
		if g.lead.streamsTo(id) {
			followers = append(followers, id)
		}
	}
	return g.applied, followers
}

// Flushed reports whether the entries up to an index have left the links.
func (g *Group) Flushed(index uint64) bool {
	return g.lead != nil && !slices.ContainsFunc(g.config.Members(), func(id object.ProxyID) bool {
		return g.lead.follower(id).acked.any < index && g.lead.streamsTo(id)
	})
}

// StreamsInVain reports whether Flushed waits for a follower that has probably died. One that is only slow keeps answering.
func (g *Group) StreamsInVain() bool {
	return g.lead != nil && slices.ContainsFunc(g.config.Members(), func(id object.ProxyID) bool { return g.lead.missing(id) && g.lead.streamsTo(id) })
}

// streamsTo reports whether a follower answers, and is sent each entry as it comes.
func (q *quorum) streamsTo(id object.ProxyID) bool {
	f := q.follower(id)
	return id != q.host.Self && f.heard != 0 && q.host.Now-f.heard < abandonedAfter && !f.lagging && q.replicating(id)
}
