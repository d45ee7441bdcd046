package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// One proxy is not restored. It has missed the move, but knows enough of the taker to stop that until a newer disk is back.
func TestANewerDiskThatReturnsLeavesOneCopyOfAMovedObject(t *testing.T) {
	if knownbug.Fails(t, 1801, "has two copies") {
		return
	}
	story.Run(t, func(s *story.Stage) {
		d, taker := doom(s), s.Shelf("virginia-2")
		outside := func(m *sim.Machine) bool { return m.Region != "osaka" && !slices.Contains(votersOf(s, taker), m) }
		kept := d.voters[slices.IndexFunc(d.voters, outside)]
		others := slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return m == kept })
		s.MustPut("virginia-2", s.Create("virginia-2"), "1")
		s.Advance(3 * time.Second)

		heal := s.Isolate(kept)
		s.MustPut("virginia-2", d.key, "1")
		newer := s.Machine("virginia-2").Backup()
		for _, m := range others {
			d.rollBack[m]()
		}
		s.Advance(time.Second)
		heal()
		for _, m := range others {
			m.Restart()
		}
		s.Advance(10 * time.Second)
		if outage := outageOf(s, taker); outage.Cause != string(diagnosis.OldDisks) {
			t.Fatalf("the status says %+v", outage)
		}
		newer()
		s.Machine("virginia-2").Restart()
		s.Advance(10 * time.Second)

		giver, took := s.Get("osaka-2", d.key).Outcome.Got, s.Get("virginia-2", d.key).Outcome.Got
		if len(giver) > 0 && len(took) > 0 && giver[0].Version != took[0].Version {
			t.Fatalf("%s has two copies: %s and %s", d.key, giver[0].JSON, took[0].JSON)
		}
	}, story.Pull)
}
