package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The same as test/operators/remove_stranded_voter.py, and also in the seconds before the shelf is called stranded.
func TestRemovingAVoterThatAShelfNeedsTakesForce(t *testing.T) {
	for name, c := range map[string]struct {
		dead           int
		after          time.Duration
		force, removes bool
	}{
		"control: one is dead":    {1, 20 * time.Second, false, true},
		"control: two are dead":   {2, 4 * time.Second, false, true},
		"control: with force":     {3, 20 * time.Second, true, true},
		"three are dead":          {3, 20 * time.Second, false, false},
		"three have just stopped": {3, 4 * time.Second, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const at = "frankfurt-1"
				leader := s.Status(at).Leader
				dead := slices.DeleteFunc(votersOf(s, s.Shelf("osaka-2")), func(m *sim.Machine) bool { return m.ID() == leader })[:c.dead]
				for _, m := range dead {
					m.Kill()
				}
				s.Advance(c.after)
				v := s.Command(at, atlas.Command{Remove: dead[0].Name, Force: c.force})
				if removed := v.Status == object.Succeeded; removed != c.removes || !removed && v.Status != object.Invalid {
					t.Fatalf("removed: %v; %s", removed, v.Detail)
				}
			})
		})
	}
}

// One proxy is lost with a power cut, in which a region also gets old disks. It takes one command about that proxy, and no word about any other disk.
// If it returns empty and the atlas can admit it, it takes none.
func TestGivingUpALostVoterEndsTheWaitForIt(t *testing.T) {
	for _, how := range []string{"remove", "recover-atlas", "returns empty"} {
		t.Run(how, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				var keys []object.Key
				for _, m := range s.Machines() {
					keys = append(keys, s.Create(m.Name))
				}
				rollBack := copyDisks(s)
				for _, key := range keys {
					s.MustPut("seoul-1", key, "1")
				}
				s.Advance(2 * time.Second)
				tokyo := s.In("tokyo")
				lost := tokyo[slices.IndexFunc(tokyo, func(m *sim.Machine) bool {
					return slices.Contains(s.Atlas().Voters, m.ID()) == (how == "recover-atlas")
				})]
				lost.Wipe()
				others := running(s)
				for _, m := range s.In("osaka") {
					rollBack[m]()
				}
				restartAfter(s, time.Second, others...)
				s.Advance(20 * time.Second)
				switch how {
				case "remove":
					s.Command("seoul-1", atlas.Command{Remove: lost.Name, Force: true})
				case "recover-atlas":
					s.RecoverAtlas("seoul-1", lost.Name)
				default:
					lost.Restart()
				}
				s.Advance(20 * time.Second)
				for _, key := range keys {
					s.Expect("seoul-1", key, "1")
				}
			})
		})
	}
}
