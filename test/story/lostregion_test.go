package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The lost proxies have been removed, so they can have decided nothing since. The restarts are graceful, a minute apart, and on the proxies' own disks.
func TestARollingRestartLongAfterARegionWasLostNeedsNoOperator(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, lost := range []string{"osaka", "tokyo", "seoul"} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			s := story.Sized(t, 3, 3)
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
					t.Logf("shelf %d is left with %v", shelf.ID, alive)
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
	for name, advised := range map[string]bool{"ends by itself": false, "ends once the disks are confirmed": true} {
		t.Run(name, func(t *testing.T) {
			if !advised && knownbug.Fails(t, 33, `objects are refused, though three intact disks have each`) {
				return
			}
			story.Run(t, func(s *story.Stage) {
				keys, _ := objectOnEveryShelf(s)
				for _, m := range s.Machines() {
					m.Crash()
				}
				for _, m := range s.In("tokyo") {
					m.Wipe()
				}
				for _, region := range []string{"osaka", "seoul", "frankfurt", "virginia", "tokyo"} {
					for _, m := range s.In(region) {
						m.Restart()
					}
				}
				s.Advance(10 * time.Minute)
				if advised {
					obey(t, s, findOutages(s)[0])
					s.Advance(50 * time.Second)
				}
				if refused := countRefused(s, "osaka-1", keys); refused > 0 {
					t.Errorf("after ten minutes, %d of %d objects are refused, though three intact disks have each", refused, len(keys))
				}
			})
		})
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
