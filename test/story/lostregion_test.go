package story_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The lost proxies have been removed, so they can have decided nothing since. The restarts are graceful, a minute apart, and on the proxies' own disks.
func TestARollingRestartLongAfterARegionWasLostNeedsNoOperator(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, c := range []struct {
		lost    string
		version format.Version
	}{{"osaka", format.Newest}, {"tokyo", format.Newest}, {"seoul", format.Newest}, {"osaka", format.Oldest}} {
		lost := c.lost
		t.Run(fmt.Sprint(lost, " at version ", c.version), func(t *testing.T) {
			t.Parallel()
			s := story.SizedAt(t, c.version, 3, 3)
			keys, _ := objectOnEveryShelf(s)
			for _, m := range s.In(lost) {
				m.Kill()
			}
			survivors := slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return m.Region == lost })
			at := survivors[0].Name
			s.Advance(2 * time.Minute)
			for _, m := range s.In(lost) {
				mustRemove(s, at, m.Name)
			}
			s.Advance(8 * time.Minute)
			if refused := countRefused(s, at, keys); refused > 0 {
				t.Fatalf("%d objects are refused after the loss of one region", refused)
			}
			for _, shelf := range s.Atlas().Shelves {
				if alive := slices.DeleteFunc(votersOf(s, shelf.ID), func(m *sim.Machine) bool { return m.Region == lost }); !shelf.Ended() && len(alive) < 4 {
					t.Errorf("shelf %d is left with %v", shelf.ID, alive)
				}
			}
			for _, m := range survivors {
				m.StepAside()
				s.Advance(3 * time.Second)
				m.Crash()
				m.Restart()
				s.Advance(time.Minute)
			}
			s.Advance(5 * time.Minute)
			if refused := countRefused(s, at, keys); refused > 0 {
				t.Errorf("five minutes after a rolling restart, %d of %d objects are refused, with six proxies up on their own disks", refused, len(keys))
			}
		})
	}
}

// A region dies in two steps. In between, its survivors are planned as voters in place of its dead, but they die before they vote.
func TestAShelfGetsAFourthVoterThoughItsRegionDiesPiecemeal(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 4)
	key, id := s.Create("osaka-2"), s.Shelf("osaka-2")
	first := votersOf(s, id)[2:4]
	for _, m := range first {
		m.Kill()
	}
	story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
		return l.Message.Group == replica.GroupID(id) && l.To.Region == first[0].Region
	})
	s.Await("newcomers", func() bool {
		return !slices.ContainsFunc(votersOf(s, id), func(m *sim.Machine) bool { return !m.Running() })
	})
	for _, m := range s.In(first[0].Region) {
		m.Kill()
	}
	s.Advance(2 * time.Minute)
	restartAfter(s, time.Second, s.Machine("osaka-2"))
	s.Advance(time.Minute)
	s.Expect("osaka-1", key, "0")
}

// Three unsure voters are left of some shelves. They would look the same if one of them were old, and a write had been
// on it and on the two that were erased. So those shelves wait for an operator, whose word is enough and loses nothing.
func TestAPowerCutThatErasesOneRegion(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	story.Run(t, func(s *story.Stage) {
		keys, _ := objectOnEveryShelf(s)
		cutPowerErasing(s, "tokyo", func() {})
		s.Advance(10 * time.Minute)
		obey(t, s, findOutages(s)[0])
		s.Advance(50 * time.Second)
		if refused := countRefused(s, "osaka-1", keys); refused > 0 {
			t.Errorf("after ten minutes, %d of %d objects are refused, though three intact disks have each", refused, len(keys))
		}
	})
}

func cutPowerErasing(s *story.Stage, region string, meanwhile func()) {
	for _, m := range s.Machines() {
		m.Crash()
	}
	meanwhile()
	for _, m := range s.Machines() {
		if m.Region != region {
			m.Restart()
		}
	}
	for _, m := range s.In(region) {
		m.Wipe()
		m.Restart()
	}
}

// In the second run a write is confirmed, and its one disk outside Tokyo goes back. The survivors' logs are the same in both, so neither may serve.
func TestNothingShowsWhetherAPowerCutThatErasedARegionLostAWrite(t *testing.T) {
	t.Parallel()
	play := func(written bool) (logs []object.Mark) {
		s := story.Sized(t, 3, 2)
		key, id := s.Create("tokyo-2"), s.Shelf("tokyo-2")
		voters := votersOf(s, id)
		s.Advance(5 * time.Second)
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(id) && slices.Contains(voters[3:], l.To)
		})
		restore := func() {}
		if written {
			restore = voters[2].Backup()
			s.MustPut("tokyo-2", key, "1")
		}
		cutPowerErasing(s, "tokyo", restore)
		expectNeverStale(s, voters[2].Name, key, time.Minute)
		for _, m := range voters[2:] {
			groups := m.Core().Stats().Groups
			r := groups[slices.IndexFunc(groups, func(r node.ReplicaState) bool { return r.ID == id })]
			if logs = append(logs, r.Last); r.Refuted {
				t.Fatalf("%s has heard of the write", m)
			}
		}
		return logs
	}
	if without, with := play(false), play(true); !slices.Equal(without, with) {
		t.Errorf("the logs end at %v without the write, and at %v with it", without, with)
	}
}

func TestAPowerCutEndsByItselfLongAfterALostRegionWasRemoved(t *testing.T) {
	t.Parallel()
	restartLongAfterARemoval(t, 2, "osaka", "seoul")
}

// No proxy is free to be a further voter.
func TestOneRestartEndsByItselfLongAfterOneOfThreeProxiesWasRemoved(t *testing.T) {
	t.Parallel()
	restartLongAfterARemoval(t, 1, "seoul")
}

func restartLongAfterARemoval(t *testing.T, perRegion int, restarted ...string) {
	s := story.Sized(t, 3, perRegion)
	keys, _ := objectOnEveryShelf(s)
	loseAtOnce(s, "tokyo")
	s.Advance(30 * time.Second)
	for _, m := range s.In("tokyo") {
		mustRemove(s, "osaka-1", m.Name)
	}
	s.Advance(2 * time.Minute)
	restartAfter(s, time.Second, slices.DeleteFunc(running(s), func(m *sim.Machine) bool { return !slices.Contains(restarted, m.Region) })...)
	s.Advance(time.Minute)
	if refused := countRefused(s, "osaka-1", keys); refused > 0 {
		t.Errorf("%d of %d objects are refused, though every member is back", refused, len(keys))
	}
}

// Seoul is away for long enough to leave the roll, on which Tokyo must not then have half of the votes.
func TestTwoRegionsGoOnThoughOneWasAwayWhenTheThirdWasLost(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 3)
	keys, _ := objectOnEveryShelf(s)
	heal := s.Isolate(s.In("seoul")...)
	s.Advance(20 * time.Second)
	for _, m := range s.In("tokyo") {
		m.Kill()
	}
	heal()
	s.Advance(time.Minute)
	if refused := countRefused(s, "osaka-1", keys); refused > 0 {
		t.Errorf("%d of %d objects are refused, with two regions of three up: %+v", refused, len(keys), findOutages(s))
	}
}

// Two live voters of three could not bear a restart. So each shelf has five places until the region is back.
func TestWithThreeReplicasARestartAfterARegionIsLostStopsNothing(t *testing.T) {
	t.Parallel()
	s := withThreeReplicas(t, 0)
	keys, shelves := objectOnEveryShelf(s)
	loseAtOnce(s, "tokyo")
	s.Advance(30 * time.Second)
	for _, m := range running(s) {
		restartAfter(s, time.Second, m)
		s.Advance(10 * time.Second)
		if refused := countRefused(s, "osaka-1", keys); refused > 0 {
			t.Fatalf("after the restart of %s, %d of %d objects are refused", m, refused, len(keys))
		}
	}
	for _, m := range s.In("tokyo") {
		m.Restart()
	}
	s.Advance(10 * time.Second)
	s.MustSettle()
	for _, id := range shelves {
		if voters := votersOf(s, id); !s.Atlas().Shelf(id).Ended() && len(voters) != 3 {
			t.Errorf("with all regions back, shelf %d has the voters %v", id, voters)
		}
	}
}

// Twice the replicas would have the survivors refuse writes, which is worse than that a restart must wait.
func TestSpareVotersAfterARegionIsLostTakeOnlySpareMemory(t *testing.T) {
	t.Parallel()
	s := withThreeReplicas(t, 0)
	keys, shelves := objectOnEveryShelf(s)
	for _, key := range keys {
		s.MustPut("osaka-1", key, strconv.Quote(strings.Repeat("x", 100_000)))
	}
	for _, m := range s.Machines() {
		m.SetMemory(600_000)
	}
	s.Advance(5 * time.Second)
	votes := func() map[*sim.Machine]int {
		counts := map[*sim.Machine]int{}
		for _, id := range shelves {
			for _, m := range votersOf(s, id) {
				counts[m]++
			}
		}
		return counts
	}
	before := votes()
	loseAtOnce(s, "tokyo")
	s.Advance(30 * time.Second)
	for m, after := range votes() {
		if after > max(before[m], 3) {
			t.Errorf("%s can spare memory for three shelves, and has gone from %d to %d", m, before[m], after)
		}
	}
}

// The spare voters come while the shelves are empty. Each survivor has room for half of what follows, and not for all.
func TestSpareVotersAfterARegionIsLostGiveWayToData(t *testing.T) {
	t.Parallel()
	s := withThreeReplicas(t, 32<<10) // logs are then as small a part of the share as on a real proxy
	for _, m := range s.Machines() {
		m.SetMemory(8_000_000)
	}
	loseAtOnce(s, "tokyo")
	s.Advance(30 * time.Second)
	for range 18 {
		for _, m := range running(s) {
			s.MustPut(m.Name, s.Create(m.Name), strconv.Quote(strings.Repeat("x", 100_000)))
			s.Advance(time.Second)
		}
	}
}

// Were its place given up, a voter would have to be built anew after a reboot, and meanwhile no other could restart.
func TestSpareVotersAfterARegionIsLostOutlastAReboot(t *testing.T) {
	t.Parallel()
	s := withThreeReplicas(t, 0)
	id, away := s.Shelf("seoul-1"), s.Machine("osaka-1")
	loseAtOnce(s, "tokyo")
	s.Advance(30 * time.Second)
	away.Crash()
	s.Advance(25 * time.Second)
	if voters := votersOf(s, id); len(voters) != 5 {
		t.Errorf("during the reboot the voters are %v", voters)
	}
	mustRemove(s, "seoul-1", away.Name)
	s.Advance(10 * time.Second)
	if voters := votersOf(s, id); len(voters) != 3 {
		t.Errorf("after the removal the voters are %v", voters)
	}
}

func withThreeReplicas(t *testing.T, segment int) *story.Stage {
	settings := atlas.DefaultSettings()
	settings.Replicas = 3
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 2, Settings: settings, Segment: segment})
	if err != nil {
		t.Fatal(err)
	}
	return &story.Stage{Cluster: c, T: t}
}
