package replica_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/replica"
)

var (
	withFive = []id{1, 2, 3, 4, 5}
	withSix  = []id{1, 2, 3, 4, 6}
)

// follow has the group carry out a plan in full.
func (g *group) follow(version uint64, voters []id) {
	g.Helper()
	g.await("the plan", func() bool {
		for _, n := range g.nodes {
			if n.Group != nil && !n.paused {
				n.Reconfigure(replica.Plan{Version: version, Voters: voters})
			}
		}
		return g.consistsOf(voters)() && g.node(g.leader(voters...)).Health().Plan == version
	})
}

func (p packet) isRaft() bool { return raftpb.MessageType_name[int32(p.Type)] != "" }

// askRelease has a replica ask 1 once, and leaves time for the answer.
func (g *group) askRelease(replyTo id) {
	g.Helper()
	g.await("the question", func() bool { return g.node(replyTo).AskRelease(1) })
	g.run(100 * time.Millisecond)
}

func TestAGroupNeverGoesBackToAnOlderPlan(t *testing.T) {
	g := five(t)
	g.follow(3, withFive) // the second plan, with 6, was never begun
	g.restart(2, 3)
	g.run(3 * time.Second)
	g.crash(1)
	leader := g.node(g.leader(2, 3, 4, 5))
	for range 1000 {
		leader.Reconfigure(replica.Plan{Version: 2, Voters: withSix})
		g.step()
	}
	if members := leader.Health().Members; !slices.Equal(members, withFive) {
		t.Fatalf("the members are %v", members)
	}
}

func TestASnapshotCarriesThePlan(t *testing.T) {
	g := five(t)
	g.follow(3, withFive)
	g.follow(4, withSix)
	if plan := g.node(6).disk.Snapshot.Config.Plan; plan < 3 {
		t.Fatalf("a newcomer's snapshot has plan %d", plan)
	}
}

func TestOnlyAReplicaThatWasLetGoIsReleased(t *testing.T) {
	g := five(t)
	deaf := g.intercept(func(p packet) bool { return p.to == 5 && p.isRaft() })
	g.askRelease(5)
	if g.node(5).Released() {
		t.Fatal("a voter was released")
	}
	deaf.end()
	g.follow(2, withSix)
	g.askRelease(5)
	if !g.node(5).Released() {
		t.Fatal("a former voter was not released")
	}
}

func TestALateReleaseIsVoid(t *testing.T) {
	g := five(t)
	g.follow(2, withSix)
	g.run(time.Second)
	late := g.intercept(func(p packet) bool { return p.to == 5 })
	g.askRelease(5)
	late.end()
	g.follow(3, withFive)
	g.isolate(5)
	g.deliver(5, late.seen)
	g.run(100 * time.Millisecond)
	if len(late.seen) == 0 || g.node(5).Released() {
		t.Fatalf("after %d late answers, a voter was released", len(late.seen))
	}
}

func TestALateReleaseIsVoidOnAnOldDiskToo(t *testing.T) {
	g := five(t)
	rollBack := g.backup(5)
	g.follow(2, withSix)
	g.run(time.Second)
	late := g.intercept(func(p packet) bool { return p.to == 5 })
	g.askRelease(5)
	late.end()
	g.follow(3, withFive)
	g.isolate(5)
	rollBack()
	g.askRelease(5)
	g.deliver(5, late.seen)
	g.run(100 * time.Millisecond)
	if len(late.seen) == 0 || g.node(5).Released() {
		t.Fatalf("after %d late answers, a voter was released", len(late.seen))
	}
}

func TestADeposedLeaderReleasesNobody(t *testing.T) {
	g := five(t)
	g.follow(2, withSix)
	g.node(1).paused = true
	g.intercept(func(p packet) bool { return p.to == 1 && p.from != 5 })
	g.leader(2, 3, 4, 6)
	g.follow(3, []id{2, 3, 4, 5, 6})
	g.intercept(func(p packet) bool { return (p.from == 5 || p.to == 5) && p.isRaft() })
	g.askRelease(5)
	g.node(1).paused = false
	g.run(100 * time.Millisecond)
	if g.node(5).Released() {
		t.Fatal("a voter was released")
	}
}

func TestAVoteThatFollowsAnErasureIsNoTombstone(t *testing.T) {
	host := five(t).node(7).host
	if !host.Tombstone(replica.Saved{Vote: replica.Vote{Erased: 9}}) {
		t.Error("an erased replica is opened")
	}
	if host.Tombstone(replica.Saved{Vote: replica.Vote{Erased: 9, Term: 4, For: 2}}) {
		t.Error("a restart forgets the vote")
	}
}

func TestALateSnapshotDoesNotBringBackAnErasedVoter(t *testing.T) {
	g := five(t)
	late := g.watch(func(p packet) bool { return p.to == 6 && p.Snapshot != nil })
	g.follow(2, withSix)
	late.end()
	g.follow(3, withFive)
	g.askRelease(6)
	n := g.node(6)
	n.Erase()
	n.sync()
	g.restart(6)
	g.deliver(6, late.seen)
	g.run(100 * time.Millisecond)
	if len(late.seen) == 0 || n.disk.Snapshot != nil {
		t.Fatalf("after %d late snapshots it has %+v", len(late.seen), n.disk.Snapshot)
	}
}

func TestAFrozenReplicaStaysSilentAfterARestart(t *testing.T) {
	g := five(t)
	g.node(5).Freeze()
	g.await("the disk", g.node(5).Frozen)
	g.restart(5)
	frozenAt := g.now
	g.run(5 * time.Second)
	if heard := g.node(1).HeardAll(func(id) bool { return false }); heard == 0 || heard > frozenAt {
		t.Fatalf("the leader last heard all voters at %v, and one froze at %v", heard, frozenAt)
	}
}

func TestAnInvitationIsTakenUpThoughAChangeOfMembersCommitsWithIt(t *testing.T) {
	g := five(t)
	g.isolate(6)
	before := g.node(1).disk.Snapshot.Index + uint64(len(g.node(1).disk.Entries))
	held := g.intercept(func(p packet) bool { return p.to == 2 && (p.Commit > before || p.is(raftpb.MsgTimeoutNow)) })
	g.node(1).Reconfigure(replica.Plan{Version: 1, Voters: []id{2, 3, 4, 5, 6}})
	g.await("word of the commit", func() bool { return len(held.seen) > 0 })
	g.node(1).Return([]id{2})
	g.await("the invitation", func() bool { return held.seen[len(held.seen)-1].is(raftpb.MsgTimeoutNow) })
	held.end()
	g.deliver(2, held.seen)
	g.run(20 * hop)
	if g.node(2).LeaderTerm() == 0 {
		t.Fatal("the transferee does not lead")
	}
}

// No disk is old. While 1 is frozen with its clock, its two other voters are let go, erase their replicas, and are wanted again.
func TestErasedReplicasConfirmNoReadOfADeposedLeader(t *testing.T) {
	g := five(t)
	g.follow(2, []id{1, 2, 3})
	g.run(time.Second)
	frozen, now := g.node(1), g.now
	frozen.paused = true
	cut := g.isolate(1)
	g.commit(g.leader(2, 3), "x")
	g.follow(3, []id{4, 6, 7})
	for _, n := range []id{2, 3} {
		g.await("the release", func() bool {
			g.node(n).AskRelease(g.leader(4, 6, 7))
			return g.node(n).Released()
		})
		g.node(n).Erase()
		g.node(n).sync()
		g.restart(n)
	}
	cut.end()

	// An append would show 1 that they have lost entries. The harness has one clock, so 1 is played by hand.
	g.intercept(func(p packet) bool { return p.from == 1 && p.is(raftpb.MsgApp) })
	answers := g.watch(func(p packet) bool { return p.to == 1 && p.is(raftpb.MsgHeartbeatResp) })
	frozen.inbox, frozen.host.Now = nil, now
	frozen.Confirm(func() { t.Errorf("1 may read %q, though %q is committed", *frozen.applied, g.history) })
	for range time.Second / hop {
		now += hop
		frozen.host.Now = now
		for _, p := range frozen.inbox {
			frozen.Receive(p.from, p.Message)
		}
		frozen.inbox = nil
		frozen.Tick()
		frozen.Advance()
		if g.step(); t.Failed() {
			return
		}
	}
	if len(answers.seen) < 4 || frozen.LeaderTerm() == 0 {
		t.Fatalf("the story needs a leader that is answered twice by each, and it has had %d answers", len(answers.seen))
	}
	frozen.paused = false
	g.follow(4, []id{2, 3, 4})
	g.recovers(2, 3, 4)
}

// Its answers complete "all voters" again once a leader has shown that it is no earlier one.
func TestAnErasedReplicaKeepsALaterLeaderInOfficeWhileItIsEmpty(t *testing.T) {
	g := five(t)
	g.intercept(func(p packet) bool { return p.Snapshot != nil })
	g.node(3).disk = replica.Saved{Vote: replica.Vote{Erased: 2}}
	g.restart(g.order...)
	g.await("a leader", func() bool { return len(g.leaders) > 1 })
	terms := len(g.leaders)
	g.run(5 * time.Second)
	if leads := func(n *node) bool { return n.Leader() == n.host.Self }; len(g.leaders) > terms || !slices.ContainsFunc(g.nodes, leads) {
		t.Fatal("the leader gave up while its snapshot was on the way")
	}
}
