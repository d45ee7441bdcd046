package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestWithoutALeaderOnlyHubsAskEverybody(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	const regions, each = 5, 20
	s := story.Sized(t, regions, each)
	for _, id := range s.Atlas().Voters[:3] {
		s.MachineOf(id).Kill()
	}
	allStayReady := func(seconds int) (pingsASecond int) {
		tap := story.Watch(s, story.All[*wire.Ping])
		defer tap.End()
		for range 20 * seconds {
			s.Advance(50 * time.Millisecond)
			for _, m := range s.Machines() {
				if m.Running() && !m.Core().Stats().Ready {
					t.Fatalf("%s has lost its lease on the atlas", m)
				}
			}
		}
		return len(tap.Seen) / seconds
	}
	allStayReady(5)
	const proxies = regions * each
	pings := allStayReady(5)
	t.Log(pings, "pings a second")
	if pings > proxies*proxies/2 {
		t.Error("everybody asks everybody")
	}
	s.In("tokyo")[0].Kill() // its hub
	allStayReady(5)
}

// Every answer comes too late to count, as on small machines that all dial each other at once.
func TestProxiesThatCannotCatchUpAskEverybodyLessAndLess(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, 862, `each proxy still pings each other`) {
		return
	}
	const proxies, seconds = 40, 10
	s := story.Sized(t, 5, proxies/5)
	for _, m := range s.Machines() {
		m.SetSendDelay(1500 * time.Millisecond)
	}
	s.Advance(20 * time.Second)
	pings := story.Watch(s, story.All[*wire.Ping])
	s.Advance(seconds * time.Second)
	if each := len(pings.Seen) / (proxies * proxies); each > seconds/4 {
		t.Errorf("each proxy still pings each other %d times in %d s", each, seconds)
	}
}
