package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/fitness"
)

func (g *group) suspect(dead id, by ...id) {
	for _, n := range by {
		g.node(n).host.Suspect(dead)
	}
}

func TestAPauseIsNoReasonForAnElection(t *testing.T) {
	g := five(t)
	g.suspect(1, 2, 3, 4, 5)
	g.run(time.Second) // it has spoken since
	asked := g.watch(packet.asksForVote)
	g.node(1).paused = true
	g.run(750 * time.Millisecond)
	g.node(1).paused = false
	g.run(2 * time.Second)
	if len(asked.seen) > 0 {
		t.Fatalf("%d stood", asked.seen[0].from)
	}
}

// work has the leader propose in every step for a while.
func (g *group) work(leader id, d time.Duration) {
	for end := g.now + d; g.now < end; g.step() {
		g.node(leader).Propose([]byte("x"))
	}
}

func TestABusyLeaderIsMissedSooner(t *testing.T) {
	g := five(t)
	g.work(1, 8*time.Second)
	g.crash(1)
	g.run(900 * time.Millisecond)
	if g.node(2).LeaderTerm() == 0 {
		t.Fatal("it has no successor yet")
	}
}

func TestABusyLeaderThatHasLatelyStalledIsWaitedFor(t *testing.T) {
	g := five(t)
	asked := g.watch(packet.asksForVote)
	g.work(1, 5*time.Second)
	for _, stall := range []time.Duration{400 * time.Millisecond, 850 * time.Millisecond} {
		g.work(1, 3*time.Second)
		g.node(1).paused = true
		g.run(stall)
		g.node(1).paused = false
	}
	g.run(time.Second)
	if len(asked.seen) > 0 {
		t.Fatalf("%d stood", asked.seen[0].from)
	}
}

func TestALeaderWhoseRoundsGrowLongIsWaitedForOnlyIfItIsFull(t *testing.T) {
	for name, full := range map[string]bool{"full": true, "with time to spare": false} {
		t.Run(name, func(t *testing.T) {
			g := five(t)
			g.node(1).host.Full = full
			asked := g.watch(packet.asksForVote)
			for _, round := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1300 * time.Millisecond} {
				g.work(1, 100*time.Millisecond)
				g.node(1).paused = true
				g.run(round)
				g.node(1).paused = false
			}
			if stood := len(asked.seen) > 0; stood == full {
				t.Errorf("another stood: %t", stood)
			}
		})
	}
}

func TestASuspectIsReplacedOnceItsLeaseIsOver(t *testing.T) {
	g := five(t)
	g.crash(1, 2)
	g.suspect(1, 3, 4, 5)
	g.suspect(2, 3, 4, 5)
	g.run(750 * time.Millisecond)
	if g.node(3).LeaderTerm() == 0 {
		t.Fatal("the first replica that is alive does not lead")
	}
}

func TestAFalseSuspicionBreaksNoLease(t *testing.T) {
	g := five(t)
	g.isolate(1)
	g.run(2 * hop)
	g.suspect(1, 2, 3, 4, 5)
	asked := g.watch(packet.asksForVote)
	g.await("the lease's end", func() bool { return !g.node(1).Leased() })
	if len(asked.seen) > 0 {
		t.Fatalf("%d stood against its own promise", asked.seen[0].from)
	}
	g.commit(g.leader(2, 3, 4, 5), "x")
}

func TestAnEarlyCandidateIsAnsweredWhenTheLeaseEnds(t *testing.T) {
	g := five(t)
	g.intercept(func(p packet) bool { return p.from == 1 && p.to == 2 })
	g.run(300 * time.Millisecond)
	g.crash(1)
	g.suspect(1, 2)
	asked := g.watch(func(p packet) bool { return p.is(raftpb.MsgPreVote) && p.to == 3 })
	g.leader(2)
	if len(asked.seen) != 1 {
		t.Fatalf("it took %d requests", len(asked.seen))
	}
}

func TestSlowDisksStillElectALeader(t *testing.T) {
	const syncTime = 2 * time.Second
	g := five(t)
	g.crash(1)
	g.await("a leader", func() bool {
		leads := false
		for _, n := range g.nodes[1:] {
			n.diskStalls = g.now%syncTime != 0
			leads = leads || n.LeaderTerm() != 0
		}
		return leads
	})
}

func TestCandidatesThatCampaignTogetherDoNotSplitTheVote(t *testing.T) {
	g := five(t)
	term := g.node(1).Term()
	g.crash(1, 5)
	g.suspect(1, 2, 3, 4)
	g.suspect(2, 3) // so that both think that they are first
	if leader := g.leader(2, 3, 4); g.node(leader).LeaderTerm() != term+1 {
		t.Fatalf("it took %d terms", g.node(leader).LeaderTerm()-term)
	}
}

func TestADeafCandidateDoesNotBlockTheOthers(t *testing.T) {
	g := five(t)
	g.intercept(func(p packet) bool { return p.to == 2 })
	g.crash(1)
	g.commit(g.leader(3, 4, 5), "x")
}

func TestTurnsBeginAfterTheLastLeader(t *testing.T) {
	g := five(t)
	g.prefer(4, 5, 1, 2, 3)
	g.run(time.Second)
	g.crash(1)
	if leader := g.leader(2, 3, 4, 5); leader != 2 {
		t.Fatalf("%d leads", leader)
	}
}

func TestUnfitVotersThatAloneHaveTheLogDoNotWaitForTheirTurn(t *testing.T) {
	g := five(t)
	behind := g.isolate(4, 5)
	g.commit(1, "x")
	g.crash(1)
	behind.end()
	g.node(2).host.Fitness, g.node(3).host.Fitness = fitness.Unfit, fitness.Unfit
	if !g.within(2*time.Second, func() bool { return g.node(2).LeaderTerm()+g.node(3).LeaderTerm() != 0 }) {
		t.Error("neither leads")
	}
}
