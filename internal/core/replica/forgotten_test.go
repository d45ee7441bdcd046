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
		returnAfterALoss(t, 0, func(g *group) object.Mark { return g.node(3).Committed() })
	})
	t.Run("the group has had many elections since", func(t *testing.T) {
		returnAfterALoss(t, manyElections, func(g *group) object.Mark { return g.node(3).Committed() })
	})
	t.Run("a later entry tells of the commit", func(t *testing.T) {
		returnAfterALoss(t, 0, func(g *group) object.Mark {
			g.commit(1, "lost too")
			g.run(time.Second)
			return object.Mark{}
		})
	})
}

// manyElections is more than a snapshot can list.
const manyElections = 300

func (g *group) holdElections(count, entriesInEach int) {
	for range count {
		leader := g.leader(g.order...)
		for range entriesInEach {
			g.commit(leader, "missed")
		}
		g.node(leader).StepDown()
	}
}

func returnAfterALoss(t *testing.T, elections int, savedMark func(*group) object.Mark) {
	g := five(t)
	rollBack, before := g.backupAll(), slices.Clone(g.history)
	g.commit(1, "lost")
	g.run(time.Second)
	mark := savedMark(g)
	newer := g.backup(3)
	rollBack()
	g.history = before
	g.holdElections(elections, 1)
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
	t.Run("a few", func(t *testing.T) { missTerms(t, 0, 3) })
	t.Run("many", func(t *testing.T) { missTerms(t, 0, manyElections) })
	t.Run("many, after one that the group no longer lists", func(t *testing.T) { missTerms(t, 1, manyElections) })
}

func missTerms(t *testing.T, attended, missed int) {
	g := five(t)
	g.holdElections(attended, 1)
	g.recovers(g.order...)
	g.recovers(g.order...) // so that its disk knows of a commit in this term
	g.crash(3)
	g.holdElections(missed, 600/missed)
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
