package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

func TestACommitNeedsAMajorityOfDisks(t *testing.T) {
	g := five(t)
	g.crash(4, 5)
	g.node(3).diskStalls = true
	g.node(1).Propose([]byte("x"))
	g.run(500 * time.Millisecond)
	if g.has(1, "x") {
		t.Fatal("an entry that is on two disks has committed")
	}
	g.node(3).diskStalls = false
	g.await("the commit", func() bool { return g.has(1, "x") })
}

func TestProposalsAreNeverForwarded(t *testing.T) {
	g := five(t)
	g.node(2).Propose([]byte("x"))
	g.recovers(1, 2, 3, 4, 5)
	if g.has(1, "x") {
		t.Fatal("a follower's proposal has committed")
	}
}

func TestThePreferredSurvivorTakesOver(t *testing.T) {
	g := five(t)
	g.prefer(1, 4, 5, 2, 3)
	g.crash(1)
	crashed := g.now
	if next := g.leader(2, 3, 4, 5); next != 4 || g.now-crashed > 2*time.Second {
		t.Fatalf("%d took over after %v", next, g.now-crashed)
	}
}

func TestANewLeaderAppliesItsWholeLogFirst(t *testing.T) {
	g := five(t)
	g.commit(1, "x")
	g.crash(1) // before anyone else knows of the commit
	g.await("a leader with its log applied", func() bool { return g.node(2).LeaderTerm() != 0 })
	if !g.has(2, "x") {
		t.Fatal("the new leader serves without a committed entry")
	}
}

func TestAFollowerFarBehindGetsASnapshot(t *testing.T) {
	g := five(t)
	g.crash(5)
	g.run(2 * time.Second)
	for i := range 500 {
		g.commit(1, fmt.Sprint(i))
	}
	if kept := len(g.node(1).disk.Entries); kept >= 500 {
		t.Errorf("the disk still has %d entries", kept)
	}
	snapshots := g.watch(func(p packet) bool { return p.is(raftpb.MsgSnap) })
	g.start(5)
	g.recovers(1, 2, 3, 4, 5)
	if len(snapshots.seen) != 1 {
		t.Errorf("%d snapshots were sent", len(snapshots.seen))
	}
	g.restart(1, 2, 3, 4, 5)
	g.recovers(1, 2, 3, 4, 5)
}

func TestAFollowerThatStallsAfterItsSnapshotNeedsNoOther(t *testing.T) {
	g := five(t)
	write := func() {
		for range 400 {
			g.commit(1, fmt.Sprint(len(g.history)))
		}
	}
	g.crash(5)
	g.run(2 * time.Second)
	write()
	snapshots := g.watch(func(p packet) bool { return p.is(raftpb.MsgSnap) })
	g.start(5)
	g.recovers(1, 2, 3, 4, 5)
	stall := g.isolate(5)
	write()
	stall.end()
	g.recovers(1, 2, 3, 4, 5)
	if len(snapshots.seen) != 1 {
		t.Errorf("%d snapshots were sent", len(snapshots.seen))
	}
}

// A start has the log in memory beside the state.
func TestALogIsCheckpointedBeforeItOutgrowsHalfOfTheState(t *testing.T) {
	g := five(t)
	g.commit(1, ballast)
	const entryBytes = 16 << 10
	longest := 0
	for i := range 2 * ballastBytes / entryBytes {
		g.commit(1, fmt.Sprintf("%*d", entryBytes, i))
		longest = max(longest, len(g.node(1).disk.Entries)*entryBytes)
	}
	if longest < ballastBytes/3 || longest > ballastBytes*2/3 {
		t.Errorf("the log grew to %d bytes, beside a state of %d", longest, ballastBytes)
	}
}

func TestWallIsTheMedianOfTheClocks(t *testing.T) {
	g := five(t)
	const year = 365 * 24 * time.Hour
	g.node(1).wallError, g.node(2).wallError, g.node(3).wallError = year, year, -year
	g.run(time.Second)
	if wall, known := g.node(1).Wall(); !known || (time.Duration(wall-object.Millis(g.now.Milliseconds()))*time.Millisecond).Abs() > time.Second {
		t.Errorf("Wall() = %v, %v at %v", wall, known, g.now)
	}
	g.isolate(1, 2)
	g.run(1500 * time.Millisecond)
	if wall, known := g.node(1).Wall(); known {
		t.Errorf("two clocks of five were enough for %v", wall)
	}
}

// votersOverTime replays the changes of members on a disk.
func (g *group) votersOverTime(n id) (sets [][]id, joint bool) {
	sets = [][]id{g.node(n).disk.Snapshot.Config.Voters}
	for _, e := range g.node(n).disk.Entries {
		var change raftpb.ConfChangeV2
		if !e.Config {
			continue
		} else if err := proto.Unmarshal(e.Data, &change); err != nil {
			g.Fatal(err)
		}
		voters := slices.Clone(sets[len(sets)-1])
		for _, c := range change.GetChanges() {
			voters = slices.DeleteFunc(voters, func(v id) bool { return v == id(c.GetNodeId()) })
			if c.GetType() == raftpb.ConfChangeAddNode {
				voters = append(voters, id(c.GetNodeId()))
			}
		}
		slices.Sort(voters)
		sets, joint = append(sets, voters), change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit
	}
	return slices.CompactFunc(sets, slices.Equal), joint
}

// reconfigure has whoever leads work toward some voters, until it is done.
func (g *group) reconfigure(voters []id, done func() bool) {
	g.Helper()
	g.await("the change of voters", func() bool {
		for _, n := range g.nodes {
			if n.Group != nil && !done() {
				n.Reconfigure(replica.Plan{Voters: voters})
			}
		}
		return done()
	})
}

func (g *group) consistsOf(voters []id) func() bool {
	return func() bool {
		return slices.ContainsFunc(g.nodes, func(n *node) bool {
			return n.Group != nil && n.Leased() && !n.Health().Changing && slices.Equal(n.Health().Members, voters)
		})
	}
}

func TestVotersAreSwappedInOneStep(t *testing.T) {
	g := five(t)
	next := []id{2, 3, 4, 6, 7} // without the leader
	g.reconfigure(next, g.consistsOf(next))
	if sets, _ := g.votersOverTime(2); len(sets) != 2 {
		t.Fatalf("the voters were %v in turn", sets)
	}
	g.crash(1, 5, 2, 3)
	g.recovers(4, 6, 7)
}

func TestANewcomerThatIsSilentNeverVotes(t *testing.T) {
	g := five(t)
	g.crash(6)
	end := g.now + 10*time.Second
	g.reconfigure([]id{1, 2, 3, 4, 6}, func() bool { return g.now > end })
	if sets, _ := g.votersOverTime(1); len(sets) != 1 {
		t.Fatalf("the voters were %v in turn", sets)
	}
	g.reconfigure([]id{1, 2, 3, 4, 7}, g.consistsOf([]id{1, 2, 3, 4, 7}))
}

// A shelf's leader encodes every entry into one buffer, and Raft does not promise to copy it.
func TestAProposalsBufferMayBeUsedAgainAtOnce(t *testing.T) {
	g := five(t)
	buffer := []byte("one")
	g.node(1).Propose(buffer)
	copy(buffer, "two")
	g.node(1).Propose(buffer)
	clear(buffer)
	g.restart(5)
	g.recovers(1, 2, 3, 4, 5)
	if !slices.Equal(g.history, []string{"first", "one", "two", "last"}) {
		t.Fatalf("the log has %q", g.history)
	}
}

func TestOnlyALeaderKeepsOldEntriesInMemory(t *testing.T) {
	g := five(t)
	g.commit(1, string(make([]byte, 2000)))
	g.run(10 * time.Second)
	if leader, follower := g.node(1).Memory(), g.node(2).Memory(); leader < 2000 || follower > 100 {
		t.Errorf("the leader keeps %d bytes, and a follower %d", leader, follower)
	}
}

func TestASuccessorHasTheEntriesThatOthersMissedJustBeforeALongOutage(t *testing.T) {
	g := five(t)
	cut := g.isolate(5)
	g.commit(1, "missed")
	g.run(2 * time.Second)
	g.crash(1)
	outage := g.intercept(func(packet) bool { return true })
	g.run(20 * time.Second)
	snapshots := g.watch(func(p packet) bool { return p.is(raftpb.MsgSnap) })
	outage.end()
	cut.end()
	g.recovers(2, 3, 4, 5)
	if len(snapshots.seen) > 0 {
		t.Error("a snapshot was sent")
	}
}
