package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		for _, m := range s.Machines() {
			for range 2 {
				overwrite(s, m.Name, s.UnusedKey(m.Name), filler("x", object.MaxValueBytes))
			}
		}
		s.Advance(30 * time.Second)
		s.MustSettle() // a replica that is on its way would be missing from the shares
		shares := map[string]int{}
		for _, m := range s.Machines() {
			shares[m.Name] = m.Core().Stats().Memory * 100 / 90
			m.SetMemory(shares[m.Name])
		}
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
