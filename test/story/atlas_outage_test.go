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
			for i, id := range shelves {
				alive := slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return slices.Contains(dead, m) })
				if len(alive) >= 3 {
					withQuorum = append(withQuorum, keys[i])
				}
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

// Most voters of the atlas are cut off, and not dead. The other proxies cannot tell that from their
// death, and serve on. So the small side must give up none of their shelves.
func TestAMinorityGivesUpNoShelf(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 3)
	keys, shelves := objectOnEveryShelf(s)
	small := atlasMajorityInEveryShelf(s, shelves)
	heal := s.Isolate(small...)
	s.Advance(20 * time.Second)
	if atlas.NewView(s.Atlas()).StrandedShelves() == 0 {
		t.Fatal("the story needs a stranded shelf")
	}
	for _, id := range shelves {
		if v := s.Command(small[0].Name, atlas.Command{Recover: id}); v.Status == object.Succeeded {
			t.Errorf("%v have given up shelf %d", small, id)
		}
	}
	var written []object.Key
	for i, id := range shelves {
		if kept := slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return slices.Contains(small, m) }); len(kept) >= 3 {
			s.MustPut(kept[0].Name, keys[i], "1")
			written = append(written, keys[i])
		}
	}
	if len(written) == 0 {
		t.Fatal("the story needs a shelf with a quorum on the large side")
	}
	heal()
	s.MustSettle()
	for _, key := range written {
		s.Expect(small[0].Name, key, "1")
	}
}

func TestARecoveryWaitsUntilMostProxiesKnowOfTheLoss(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 3)
	key, shelf := s.Create("frankfurt-2"), s.Shelf("frankfurt-2")
	for _, m := range votersOf(s, shelf)[:3] {
		m.Crash()
	}
	s.Advance(10 * time.Second)
	// The others' reports say that they have saved no later atlas than this.
	saved, leader := s.Atlas().Version, s.MachineOf(s.Status("seoul-3").Leader)
	forgetful := story.Intercept(s, func(l story.Sent[*atlas.Report]) bool {
		if l.Message.Saved <= saved {
			return false
		}
		report := *l.Message
		report.Saved = saved
		s.Inject(l.From, leader, &report)
		return true
	})
	recoverStranded(s, "seoul-3")
	s.Advance(time.Minute)
	if s.Get("seoul-3", key).Outcome.Status.Ran() {
		t.Fatal("the object is revived, though most proxies could still give its old shelf a permit")
	}
	forgetful.End()
	s.Await("the recovery", func() bool { return !s.Atlas().Shelf(shelf).Recovering() })
	s.Expect("seoul-3", key, "0")
}
