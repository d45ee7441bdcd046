package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// outgrow has a proxy join after all disks were copied, and writes through it. Restore puts back all the others.
func outgrow(s *story.Stage) (d doomedShelf, newcomer *sim.Machine, restore func()) {
	d = doom(s)
	elders := s.Machines()
	newcomer = s.Add("osaka")
	s.MustSettle()
	s.MustPut(newcomer.Name, d.key, "1")
	s.SetDialTime(5 * time.Second)
	return d, newcomer, func() {
		for _, m := range elders {
			d.rollBack[m]()
		}
		for _, m := range elders {
			m.Restart()
		}
	}
}

func TestRestoredProxiesHearAWitnessThatJoinedAfterTheirCopies(t *testing.T) {
	for _, silence := range []time.Duration{0, 3 * time.Second} {
		t.Run(silence.String(), func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				d, newcomer, restore := outgrow(s)
				s.After(silence, s.Isolate(newcomer))
				restore()
				expectNeverStale(s, "osaka-1", d.key, 20*time.Second)
				if outage := outageOf(s, 0); outage.Cause != "old_disks" || !slices.Equal(outage.Commands, []string{"fletch recover-atlas"}) {
					t.Fatalf("the status says %+v", outage)
				}
			})
		})
	}
}

func TestANewcomerStopsNobodyWhoseAtlasMerelyLags(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		absentee := s.Machine("seoul-1")
		heal := s.Isolate(absentee)
		newcomer := s.Add("osaka")
		s.Await("it has joined", newcomer.Ready)
		who := s.Atlas().Proxy(newcomer.ID())
		absentee.Core().Meet(node.Newcomer{Name: who.Name, Key: who.PublicKey})
		s.Advance(10 * time.Second)
		heal()
		s.Await("it serves again", func() bool {
			if stats := absentee.Core().Stats(); stats.Forgotten != "" {
				t.Fatal(stats.Reason)
			}
			return absentee.Ready()
		})
	})
}

func TestAProxyStopsOnceItsLeaderVouchesForAnAtlasWithoutANewcomer(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		m := s.Machine("seoul-1")
		m.Core().Meet(node.Newcomer{Name: "osaka-9", Key: []byte("forgotten")})
		foreign := s.Atlas().Edit()
		foreign.Version += 100
		if m.Core().OfferAtlas(foreign); m.Core().Finish().Atlas != nil {
			t.Fatal("it takes an atlas from outside, though it has heard a leader")
		}
		for range 2 {
			s.Advance(10 * time.Second)
			if stats := m.Core().Stats(); stats.Forgotten != "osaka-9" || !strings.Contains(stats.Reason, "old copies") || m.Freshness() != node.Isolated {
				t.Fatalf("it says %q, and its freshness is %d", stats.Reason, m.Freshness())
			}
		}
	})
}
