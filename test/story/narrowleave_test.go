package story_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestRetiringLargeObjectsHoldsUpNoWriteOnVeryNarrowLinks(t *testing.T) {
	if knownbug.Fails(t, 1640, `a write on another shelf waited|bulk_test.go:\d+: at \S+ the answer is unknown`) {
		return
	}
	story.Run(t, func(s *story.Stage) {
		for range 10 {
			s.Finish(s.Insist("osaka-2", s.WriteOp(s.UnusedKey("osaka-2"), fmt.Sprintf("%q", strings.Repeat("x", 250_000)))))
		}
		write := bystanders(s, "osaka-1", "osaka-3", "tokyo-1")
		s.Advance(2 * time.Second)
		s.SetLinks(sim.Links{Mbit: 2, Buffer: time.Second})
		s.Machine("seoul-1").Command(atlas.Command{Leave: []string{"osaka-2"}, Retire: true}, sim.Timeout, func(node.CommandResult) {})
		longest := time.Duration(0)
		for end := s.Now() + 10*time.Second; s.Now() < end && longest <= time.Second; s.Advance(100 * time.Millisecond) {
			longest = max(longest, write())
		}
		if longest > time.Second {
			t.Fatalf("a write on another shelf waited %v", longest)
		}
	})
}
