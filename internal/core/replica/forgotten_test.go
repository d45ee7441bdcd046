package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/knownbug"
)

// As TestAReplicaOfAForgottenTermSetsItsLogAside, but the leader's log no longer reaches back to where they differ.
func TestAReplicaOfAForgottenTermSetsItsLogAsideBeforeASnapshot(t *testing.T) {
	if knownbug.Fails(t, 1316, "the only copy of the entry is gone") {
		return
	}
	g := five(t)
	rollBack, before := g.backupAll(), slices.Clone(g.history)
	g.commit(1, "lost")
	g.run(time.Second)
	newer := g.backup(3)
	rollBack()
	g.history = before
	for range 500 {
		g.commit(g.leader(g.order...), "since")
	}
	g.run(10 * time.Second)
	newer()
	g.node(3).applied = &journal{} // hides what it applies, to which the harness would object
	g.recovers(1, 2, 4, 5)
	g.await("it to catch up", func() bool { return g.node(3).Committed() == g.node(g.leader(g.order...)).Committed() })
	if g.node(3).aside == nil {
		t.Error("the only copy of the entry is gone, and no log was set aside")
	}
}
