package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The heartbeats that waited through the pause tell an old time, and the proxy's own clock is older still.
func TestAPauseDoesNotPutBackTheTimeOfAProxyWithASlowClock(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		proxy := s.Machine("osaka-2")
		proxy.SetWallError(-2 * time.Minute)
		proxy.Pause()
		s.Advance(500 * time.Millisecond)
		heal := s.Isolate(proxy)
		s.Advance(8 * time.Second)
		proxy.Resume()
		for i := range 400 {
			if i == 40 {
				heal()
			}
			s.Advance(5 * time.Millisecond)
			if lag := s.Wall() - proxy.Core().Stats().Wall; lag > 2000 {
				t.Fatalf("its time lags by %d ms", lag)
			}
		}
		s.Await("it has caught up", func() bool { return proxy.Freshness() == node.CaughtUp })
	})
}

func TestEveryProxyFollowsARepairOfTheClocksWithinASecond(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		for _, wrongBy := range []time.Duration{time.Hour, 0} {
			s.Advance(2 * time.Second)
			for _, m := range s.Machines() {
				m.SetWallError(wrongBy)
			}
		}
		s.Advance(time.Second)
		for _, m := range s.Machines() {
			if lead := m.Core().Stats().Wall - s.Wall(); lead > 2000 {
				t.Errorf("%s is still %d ms ahead", m.Name, lead)
			}
		}
	})
}
