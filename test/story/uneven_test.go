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

// enlarge puts a megabyte on the shelf of each of some proxies.
func enlarge(s *story.Stage, names ...string) {
	for _, at := range names {
		for range 5 {
			overwrite(s, at, s.UnusedKey(at), filler("x", 200<<10))
		}
	}
	s.Advance(30 * time.Second) // until the followers' logs are short again
}

// limitTo gives some machines the same memory, of which one of them uses 80%.
func limitTo(s *story.Stage, fullest *sim.Machine, machines []*sim.Machine) (memory int) {
	memory = fullest.Core().Stats().Memory * 100 / 80
	for _, m := range machines {
		m.SetMemory(memory)
	}
	s.Advance(3 * time.Second)
	return memory
}

func TestAReplacementTakesAllThatARegionsOnlyProxyHad(t *testing.T) {
	replaceARegionsOnlyProxy(t, atlas.DefaultSettings().ReplaceAfter+time.Second)
}

// Bug 891.
func TestAReplacementMayJoinBeforeItsPredecessorIsMissed(t *testing.T) {
	replaceARegionsOnlyProxy(t, 0)
}

func replaceARegionsOnlyProxy(t *testing.T, after time.Duration) {
	t.Parallel()
	s := story.Sized(t, 3, 1)
	for range 3 {
		s.Add("osaka")
		s.Add("tokyo")
	}
	s.MustSettle()
	enlarge(s, "seoul-1", "osaka-1", "osaka-2", "osaka-3", "osaka-4", "tokyo-1", "tokyo-2", "tokyo-3", "tokyo-4")
	old := s.Machine("seoul-1")
	memory := limitTo(s, old, s.Machines())
	old.Kill()
	s.Advance(after)
	s.Add("seoul").SetMemory(memory)
	keepsDead := func(shelf atlas.Shelf) bool { return slices.Contains(shelf.Voters, old.ID()) }
	if !s.Until(2*time.Minute, func() bool { return !slices.ContainsFunc(s.Atlas().Shelves, keepsDead) }) {
		t.Fatal("a shelf keeps its dead voter")
	}
}

func TestAnAddedProxyRelievesOneThatIsFull(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 3)
	enlarge(s, "tokyo-3", "seoul-3")
	full := s.Machine("osaka-3")
	if !votesIn(s, full, s.Shelf("tokyo-3")) || !votesIn(s, full, s.Shelf("seoul-3")) {
		t.Fatal("it does not vote in both of the large shelves")
	}
	memory := limitTo(s, full, s.In("osaka"))
	s.Add("osaka").SetMemory(memory)
	s.Advance(2 * time.Minute)
	s.MustSettle()
	for _, at := range []string{"tokyo-3", "seoul-3"} {
		if a := s.Put(at, s.UnusedKey(at), filler("x", 8<<10)); a.Outcome.Status != object.Succeeded {
			t.Errorf("a write is still refused: %s", story.Describe(a.Outcome))
		}
	}
}
