package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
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

// latePings counts each proxy's pings in ten seconds, once every nth proxy has for a while been sending everything late.
func latePings(s *story.Stage, nth int) int {
	for i, m := range s.Machines() {
		if i%nth == nth-1 {
			m.SetSendDelay(1500 * time.Millisecond)
		}
	}
	s.Advance(20 * time.Second)
	return pingsEach(s)
}

func pingsEach(s *story.Stage) int {
	pings := story.Watch(s, story.All[*wire.Ping])
	defer pings.End()
	s.Advance(10 * time.Second)
	return len(pings.Seen) / len(s.Machines())
}

// Every answer comes too late to count, as on small machines that all dial each other at once.
// Two sizes tell the pings to everybody from those to the atlas's voters, of which any fleet has five.
func TestProxiesThatCannotCatchUpAskEverybodyLessAndLess(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	const proxies, seconds = 40, 10
	small, large := story.Sized(t, 5, proxies/5), story.Sized(t, 10, proxies/5)
	inSmall := latePings(small, 1)
	if inSmall > 64*seconds {
		t.Errorf("each of %d proxies is still pinged %d times in %d s", proxies, inSmall, seconds)
	}
	if each := (latePings(large, 1) - inSmall) / proxies; each > seconds/4 {
		t.Errorf("each proxy still pings each other %d times in %d s", each, seconds)
	}
	slowDown(large.Machines(), 0)
	large.Advance(5 * time.Second)
	for _, m := range large.Machines() {
		if !m.Core().Stats().Ready {
			t.Fatalf("%v is not ready, though the fault has ended", m)
		}
	}
}

func TestAFewSlowProxiesDoNotKeepTheFleetBusy(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 8)
	if usual, now := pingsEach(s), latePings(s, 10); now > 2*usual {
		t.Errorf("each proxy is pinged %d times, in place of %d", now, usual)
	}
}

func TestWithoutALeaderTheEndOfALongCutIsNoticedWithinOnePause(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	const proxies = 40
	s := story.Sized(t, 5, proxies/5)
	for _, id := range s.Atlas().Voters[:3] {
		s.MachineOf(id).Kill()
	}
	heal := s.Isolate(s.In("tokyo")...)
	s.Advance(30 * time.Second)
	heal()
	s.Advance(proxies*100*time.Millisecond + time.Second)
	for range 100 { // a lease that polls renew too seldom would lapse
		for _, m := range s.Machines() {
			if m.Running() && !m.Core().Stats().Ready {
				t.Fatalf("%v is not ready", m)
			}
		}
		s.Advance(50 * time.Millisecond)
	}
}

func TestALongOutageIsReportedLessOftenAndStillBelieved(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	const proxies = 80
	s := story.Sized(t, 5, proxies/5)
	shelf := s.Shelf("tokyo-9")
	for _, m := range slices.Concat(votersOf(s, shelf)[:3], atlasVoters(s)[:3]) { // so that only its voters can tell
		m.Kill()
	}
	s.Advance(20 * time.Second)
	hearer := s.Machines()[slices.IndexFunc(s.Machines(), func(m *sim.Machine) bool {
		return m.Running() && !slices.Contains(votersOf(s, shelf), m)
	})]
	reports := story.Watch(s, func(sent story.Sent[*wire.Outage]) bool { return sent.To == hearer && sent.Message.Shelf == shelf })
	const seconds = 16
	for range 2 * seconds {
		s.Advance(time.Second / 2)
		if !slices.Contains(hearer.Core().Stats().Stranded, shelf) {
			t.Fatal("the outage was forgotten between two reports")
		}
	}
	if each := len(reports.Seen) / 2; each > seconds/4 {
		t.Errorf("each voter reported it %d times in %d s", each, seconds)
	}
}
