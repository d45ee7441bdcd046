package replica_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// These are about Wall itself, by which recoveries, tokens and receipts go. A call's check of the time would hide its faults.

// expectWall insists for a while that the leader tells the true time, which is ahead of the monotonic clock by some span, or none.
func (g *group) expectWall(ahead, during time.Duration) {
	g.Helper()
	for end := g.now + during; g.now < end; {
		g.step()
		wall, known := g.node(1).Wall()
		if off := time.Duration(wall-object.Millis((g.now+ahead).Milliseconds())) * time.Millisecond; known && off.Abs() > time.Second {
			g.Fatalf("the time is off by %v", off)
		}
	}
}

// freeze makes it seem that all machines were frozen for a span, which their wall clocks show.
func (g *group) freeze(span time.Duration) {
	leader := g.node(1).host
	leader.Skips.Note(leader.Wall, leader.Now)
	leader.Skips.Note(leader.Wall+object.Millis(span.Milliseconds()), leader.Now)
	for _, n := range g.nodes {
		n.wallError += span
	}
}

func TestWallDoesNotGoByReadingsFromBeforeAFreeze(t *testing.T) {
	g := five(t)
	g.freeze(10 * time.Second)
	g.expectWall(10*time.Second, time.Second)
	if _, known := g.node(1).Wall(); !known {
		t.Error("the time is still not known")
	}
}

// Two of the three clocks that the leader hears are slow. If that is by the length of a freeze, they agree with the time as last known.
func TestWallDoesNotGoByTwoSlowClocksOfABareQuorum(t *testing.T) {
	for name, frozenFor := range map[string]time.Duration{"without a freeze": 0, "after a freeze": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			g := five(t)
			g.node(2).wallError, g.node(3).wallError = -10*time.Second, -10*time.Second
			g.run(time.Second)
			g.isolate(4, 5)
			g.freeze(frozenFor)
			g.expectWall(frozenFor, 2*time.Second)
		})
	}
}

// The fast clock lies between the time as last known and the leader's, and so agrees with both.
func TestWallIsNotEarlyWithTwoFastClocksOfABareQuorum(t *testing.T) {
	g := five(t)
	g.node(2).wallError = 1900 * time.Millisecond
	g.run(time.Second)
	g.isolate(4, 5)
	g.run(1300 * time.Millisecond)
	leader := g.node(1)
	leader.host.Skips.Note(leader.host.Wall, leader.host.Now)
	leader.host.Skips.Note(leader.host.Wall+3000, leader.host.Now)
	leader.wallError = 3 * time.Second
	g.expectWall(0, 2*time.Second)
}

func TestAFollowerTellsATimeThatWasPutBackFromOneThatWentAhead(t *testing.T) {
	g := five(t)
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		g.run(time.Second)
		before := g.now
		for _, n := range g.nodes {
			n.wallError += step
		}
		g.run(time.Second)
		for _, id := range []object.ProxyID{1, 2} {
			if got := g.node(id).SetBackSince(before); got != (step < 0) {
				t.Errorf("after a step of %v, replica %d says %v", step, id, got)
			}
		}
	}
}

func TestALeaderDoesNotPassOnItsTimeFromBeforeAFreeze(t *testing.T) {
	g := five(t)
	g.run(time.Second)
	_, before := g.node(1).Epoch()
	g.freeze(10 * time.Second)
	if _, after := g.node(1).Epoch(); !before || after {
		t.Errorf("the time is known before the freeze: %v, and after it: %v", before, after)
	}
}

// expectEpoch insists that a replica knows its group's time, and that this is the true one.
func (g *group) expectEpoch(n id) {
	g.Helper()
	epoch, known := g.node(n).Epoch()
	if off := time.Duration(epoch) * time.Millisecond; !known || off.Abs() > time.Second {
		g.Fatalf("replica %d knows the time: %t, and is off by %v", n, known, off)
	}
}

func TestTwoClocksOfABareQuorumThatCreepAwayLeaveTheGroupsTimeBehind(t *testing.T) {
	for name, step := range map[string]time.Duration{"fast": 200 * time.Millisecond, "slow": -200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			g := five(t)
			g.run(time.Minute) // so that no clock shows a time before zero
			g.isolate(4, 5)
			for range 50 {
				g.node(2).wallError += step
				g.node(3).wallError += step
				g.run(100 * time.Millisecond)
			}
			g.expectEpoch(1)
		})
	}
}

func TestAFollowerLearnsTheTimeFromItsLeaderAndNotFromLateCopies(t *testing.T) {
	g := five(t)
	old := g.watch(func(p packet) bool { return p.from == 1 && p.to == 2 })
	g.run(time.Second)
	old.end()
	g.run(5 * time.Second)
	for range 15 {
		g.deliver(2, old.seen)
		g.step()
		g.expectEpoch(2)
	}
}
