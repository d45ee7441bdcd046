package exec_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim/story"
)

// Fetched side by side, all the objects would have come within a second.
func TestCallsThroughAnIndexOfScatteredObjectsDoNotWaitForEachOthersFetches(t *testing.T) {
	if knownbug.Fails(t, 1319, "sixty calls took") {
		return
	}
	withPointers(t, func(s *story.Stage) {
		var targets []object.Key
		for range 20 {
			targets = append(targets, s.Create("frankfurt-2"), s.Create("virginia-2"), s.Create("osaka-3"))
		}
		p, began := pointer(s, "osaka-2", targets...), s.Now()
		var sent []*story.Pending
		for range targets {
			sent = append(sent, s.Insist("osaka-2", callOn(s, "take", p)))
		}
		s.Finish(sent...)
		if took := s.Now() - began; took > 2*time.Second {
			t.Errorf("sixty calls took %v", took)
		}
	})
}
