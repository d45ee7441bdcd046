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

// The other proxies could recover the atlas without it.
func TestTheAtlassVotersAloneConfirmNoErasure(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		sides := map[bool][]*sim.Machine{}
		for _, m := range s.Machines() {
			votes := slices.Contains(s.Atlas().Voters, m.ID())
			sides[votes] = append(sides[votes], m)
		}
		erase := func() object.Status {
			return s.Command(sides[true][0].Name, atlas.Command{Erase: &atlas.Erasure{Key: "k", Through: 1}}).Status
		}
		if status := erase(); status != object.Succeeded {
			t.Fatalf("without a fault it ends with %v", status)
		}
		s.Cut(sides[true], sides[false])
		s.Cut(sides[false], sides[true])
		s.Advance(2 * time.Second)
		if erase() == object.Succeeded {
			t.Errorf("%d of %d proxies confirm it", len(sides[true]), len(s.Machines()))
		}
	})
}
