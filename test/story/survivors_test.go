package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim/story"
)

// fillEveryProxy stores some objects, and gives each proxy a share of which they take a percentage. It returns the shares by name.
func fillEveryProxy(s *story.Stage, percent int) map[string]int {
	for _, m := range s.Machines() {
		for range 2 {
			overwrite(s, m.Name, s.UnusedKey(m.Name), filler("x", object.MaxValueBytes))
		}
	}
	s.Advance(30 * time.Second)
	s.MustSettle() // a replica that is on its way would be missing from the shares
	shares := map[string]int{}
	for _, m := range s.Machines() {
		shares[m.Name] = m.Core().Stats().Memory * 100 / percent
		m.SetMemory(shares[m.Name])
	}
	return shares
}

func TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare(t *testing.T) {
	if knownbug.Fails(t, 1306, `a survivor has \d+% of its share`) {
		return
	}
	story.Run(t, func(s *story.Stage) {
		shares := fillEveryProxy(s, 90)
		for _, m := range s.In("seoul") {
			m.Kill()
		}
		s.Advance(2 * time.Minute)
		for _, m := range s.Machines() {
			if m.Running() && m.Core().Stats().Memory > shares[m.Name] {
				t.Errorf("a survivor has %d%% of its share", 100*m.Core().Stats().Memory/shares[m.Name])
			}
		}
	})
}

// Bug 1710.
func TestAShelfOfAFullClusterOutlivesThreeVotersThatDieInTurn(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.UnusedKey("osaka-2")
		s.MustPut("osaka-2", key, `"kept"`)
		fillEveryProxy(s, 90)
		for _, name := range s.Names(s.Atlas().Shelf(s.Shelf("osaka-2")).Voters)[2:] {
			s.Machine(name).Kill()
			s.Advance(time.Minute)
		}
		s.Expect("osaka-2", key, `"kept"`)
	})
}
