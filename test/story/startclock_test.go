package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAProxyThatStartsWithAWrongClockKnowsTheTimeOnceItHasCaughtUp(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		proxy := s.Machine("osaka-2")
		for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
			proxy.Crash()
			s.Advance(20 * time.Second) // its groups replace it
			proxy.SetWallError(wrong)
			proxy.Restart()
			s.Await("it has caught up", func() bool { return proxy.Freshness() == node.CaughtUp })
			if off := proxy.Core().Stats().Wall - s.Wall(); max(off, -off) > 2000 {
				t.Errorf("its time is wrong by %d ms", off)
			}
		}
	})
}
