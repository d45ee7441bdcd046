package pull_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// If a shelf called the object back now and then, each call would stop the whole pool.
func TestAJamLastsAsLongAsOperationsStarveForIt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin = "tokyo-3"
		key := s.Create("osaka-2")
		var backlog []*object.Operation
		for range 30 {
			backlog = append(backlog, s.WriteOp(key, "1"))
		}
		s.Advance(exec.StarveAfter)
		wants := story.Intercept(s, story.All[*wire.Want])
		s.Machine(origin).Submit(backlog[0], time.Second, story.Ignore)
		s.Advance(2 * time.Second)
		wants.End()
		for i, op := range backlog {
			s.Machine(origin).Submit(op, time.Second, func(a node.Answer) {
				if s.Succeeded(a).Holder == s.Machine(origin).ID() {
					t.Fatalf("after %d s, the object was called away from the pool", i)
				}
			})
			s.Advance(time.Second)
		}
	}, story.Pull)
}
