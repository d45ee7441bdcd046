package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// At a few hundred entries a second, what a group costs is its packets and syncs,
// not its bytes. But a commit waits for only one replica: the slowest of the
// fastest quorum. So a leader sends each entry at once only to that quorum, and
// to the other replicas in batches; and it tells every replica that is not the
// slowest how long it may put off its sync, to share one with other groups.
//
// As soon as a commit is overdue, everything goes to everyone at once again.

const (
	// batchEvery is the least time between two appends to a replica outside the quorum.
	batchEvery = 60 * time.Millisecond
	// maxSyncDelay bounds the time for which a sync is put off.
	maxSyncDelay = 8 * time.Millisecond
	// overdue is how much longer than usual a commit may take before the leader hurries.
	overdue = 3 * time.Millisecond
	// hurryTime is how long it then does.
	hurryTime = 100 * time.Millisecond
	// batchBytes is the size at which a batch has nothing to gain from waiting.
	batchBytes = 64 << 10
)

// pacer is a leader's plan for sparing its replicas.
type pacer struct {
	// usual is the round trip to the slowest of the quorum; 0 while there is no plan.
	usual      time.Duration
	hurryUntil time.Duration
	sent       []sentEntry      // not yet committed, oldest first
	ranked     []Courier        // the healthy followers, fastest first
	sendNow    []object.ProxyID // set only during Rush
}

type sentEntry struct {
	index uint64
	at    time.Duration
}

// pace is a leader's treatment of one follower.
type pace struct {
	roundTrip time.Duration // smoothed, from append to acknowledgement, less any leisure
	spare     bool          // outside the fastest quorum
	syncDelay time.Duration
	held      *Message
	heldBytes int
	sentAt    time.Duration
}

func (p *pace) sample(roundTrip time.Duration) {
	if p.roundTrip == 0 {
		p.roundTrip = roundTrip
	}
	p.roundTrip += (roundTrip - p.roundTrip) / 8
}

// planPacing picks the quorum anew.
func (g *Group) planPacing() {
	l := g.lead
	voters := slices.DeleteFunc(slices.Clone(g.config.Voters), func(id object.ProxyID) bool {
		return id == g.host.Self || !g.healthy(id) || l.follower(id).pace.roundTrip == 0
	})
	for _, f := range l.followers {
		f.pace.spare, f.pace.syncDelay = false, 0
	}
	needed := len(g.config.Voters) / 2
	l.pacer.usual = 0
	if needed == 0 || len(voters) < needed || len(g.config.Outgoing) > 0 || !g.unsureState.cleared {
		return
	}
	slices.SortStableFunc(voters, func(a, b object.ProxyID) int {
		return cmp.Compare(l.follower(a).pace.roundTrip, l.follower(b).pace.roundTrip)
	})
	l.pacer.usual = l.follower(voters[needed-1]).pace.roundTrip
	l.pacer.ranked = l.pacer.ranked[:0]
	for _, id := range voters {
		l.pacer.ranked = append(l.pacer.ranked, Courier{id, l.follower(id).pace.roundTrip})
	}
	for i, id := range append(voters, g.host.Self) {
		p := &l.follower(id).pace
		p.spare = i >= needed && id != g.host.Self
		if p.spare {
			p.syncDelay = maxSyncDelay
		} else {
			p.syncDelay = min((l.pacer.usual-p.roundTrip)*2/5, maxSyncDelay)
		}
	}
}

func (g *Group) pacing() bool {
	return g.lead != nil && g.lead.pacer.usual != 0 && g.lead.transferee == 0 && g.host.Now >= g.lead.pacer.hurryUntil
}

// delaysSyncs reports whether a leader lets the syncs of its new entries be put off.
func (g *Group) delaysSyncs() bool { return g.pacing() && g.lead.pacer.sendNow == nil }

// syncDelay is how long this replica may put off the sync of new entries.
func (g *Group) syncDelay() time.Duration {
	switch {
	case g.lead == nil:
		return g.promise.syncDelay
	case g.delaysSyncs():
		return g.lead.follower(g.host.Self).pace.syncDelay
	}
	return 0
}

// sendAppend sends entries to a follower, or adds them to its batch.
func (g *Group) sendAppend(to object.ProxyID, m *Message) {
	p := &g.lead.follower(to).pace
	if held := p.held; held != nil && held.Index+uint64(len(held.Entries)) == m.Index {
		held.Entries, held.Commit = append(held.Entries, m.Entries...), m.Commit
	} else {
		g.sendHeld(to, p)
		p.held = m
	}
	for i := range m.Entries {
		p.heldBytes += len(m.Entries[i].Data)
	}
	needed := !p.spare || slices.Contains(g.lead.pacer.sendNow, to)
	if needed || !g.pacing() || len(m.Entries) == 0 || p.heldBytes > batchBytes || g.host.Now-p.sentAt >= batchEvery {
		g.sendHeld(to, p)
	}
}

func (g *Group) sendHeld(to object.ProxyID, p *pace) {
	m := p.held
	if m == nil {
		return
	}
	m.Stamp, m.Wall = g.host.Now, g.host.Wall
	if g.delaysSyncs() {
		m.SyncDelay = p.syncDelay
	}
	p.held, p.heldBytes, p.sentAt = nil, 0, g.host.Now
	g.host.Send(to, m)
}

// noteSent starts the clock on the entries up to an index.
func (t *pacer) noteSent(index uint64, now time.Duration) {
	t.sent = append(t.sent, sentEntry{index, now})
}

// hedge hurries if a commit is overdue, and sends the batches whose time has come.
func (g *Group) hedge(all bool) {
	l := g.lead
	for len(l.pacer.sent) > 0 && l.pacer.sent[0].index <= g.vote.Commit {
		l.pacer.sent = l.pacer.sent[1:]
	}
	if at, needed := g.Wake(); needed && g.host.Now >= at {
		l.pacer.hurryUntil, g.host.writeBy, all = g.host.Now+hurryTime, 0, true
	}
	if !all {
		return
	}
	for _, id := range g.config.Members() {
		if p := &l.follower(id).pace; !g.pacing() || g.host.Now-p.sentAt >= batchEvery {
			g.sendHeld(id, p)
		}
	}
}

// Wake is when the oldest entry under way will be overdue, if there is one.
func (g *Group) Wake() (at time.Duration, needed bool) {
	if !g.pacing() || len(g.lead.pacer.sent) == 0 {
		return 0, false
	}
	return g.lead.pacer.sent[0].at + g.lead.pacer.usual + overdue, true
}
