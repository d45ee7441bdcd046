package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/replica"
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

// Its pings are answered, but all that its leaders tell it is from before the freeze.
func TestHeartbeatsThatAreReadLongAfterAFreezeDoNotTellTheTime(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		proxy := s.Machine("osaka-2")
		told := func(l story.Sent[*replica.Message]) bool { return l.To == proxy && l.Message.Epoch != 0 }
		old := story.Intercept(s, told)
		s.Advance(300 * time.Millisecond)
		old.End()
		defer story.Intercept(s, told).End()
		thaw := proxy.Freeze()
		s.Advance(10 * time.Second)
		thaw()
		for i := range 200 {
			if i == 30 {
				old.Deliver(s)
			}
			s.Advance(5 * time.Millisecond)
			if lag := s.Wall() - proxy.Core().Stats().Wall; lag > 2000 && proxy.Freshness() == node.CaughtUp {
				t.Fatalf("requests are admitted by a time that lags by %d ms", lag)
			}
		}
		if proxy.Freshness() != node.CaughtUp {
			t.Error("it has not caught up")
		}
	})
}
