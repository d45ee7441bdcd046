package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (g *group) backupAll() (rollBack func()) {
	var copies []func()
	for _, n := range g.order {
		copies = append(copies, g.backup(n))
	}
	return func() {
		for _, restore := range copies {
			restore()
		}
	}
}

func TestFiveOldDisksElectNoLeaderThatAWitnessRefutes(t *testing.T) {
	g := five(t)
	rollBack := g.backupAll()
	g.commit(1, "confirmed")
	g.witness = witness{mark: g.node(1).Committed(), silent: true}
	newer := g.backup(1)
	rollBack()
	g.staysLeaderless()
	g.witness.silent = false
	g.staysLeaderless()
	for _, n := range g.order {
		g.node(n).ConfirmDisk()
	}
	g.staysLeaderless()
	newer()
	g.recovers(1, 2, 3, 4, 5)
}

// It all happens before the first leader has given up.
func TestALeaderCountsNoOldDisksThatHaveForgottenItsSuccessor(t *testing.T) {
	g := five(t)
	older := []func(){g.backup(3), g.backup(4), g.backup(5)}
	cut := g.isolate(1, 2)
	successor := g.leader(3, 4, 5)
	g.commit(successor, "confirmed")
	g.witness.mark = g.node(successor).Committed()
	for _, rollBack := range older {
		rollBack()
	}
	if g.node(1).LeaderTerm() == 0 {
		t.Fatal("the first leader has stepped down too soon for this test")
	}
	cut.end()
	g.node(1).Propose([]byte("in its place"))
	g.staysLeaderless()
	if g.has(1, "in its place") {
		t.Error("the deposed leader has committed")
	}
}

// Here no witness knows of the successor, but its voters can tell that their files are copies.
func TestALeaderCountsNoCopiedFilesThatHaveForgottenItsSuccessor(t *testing.T) {
	g := five(t)
	older := map[id]func(){3: g.backup(3), 4: g.backup(4), 5: g.backup(5)}
	cut := g.isolate(1, 2)
	g.commit(g.leader(3, 4, 5), "confirmed")
	for _, n := range []id{3, 4, 5} {
		g.node(n).onCopy = true
		older[n]()
	}
	if g.node(1).LeaderTerm() == 0 {
		t.Fatal("the first leader has stepped down too soon for this test")
	}
	cut.end()
	g.node(1).Propose([]byte("in its place"))
	g.staysLeaderless()
	if g.has(1, "in its place") {
		t.Error("the deposed leader has committed")
	}
}

// Nobody outside knew of the entry, so the group goes on without it. Then the one disk that has it returns.
func TestAReplicaOfAForgottenTermSetsItsLogAside(t *testing.T) {
	for _, later := range []int{0, 1, 50} {
		t.Run(fmt.Sprint(later, " entries later"), func(t *testing.T) {
			g := five(t)
			rollBack, before := g.backupAll(), slices.Clone(g.history)
			for _, entry := range []string{"lost", "lost too", "and this"} {
				g.commit(1, entry)
			}
			g.run(time.Second)
			newer := g.backup(3)
			rollBack()
			g.history = before
			for range later {
				g.commit(g.leader(g.order...), "since")
			}
			g.run(10 * time.Second)
			newer()
			g.node(3).applied = &journal{} // hides what it applies, to which the harness would object
			g.recovers(1, 2, 4, 5)
			kept := g.node(3).aside
			if kept == nil {
				t.Fatal("no log was set aside")
			}
			var state journal
			if err := state.Restore(kept.Snapshot); err != nil || !slices.Contains(state, "lost too") {
				t.Errorf("the log that was set aside has %q: %v", state, err)
			}
			g.await("it to catch up", func() bool { return g.node(3).Committed() == g.node(g.leader(g.order...)).Committed() })
		})
	}
}
