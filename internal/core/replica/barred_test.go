package replica_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/replica"
)

// excuse has 1 lead the group until it does without just some voters. Those run on, and are listened to.
func (g *group) excuse(removed ...id) {
	g.Helper()
	plan := replica.Plan{Voters: g.order, Removed: func(n id) bool { return slices.Contains(removed, n) }}
	g.within(2*time.Second, func() bool {
		g.node(1).Reconfigure(plan)
		return false
	})
	if got := g.node(1).State().Excused; !slices.Equal(got, removed) {
		g.Fatalf("%v are excused", got)
	}
}

func TestAllOtherVotersOutvoteTwoOldDisks(t *testing.T) {
	g := five(t)
	fromBefore := g.backup(1)
	g.crash(4, 5)
	g.excuse(4, 5)
	fromAfter := g.backup(2)
	g.commit(1, "x")
	fromBefore()
	fromAfter()
	g.crash(3)
	g.staysLeaderless()
	g.start(3)
	g.recovers(1, 2, 3)
}

func TestAnExcusedVoterHelpsToCommitNothing(t *testing.T) {
	g := five(t)
	g.excuse(5)
	g.isolate(3, 4)
	g.node(1).Propose([]byte("x"))
	index := g.node(1).SendNow([]id{2, 5})
	g.await("the acknowledgement", func() bool { return g.node(1).Acknowledged(2, index) })
	if g.node(1).Decisive(5, index) {
		t.Error("it may commit as a courier")
	}
	if g.within(5*time.Second, func() bool { return g.has(1, "x") }) {
		t.Error("an entry is committed that only two of the others have")
	}
}

func TestAnExcusedVoterHelpsToElectNobody(t *testing.T) {
	g := five(t)
	g.excuse(5)
	g.crash(1, 2)
	g.staysLeaderless()
}

func TestAnExcusedVoterCompletesNoElectionByAll(t *testing.T) {
	g := five(t)
	g.excuse(5)
	g.crash(1)
	g.restart(2, 3, 4)
	g.staysLeaderless()
}

func TestAnExcusedVoterDoesNotLead(t *testing.T) {
	g := five(t)
	g.excuse(5)
	g.intercept(func(p packet) bool { return p.asksForVote() && p.from != 5 })
	g.crash(1)
	g.staysLeaderless()
}

func TestAVoterWhoseRemovalWasLostCountsAndIsAwaitedAgain(t *testing.T) {
	g := five(t)
	g.excuse(5)
	first, second := g.backup(1), g.backup(2)
	g.excuse()
	g.crash(3, 4)
	g.commit(1, "x")
	g.crash(5)
	first()
	second()
	g.run(time.Second)
	g.start(3, 4)
	g.staysLeaderless()
	g.start(5)
	g.recovers(1, 2, 3, 4, 5)
}

func TestAnExcusedVoterIsReplacedLikeAnyOther(t *testing.T) {
	g := five(t)
	g.crash(5)
	g.excuse(5)
	next := []id{1, 2, 3, 4, 6}
	g.reconfigure(next, g.consistsOf(next))
	if left := g.node(1).State().Excused; len(left) > 0 {
		t.Errorf("%v are still excused", left)
	}
	g.crash(1, 2)
	g.recovers(3, 4, 6)
}

// halfExcuse has 1 lead the group until it has taken only the first step to do without 5.
func (g *group) halfExcuse() {
	g.Helper()
	g.node(1).Reconfigure(replica.Plan{Voters: g.order, Removed: func(n id) bool { return n == 5 }})
	g.run(time.Second)
	g.commit(1, "barred")
	g.run(time.Second)
}

func TestAPowerCutEndsByItselfWhileAVoterIsOnlyBarred(t *testing.T) {
	g := five(t)
	g.halfExcuse()
	g.restart(1, 2, 3, 4, 5)
	g.recovers(1, 2, 3, 4, 5)
}

func TestABarredVoterIsNoPartOfAMajority(t *testing.T) {
	g := five(t)
	g.halfExcuse()
	if slices.Contains(g.node(1).Health().Healthy, 5) {
		t.Error("it may be relied on")
	}
	g.crash(3, 4)
	g.node(1).Propose([]byte("x"))
	if g.within(5*time.Second, func() bool { return g.has(1, "x") }) {
		t.Error("an entry is committed that only two of the others have")
	}
	g.staysLeaderless()
}

// onlyTheBarredCanLead leaves 5 with the longest log, and restarts all.
func (g *group) onlyTheBarredCanLead() {
	g.Helper()
	cut := g.isolate(1, 5)
	g.node(1).diskStalls = true
	last := g.node(5).State().Last
	g.node(1).Propose([]byte("x"))
	g.await("the entry", func() bool { return g.node(5).State().Last != last })
	g.restart(1, 2, 3, 4, 5)
	cut.end()
}

func TestAPowerCutEndsByItselfThoughABarredVoterHasTheLongestLog(t *testing.T) {
	g := five(t)
	g.halfExcuse()
	g.onlyTheBarredCanLead()
	g.recovers(1, 2, 3, 4, 5)
}

func TestAConfirmedDiskMakesABarredLeaderNoPartOfAMajority(t *testing.T) {
	g := five(t)
	g.halfExcuse()
	g.onlyTheBarredCanLead()
	g.intercept(func(p packet) bool { return p.is(raftpb.MsgApp) && p.to <= 2 })
	g.await("its election", func() bool { return g.node(5).Leader() == 5 })
	for _, n := range []id{3, 4} {
		g.node(n).ConfirmDisk()
	}
	g.run(100 * time.Millisecond)
	g.node(5).ConfirmDisk()
	if g.within(time.Second, func() bool { return g.has(5, "x") }) {
		t.Error("an entry is committed that only two of the others have")
	}
}
