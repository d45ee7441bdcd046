package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/fitness"
)

// From 1, proxy 2 is nearest, and 3 and 4 are equally far.
func TestTheSuccessorIsFitThenTheNearestThenTheLeastLoaded(t *testing.T) {
	for name, c := range map[string]struct {
		levels [5]fitness.Level
		loads  [5]fitness.Load
		want   id
	}{
		"nearest":       {loads: [5]fitness.Load{0, 90}, want: 2},
		"fit":           {levels: [5]fitness.Level{0, fitness.Probation}, want: 4},
		"least loaded":  {levels: [5]fitness.Level{0, fitness.Unfit}, loads: [5]fitness.Load{0, 0, 30, 80}, want: 3},
		"nobody is fit": {levels: [5]fitness.Level{0, fitness.Probation, fitness.Unfit, fitness.Unfit, fitness.Unfit}, want: 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := five(t)
			for i, n := range g.nodes[:5] {
				n.host.Fitness = c.levels[i]
				n.host.Load = c.loads[i]
			}
			g.run(2 * time.Second)
			g.node(1).YieldToFit([]id{5, 4, 3, 2})
			g.run(time.Second)
			if !g.node(c.want).Leased() {
				t.Errorf("%d leads", g.node(1).Leader())
			}
		})
	}
}

func TestLeadershipDoesNotReturnToAVoterOnProbation(t *testing.T) {
	g := five(t)
	g.node(2).host.Fitness = fitness.Probation
	g.run(3 * time.Second)
	g.node(1).Return([]id{2})
	if !g.node(1).Serving() {
		t.Fatal("it began a handover")
	}
	g.node(2).host.Fitness = fitness.Fit
	g.run(time.Second)
	g.node(1).Return([]id{2})
	g.leader(2)
}

func TestAnUnfitReplicaCampaignsLast(t *testing.T) {
	g := five(t)
	g.node(2).host.Fitness = fitness.Unfit
	g.crash(1)
	if leader := g.leader(2, 3, 4, 5); leader != 3 {
		t.Errorf("%d leads", leader)
	}
}

func TestALeaderThatHearsAcknowledgementsLateStillHandsOver(t *testing.T) {
	g := five(t)
	g.intercept(func(p packet) bool { return p.to == 1 && p.is(raftpb.MsgAppResp) })
	g.node(1).Propose([]byte("x"))
	g.node(1).Yield([]id{3})
	g.run(700 * time.Millisecond)
	if !g.node(3).Planned() || !g.has(3, "x") {
		t.Fatal("the transferee has not taken over")
	}
}
