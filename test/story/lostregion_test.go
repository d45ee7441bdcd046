package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The lost proxies have been removed, so they can have decided nothing since. The restarts are graceful, a minute apart, and on the proxies' own disks.
// It passes if one dead voter of each group happens to be replaced, which leaves four alive. That needs the deaths to be noticed one by one.
func TestARollingRestartLongAfterARegionWasLostNeedsNoOperator(t *testing.T) {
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

// docs/audit.md, finding 4. It needs an operator, whose word is enough and loses nothing.
func TestAPowerCutThatErasesOneRegion(t *testing.T) {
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
		for _, m := range s.Machines() {
			m.ConfirmDisk()
		}
		s.Advance(time.Minute)
		if refused := countRefused(s, "osaka-1", keys); refused > 0 {
			t.Errorf("%d of %d objects are refused, though three confirmed disks have each", refused, len(keys))
		}
	})
}
