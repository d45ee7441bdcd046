package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/sim/story"
)

func TestOnlyAFitHolderInvitesClientsAndOnlyOfItsRegion(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		invites := func(at string) bool { return s.Succeeded(s.Get(at, key)).Direct }
		if own, near, far := invites("osaka-2"), invites("osaka-3"), invites("tokyo-1"); !own || !near || far {
			t.Errorf("its own clients are invited: %t, a neighbour's: %t, Tokyo's: %t", own, near, far)
		}
		defer makeAllUnfit(s)()
		s.Advance(3 * time.Second)
		if invites("osaka-3") {
			t.Error("an unfit holder invites clients")
		}
	})
}
