package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// Nobody restarts, and only those shelves are asked for that have kept three voters or more.
func TestAShelfWithItsQuorumServesThoughTheAtlasHasNone(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, c := range map[string]struct {
		regions, proxies int
		wholeRegion      bool
	}{
		"three of nine proxies die":    {3, 3, false},
		"three of twelve proxies die":  {4, 3, false},
		"a region and one proxy of 9":  {3, 3, true},
		"a region and one proxy of 30": {3, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story.Sized(t, c.regions, c.proxies)
			keys, shelves := objectOnEveryShelf(s)
			byRegion := map[string][]*sim.Machine{}
			var regions []string
			for _, id := range s.Atlas().Voters {
				m := s.MachineOf(id)
				if byRegion[m.Region] = append(byRegion[m.Region], m); len(byRegion[m.Region]) == 1 {
					regions = append(regions, m.Region)
				}
			}
			slices.SortStableFunc(regions, func(a, b string) int { return len(byRegion[b]) - len(byRegion[a]) })
			dead := []*sim.Machine{byRegion[regions[0]][0], byRegion[regions[1]][0], byRegion[regions[2]][0]}
			if c.wholeRegion {
				dead = append(s.In(regions[0]), dead[1])
			}
			var withQuorum []object.Key
			someWhole := false // such a shelf gives the others their permits
			for i, id := range shelves {
				alive := slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return slices.Contains(dead, m) })
				if len(alive) >= 3 {
					withQuorum = append(withQuorum, keys[i])
				}
				someWhole = someWhole || len(alive) == 5
			}
			if !someWhole && knownbug.Fails(t, 34, "shelves that have a quorum still refuse") {
				return
			}
			for _, m := range dead {
				m.Kill()
			}
			s.Advance(5 * time.Minute)
			at := s.Machines()[slices.IndexFunc(s.Machines(), (*sim.Machine).Running)]
			if refused := countRefused(s, at.Name, withQuorum); refused > 0 {
				t.Errorf("five minutes after %v died, %d of the %d shelves that have a quorum still refuse", dead, refused, len(withQuorum))
			}
		})
	}
}

// This is why the shelves of the last test stop. Most voters of the atlas are cut off, and not dead.
// The other proxies cannot tell that from their death, yet the operator can recover shelves from the small side.
func TestShelvesThatAreCutOffFromTheAtlasStopBeforeTheyAreRecovered(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 3)
	keys, shelves := objectOnEveryShelf(s)
	small := atlasMajorityInEveryShelf(s, shelves)
	large := slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return slices.Contains(small, m) })
	s.Isolate(small...)
	s.Advance(20 * time.Second)
	lost := recoverStranded(s, small[0].Name)
	t.Logf("%v have given up %d of %d shelves", small, len(lost), len(shelves))
	if len(lost) == 0 {
		t.Fatal("the story needs a stranded shelf")
	}
	s.Await("the recovery", func() bool { return !s.Atlas().Shelf(lost[0]).Recovering() })
	for i, key := range keys {
		if !slices.Contains(lost, shelves[i]) {
			continue
		}
		s.MustPut(small[0].Name, key, "1")
		for _, m := range large {
			if a := s.Get(m.Name, key); a.Outcome.Status.Ran() {
				t.Fatalf("%s still serves %s", m, key)
			}
		}
	}
}
