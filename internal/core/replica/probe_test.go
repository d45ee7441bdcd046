package replica_test

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Bug 1264. A narrow link delivers the answers to many heartbeats while a probe is on its way.
func TestALargeProbeIsRepeatedOnlyOnceALaterHeartbeatIsAnswered(t *testing.T) {
	g := five(t)
	large := strings.Repeat("x", 60_000)
	late := g.intercept(func(p packet) bool { return p.from == 3 && p.is(raftpb.MsgHeartbeatResp) })
	copies := g.intercept(func(p packet) bool { return p.to == 3 && len(p.Entries) > 0 && string(p.Entries[0].Data) == large })
	g.run(800 * time.Millisecond)
	g.commit(1, large)
	g.run(100 * time.Millisecond)
	g.commit(1, "next")
	g.await("the probe", func() bool { return len(copies.seen) == 2 })
	for _, answer := range late.seen {
		g.deliver(1, []packet{answer})
		g.step()
	}
	if g.run(100 * time.Millisecond); len(copies.seen) > 2 {
		t.Errorf("the probe has been sent %d times", len(copies.seen)-1)
	}
	late.end()
	copies.end()
	g.await("it has caught up", func() bool { return g.has(3, "next") })
}
