package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/replica"
)

// lastVoter has 1 propose an entry that reaches 2 and 3, of which it hears only from 2.
func (g *group) lastVoter() (term, index uint64) {
	g.intercept(func(p packet) bool { return p.from == 3 && p.is(raftpb.MsgAppResp) || p.to > 3 && len(p.Entries) > 0 })
	g.node(1).Propose([]byte("entry"))
	index = g.node(1).SendNow([]id{2, 3})
	g.run(50 * time.Millisecond)
	return g.node(1).Term(), index
}

func TestTheLastVoterOfAQuorumCanCommit(t *testing.T) {
	g := five(t)
	term, index := g.lastVoter()
	if g.node(1).Decisive(2, index) || !g.node(1).Decisive(3, index) || g.node(1).Decisive(6, index) {
		t.Fatal("only a voter that has not been counted is decisive")
	}
	if committed, possible := g.node(4).Decide(term, index); committed || !possible {
		t.Fatal("a voter without the entry should wait for it")
	}
	if committed, _ := g.node(3).Decide(term, index); !committed || !g.has(3, "entry") || g.has(1, "entry") {
		t.Fatal("the third voter should know of the commit before its leader")
	}
	g.crash(1, 2)
	g.filters = nil
	g.recovers(3, 4, 5)
}

func TestAnUnsureVoterDecidesNothing(t *testing.T) {
	g := five(t)
	g.restart(3)
	g.intercept(func(p packet) bool { return p.to == 3 && p.Rejoin.For != 0 })
	term, index := g.lastVoter()
	if committed, _ := g.node(3).Decide(term, index); committed {
		t.Fatal("two sure voters and an unsure one committed an entry")
	}
}

func TestAnUnsureAcknowledgementMakesNobodyDecisive(t *testing.T) {
	g := five(t)
	g.restart(2)
	g.intercept(func(p packet) bool { return p.to == 2 && p.Rejoin.For != 0 })
	if _, index := g.lastVoter(); g.node(1).Decisive(3, index) {
		t.Fatal("an unsure voter was counted toward three")
	}
}

// The later leader has put another entry at that index.
func TestAVoterDecidesOnlyForItsPresentLeader(t *testing.T) {
	g := five(t)
	g.isolate(1, 2)
	g.node(1).Propose([]byte("entry"))
	term, index := g.node(1).Term(), g.node(1).SendNow([]id{2, 3})
	g.commit(g.leader(3), "another")
	if committed, possible := g.node(4).Decide(term, index); committed || possible {
		t.Fatal("a voter took a later leader's entry for the one that it was asked about")
	}
}

func TestNobodyIsDecisiveWhileVotersChange(t *testing.T) {
	g := five(t)
	wanted := []id{1, 4, 5, 6, 7}
	g.await("the newcomers", func() bool {
		if len(g.node(1).Health().Members) == 7 {
			return true
		}
		g.node(1).Reconfigure(replica.Plan{Voters: wanted})
		return false
	})
	g.run(2 * time.Second)
	g.node(1).Reconfigure(replica.Plan{Voters: wanted}) // an empty entry
	g.run(time.Second)
	g.intercept(func(p packet) bool { return p.from == 3 && p.is(raftpb.MsgAppResp) || p.to > 3 && len(p.Entries) > 0 })
	g.node(1).Reconfigure(replica.Plan{Voters: wanted})
	if _, index := g.lastVoter(); g.node(1).Decisive(3, index) {
		t.Fatal("three of the old voters were to commit an entry that follows a change of voters")
	}
}
