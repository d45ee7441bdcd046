package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/fitness"
)

func TestTheSuccessorIsTheFirstVoterWithRoom(t *testing.T) {
	for name, c := range map[string]struct {
		levels [5]fitness.Level
		full   [5]bool
		mustGo bool
		want   id
	}{
		"first":           {want: 5},
		"fit":             {levels: [5]fitness.Level{4: fitness.Probation}, want: 4},
		"not full":        {levels: [5]fitness.Level{4: fitness.Unfit}, full: [5]bool{3: true}, want: 3},
		"nobody is fit":   {levels: [5]fitness.Level{0, fitness.Probation, fitness.Unfit, fitness.Unfit, fitness.Unfit}, want: 1},
		"all are full":    {full: [5]bool{true, true, true, true, true}, want: 1},
		"it must go":      {full: [5]bool{3: true, 4: true}, mustGo: true, want: 3},
		"to a full voter": {levels: [5]fitness.Level{4: fitness.Unfit}, full: [5]bool{true, true, true, true, true}, mustGo: true, want: 4},
	} {
		t.Run(name, func(t *testing.T) {
			g := five(t)
			for i, n := range g.nodes[:5] {
				n.host.Fitness = c.levels[i]
				n.host.Full = c.full[i]
			}
			g.run(2 * time.Second)
			yield := g.node(1).YieldIfRoom
			if c.mustGo {
				yield = g.node(1).Yield
			}
			yield([]id{5, 4, 3, 2})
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

func TestLeadershipDoesNotReturnToAVoterThatIsFull(t *testing.T) {
	g := five(t)
	g.node(2).host.Full = true
	g.run(3 * time.Second)
	g.node(1).Return([]id{2})
	if !g.node(1).Serving() {
		t.Fatal("it began a handover")
	}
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
