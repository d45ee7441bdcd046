package backup_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAProxyThatIsShortOfMemoryGivesUpItsNewestCut(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const name = "osaka-2"
		var keys []object.Key
		for range 20 {
			keys = append(keys, s.Create(name))
		}
		writeAll := func(letter string) {
			for _, key := range keys {
				s.MustPut(name, key, strconv.Quote(strings.Repeat(letter, 100_000)))
			}
		}
		m, shelf := s.Machine(name), s.Shelf(name)
		kept := func(cut atlas.Version) bool { return m.Core().Part(cut, shelf) != nil }
		var cuts []atlas.Version
		writeAll("a")
		for _, id := range []string{"b", "c"} {
			cut := announce(s, id, atlas.CutNotice)
			s.Await("the marker", func() bool { return kept(cut) })
			cuts = append(cuts, cut)
			writeAll(id)
		}
		const eachCut = 20 * 100_000
		m.SetMemory((m.Core().Stats().Memory + 3*eachCut/2) * 100 / 170)
		s.Advance(time.Second)
		if !kept(cuts[0]) || kept(cuts[1]) {
			t.Errorf("with room for one and a half, the older cut is kept: %v, and the newer: %v", kept(cuts[0]), kept(cuts[1]))
		}
	})
}

func TestAFullProxyKeepsItsOldestCutWhileLittleChanges(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const name = "osaka-2"
		for range 20 {
			s.Create(name)
		}
		m, cut := s.Machine(name), announce(s, "a", atlas.CutNotice)
		kept := func() bool { return m.Core().Part(cut, s.Shelf(name)) != nil }
		s.Await("the marker", kept)
		m.SetMemory(20 * 200) // as if they took no more than the part does
		s.Advance(time.Second)
		if !kept() {
			t.Error("it has given up its only part")
		}
	})
}
