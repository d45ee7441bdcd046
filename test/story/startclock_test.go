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

// While one of three regions is lost, a new proxy gets no replica.
func TestAProxyWithoutReplicasLearnsTheTime(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 3)
	for _, name := range []string{"seoul-1", "seoul-2", "seoul-3"} {
		s.Machine(name).Crash()
	}
	s.Advance(20 * time.Second)
	proxy := s.Add("tokyo")
	s.Advance(5 * time.Second)
	proxy.Crash()
	proxy.SetWallError(-time.Hour)
	proxy.Restart()
	s.Advance(5 * time.Second)
	stats := proxy.Core().Stats()
	if off := stats.Wall - s.Wall(); len(stats.Groups) > 0 || max(off, -off) > 2000 {
		t.Errorf("it has %d replicas, and its time is wrong by %d ms", len(stats.Groups), off)
	}
}
