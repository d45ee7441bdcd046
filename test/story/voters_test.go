package story_test

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// votersOf lists the machines of a shelf's voters, its home first.
func votersOf(s *story.Stage, id object.ShelfID) (voters []*sim.Machine) {
	for _, voter := range s.Atlas().Shelf(id).Voters {
		voters = append(voters, s.MachineOf(voter))
	}
	return voters
}

func copyDisks(s *story.Stage) map[*sim.Machine]func() {
	rollBack := map[*sim.Machine]func(){}
	for _, m := range s.Machines() {
		rollBack[m] = m.Backup()
	}
	return rollBack
}

func restartAfter(s *story.Stage, down time.Duration, machines ...*sim.Machine) {
	for _, m := range machines {
		m.Kill()
	}
	s.Advance(down)
	for _, m := range machines {
		m.Restart()
	}
}

// objectOnEveryShelf puts an object on every shelf.
func objectOnEveryShelf(s *story.Stage) (keys []object.Key, shelves []object.ShelfID) {
	for _, m := range s.Machines() {
		keys, shelves = append(keys, s.Create(m.Name)), append(shelves, s.Shelf(m.Name))
	}
	return keys, shelves
}

// countRefused counts the objects that cannot be read, in three tries.
func countRefused(s *story.Stage, at string, keys []object.Key) (refused int) {
	for _, key := range keys {
		served := false
		for try := 0; try < 3 && !served; try++ {
			if a := s.Get(at, key); a.Outcome.Status == object.Succeeded {
				s.Expect(at, key, "0")
				served = true
			}
		}
		if !served {
			refused++
		}
	}
	return refused
}

func mustRemove(s *story.Stage, at, name string) {
	s.T.Helper()
	if v := s.Command(at, atlas.Command{Remove: name}); v.Status != object.Succeeded {
		s.T.Fatal(v.Detail)
	}
}

// atlasMajorityInEveryShelf picks a voter of the atlas in each of three regions. If some shelf has none of them
// among its voters, one of those is added, since a recovery could not fence that shelf otherwise.
func atlasMajorityInEveryShelf(s *story.Stage, shelves []object.ShelfID) (picked []*sim.Machine) {
	inAtlas := func(m *sim.Machine) bool { return slices.Contains(s.Atlas().Voters, m.ID()) }
	for _, region := range []string{"osaka", "tokyo", "seoul"} {
		picked = append(picked, s.In(region)[slices.IndexFunc(s.In(region), inAtlas)])
	}
	for _, id := range shelves {
		if voters := votersOf(s, id); !slices.ContainsFunc(voters, func(m *sim.Machine) bool { return slices.Contains(picked, m) }) {
			picked = append(picked, voters[0])
		}
	}
	return picked
}
