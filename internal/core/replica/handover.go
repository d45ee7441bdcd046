package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// handoverTime bounds a handover. After it the leader steps down regardless.
	handoverTime = 1500 * time.Millisecond
	// transfereeTimeout is how long a voter may be silent and still be handed anything.
	transfereeTimeout = heartbeatEvery + ballotTime
	// steadiness is how long a preferred voter must have been healthy before
	// leadership returns to it.
	steadiness = 2 * time.Second
	// headStart is how much longer all but the most preferred voter must have been fit. A region's proxies
	// recover at about the same time, and leadership should not go home by way of a neighbour.
	headStart = time.Second
)

// handover passes a leadership on. An invited candidate asks for votes in spite of the lease, so from its beginning the leader
// neither serves nor counts on that lease. Nothing takes an invitation back, so it ends only with the term.
// It is otherwise an ordinary election, which a transferee that lacks an entry loses.
type handover struct {
	*quorum
	group driver

	// transferee is the voter that is being asked to take over. Setting it gives up
	// the lease for the rest of the term.
	transferee        object.ProxyID
	transferSince     time.Duration
	transfereeInvited bool
}

// Return hands leadership to the first voter that is preferred to this one, is steady and has room.
func (g *Group) Return(order []object.ProxyID) {
	for i, id := range before(order, g.host.Self) {
		if !g.canTakeOver(id) {
			continue
		}
		f, now := g.lead.followers[id], g.host.Now
		if f.hasRoom() && now-f.goodSince >= steadiness && (i == 0 || now-f.fitnessAt >= headStart) {
			g.beginHandover(id)
		}
	}
}

// hasRoom reports whether a follower could take on a shelf. Since one on probation cannot, a fault
// that strikes whoever leads moves a shelf at most once to each voter in a probation.
func (f *follower) hasRoom() bool { return f.fitness == fitness.Fit && !f.full }

// YieldIfRoom hands leadership to the first of some proxies that is a healthy voter and has room.
func (g *Group) YieldIfRoom(order []object.ProxyID) {
	for _, id := range order {
		if g.canTakeOver(id) && g.lead.followers[id].hasRoom() {
			g.beginHandover(id)
		}
	}
}

// Yield is for a leader that must go. If no voter has room, it takes the first of the fittest.
func (g *Group) Yield(order []object.ProxyID) {
	g.YieldIfRoom(order)
	able := slices.DeleteFunc(slices.Clone(order), func(id object.ProxyID) bool { return !g.canTakeOver(id) })
	if len(able) > 0 {
		g.beginHandover(slices.MinFunc(able, func(a, b object.ProxyID) int {
			return cmp.Compare(g.lead.followers[a].fitness, g.lead.followers[b].fitness)
		}))
	}
}

// canTakeOver reports whether this replica could now begin a handover to another.
func (g *Group) canTakeOver(id object.ProxyID) bool {
	return g.lead != nil && g.lead.transferee == 0 &&
		id != g.host.Self && slices.Contains(g.config.Voters, id) && g.lead.healthy(id) && !g.lead.missing(id)
}

// beginHandover gives up the lease at once.
func (g *Group) beginHandover(to object.ProxyID) {
	g.lead.transferee = to
	g.lead.transferSince = g.host.Now
	g.lead.pacer.stopped = true
}

// continueHandover invites the transferee to campaign, once the entries under way are applied.
// An unfit leader would be long about that, and nothing is served meanwhile, so it leaves them to the transferee.
// An invitation cannot be taken back, so if the transferee goes missing, this replica
// needs a new term to serve again.
func (h *handover) continueHandover() {
	if h.ended || h.transferee == 0 {
		return
	}
	switch waited := h.host.Now - h.transferSince; {
	case waited > handoverTime:
		h.group.StepDown()
	case h.missing(h.transferee) && !h.host.DiskLags():
		h.group.campaignAgain()
	case h.transfereeInvited || waited == 0:
	case waited > ballotTime || h.host.Fitness == fitness.Unfit:
		h.transfereeInvited = true
		h.inviteUnacknowledged()
		h.raft.TransferLeader(uint64(h.transferee))
	case h.applied == h.log.last():
		h.transfereeInvited = true
		h.raft.TransferLeader(uint64(h.transferee))
	}
}

// inviteUnacknowledged invites a transferee that has been sent the whole log. Raft would wait for
// its acknowledgement, but a leader that is seconds behind with its input hears that too late.
// Should the transferee lack an entry after all, it loses the election, like any other candidate.
func (h *handover) inviteUnacknowledged() {
	to, last := h.transferee, h.log.last()
	if p := h.progress(to); p.Match < last && p.Next > last {
		h.host.Send(to, &Message{Group: h.id, Type: uint8(raftpb.MsgTimeoutNow), Term: h.term})
	}
}
