package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// As TestAReplicaOfAForgottenTermSetsItsLogAside, but the leader's log no longer reaches back to where they differ.
func TestAReplicaOfAForgottenTermSetsItsLogAsideBeforeASnapshot(t *testing.T) {
	t.Run("its proxy's mark tells of the commit", func(t *testing.T) {
		returnAfterALoss(t, func(g *group) object.Mark { return g.node(3).Committed() })
	})
	t.Run("a later entry tells of the commit", func(t *testing.T) {
		returnAfterALoss(t, func(g *group) object.Mark {
			g.commit(1, "lost too")
			g.run(time.Second)
			return object.Mark{}
		})
	})
}

func returnAfterALoss(t *testing.T, savedMark func(*group) object.Mark) {
	g := five(t)
	rollBack, before := g.backupAll(), slices.Clone(g.history)
	g.commit(1, "lost")
	g.run(time.Second)
	mark := savedMark(g)
	newer := g.backup(3)
	rollBack()
	g.history = before
	for range 500 {
		g.commit(g.leader(g.order...), "since")
	}
	g.run(10 * time.Second)
	g.witness.mark = mark
	newer()
	g.witness.mark = object.Mark{}
	g.node(3).applied = &journal{} // hides what it applies, to which the harness would object
	g.recovers(1, 2, 4, 5)
	g.await("it to catch up", func() bool { return g.node(3).Committed() == g.node(g.leader(g.order...)).Committed() })
	if g.node(3).aside == nil {
		t.Error("the only copy of the entry is gone, and no log was set aside")
	}
}

func TestAReplicaThatMerelyMissedSomeTermsSetsNothingAside(t *testing.T) {
	g := five(t)
	g.crash(3)
	for range 3 {
		leader := g.leader(g.order...)
		for range 200 {
			g.commit(leader, "missed")
		}
		g.node(leader).StepDown()
	}
	g.run(10 * time.Second)
	snapshots := g.watch(func(p packet) bool { return p.Snapshot != nil })
	g.start(3)
	g.recovers(g.order...)
	if len(snapshots.seen) == 0 || g.node(3).aside != nil {
		t.Errorf("it was sent %d snapshots, and has set aside %v", len(snapshots.seen), g.node(3).aside)
	}
}

func TestALateRejectionOfARestartedReplicaForcesNoElection(t *testing.T) {
	g := five(t)
	g.crash(3)
	g.commit(1, "missed")
	rejections := g.watch(func(p packet) bool { return p.from == 3 && p.Reject && p.Unsure != 0 })
	g.start(3)
	g.recovers(g.order...)
	if len(rejections.seen) == 0 {
		t.Fatal("it has rejected nothing")
	}
	term := g.node(1).Term()
	g.deliver(1, rejections.seen)
	g.recovers(g.order...)
	if now := g.node(1).Term(); now != term {
		t.Errorf("the term has gone from %d to %d", term, now)
	}
}
