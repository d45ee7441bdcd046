package replica_test

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/replica"
)

// The voters that have just been sent an entry are asked a moment later than the others, who may be a quorum and quick.
func TestAllVotersAreAskedThoughAQuorumHasAnsweredAlready(t *testing.T) {
	g := five(t)
	leader := g.node(g.leader(1, 2, 3, 4, 5))
	g.run(20 * replica.TickEvery)
	heartbeats := g.watch(func(p packet) bool { return p.from == leader.host.Self })
	g.await("a heartbeat", func() bool { return len(heartbeats.seen) > 0 })
	g.commit(leader.host.Self, "to all")

	leader.Propose([]byte("to the fastest quorum"))
	leader.Advance()
	stamp := leader.AskAll()
	for leader.Advance(); len(g.flying) > 0; g.flying = g.flying[1:] { // in no time
		p := g.flying[0]
		g.node(p.to).Receive(p.from, p.Message)
		g.node(p.to).Advance()
	}
	g.run(3 * hop)
	if heard := leader.HeardAll(func(id) bool { return false }); heard < stamp {
		t.Errorf("all voters have echoed %v, but they were asked for %v", heard, stamp)
	}
}
