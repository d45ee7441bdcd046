package followup_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

// No holder is full here. The reads have the same token as the calls that made the wave, as a shop's do.
func TestAWaveGetsNoReadOfItsOwnCallerRefused(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, block, other := s.Create("virginia-2"), s.Create("osaka-2"), s.Create("osaka-2")
		s.Expect("virginia-2", other, "0")
		s.Expect("virginia-2", block, "0")
		due := s.Now() + 3*time.Second
		for range 16 {
			s.Submit("virginia-2", s.planOp(plan{In: 3, Write: keys(block), Times: 64}, maker))
		}
		s.Advance(due - s.Now())
		var reads []*story.Pending
		for range 100 {
			reads = append(reads, s.Read("virginia-2", other))
			s.Advance(20 * time.Millisecond)
		}
		s.Advance(3 * time.Second)
		refused, longest := 0, time.Duration(0)
		for _, r := range reads {
			if r.Outcome.Status != object.Succeeded {
				refused++
				longest = max(longest, r.RetryAfter)
			}
		}
		if refused > 0 {
			t.Errorf("%d of %d reads were refused, for up to %v", refused, len(reads), longest)
		}
	})
}
