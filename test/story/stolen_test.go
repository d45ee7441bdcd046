package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func steal(busy, stolen float64, machines ...*sim.Machine) {
	for _, m := range machines {
		m.SetStolen(busy, stolen)
	}
}

func TestAProxyThatItsHostStarvesGivesUpItsShelfUntilTheHostIsBetter(t *testing.T) {
	const name = "osaka-1" // a hub hears from no neighbour unless it asks
	story.Run(t, func(s *story.Stage) {
		key, home := s.Create(name), s.Machine(name)
		steal(0.55, 0.08, s.Machines()...)
		steal(0.55, 0.37, home)
		s.Advance(6 * time.Second)
		if holder := s.Holder(key); holder == home || holder.Region != home.Region || home.Core().Stats().Symptom != fitness.BadHost {
			t.Fatalf("%v has the shelf of %v", holder, home)
		}
		before := handovers(s)
		steal(0.35, 0.25, home)
		s.Advance(40 * time.Second)
		if handovers(s) != before || home.Diverts() {
			t.Fatalf("with less to do on the same host, there were %d handovers, and diverts is %t", handovers(s)-before, home.Diverts())
		}
		s.MustPut(name, key, "1")
		steal(0.55, 0.08, home)
		s.Await("the shelf's return", func() bool { return s.Holder(key) == home })
	})
}

func TestAProxyOnABadHostTurnsClientsAwayOnlyWhileItIsFullAndANeighbourIsNot(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		victim := s.Machine("osaka-2")
		expect := func(want bool, when string) {
			t.Helper()
			if symptom := victim.Core().Stats().Symptom; symptom != fitness.BadHost || victim.Diverts() != want {
				t.Fatalf("%s, its symptom is %q, and diverts is %t", when, symptom, victim.Diverts())
			}
		}
		steal(0.55, 0.37, victim)
		s.Advance(6 * time.Second)
		victim.SetSendDelay(400 * time.Millisecond)
		s.Advance(time.Second)
		victim.SetSendDelay(0)
		expect(false, "after a stall")
		crowd(victim)
		stutter(s, victim)
		stutter(s, victim)
		expect(true, "when it is full")
		crowd(s.In("osaka")...)
		for range 3 {
			stutter(s, s.In("osaka")...)
		}
		expect(false, "when all are")
	})
}

func TestAClusterSettlesWithABadHostAndWarnsOfIt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, home := s.Create("osaka-2"), s.Machine("osaka-2")
		steal(0.55, 0.37, home)
		s.Advance(8 * time.Second)
		status := s.Status("tokyo-1")
		if s.Holder(key) == home || !status.Settled {
			t.Errorf("%v has the shelf, and settled is %t", s.Holder(key), status.Settled)
		}
		if warnings := diagnosis.Warnings(s.Atlas(), status); len(warnings) != 1 || !strings.Contains(warnings[0].Problem, home.Name) {
			t.Errorf("the warnings are %v", warnings)
		}
	})
}

func TestNothingMovesWhenEveryHostSteals(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		before := handovers(s)
		steal(0.6, 0.35, s.Machines()...)
		s.Advance(10 * time.Second)
		if stats := s.Machine("osaka-2").Core().Stats(); handovers(s) != before || stats.Fitness != fitness.Fit || stats.Stolen != 36 {
			t.Errorf("there were %d handovers; a proxy that loses %d%% has fitness %d", handovers(s)-before, stats.Stolen, stats.Fitness)
		}
	})
}

func TestAShelfDoesNotGoToAPartnerThatIsAboutToBeStarvedToo(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, home := s.Create("osaka-2"), s.Machine("osaka-2")
		partner := s.MachineOf(s.Atlas().Shelf(s.Shelf("osaka-2")).Voters[1])
		steal(0.55, 0.4, home)
		s.Advance(time.Second)
		steal(0.55, 0.4, partner)
		s.Advance(7 * time.Second)
		if holder := s.Holder(key); holder == home || holder == partner {
			t.Errorf("%v has it", holder)
		}
	})
}

// moveToStandIn has a bad host drive an object's shelf from its home, and returns the proxy that takes it.
func moveToStandIn(s *story.Stage, key object.Key) *sim.Machine {
	home := s.Holder(key)
	steal(0.55, 0.4, home)
	s.Await("a handover", func() bool { return home.Core().Stats().Shelves == 0 })
	return s.Holder(key)
}

func TestAStandInOnABadHostHandsAnOrdinaryShelfOn(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		standIn := moveToStandIn(s, key)
		steal(0.55, 0.4, standIn)
		s.Advance(6 * time.Second)
		if holder := s.Holder(key); holder == standIn || holder.Name == "osaka-2" {
			t.Errorf("%v has it", holder)
		}
	})
}

func TestAStandInOnABadHostKeepsASaleForAWhile(t *testing.T) {
	runSellOut(t, func(s *sellOut) {
		standIn := moveToStandIn(s.Stage, s.block)
		steal(0.55, 0.4, standIn)
		s.Advance(12 * time.Second)
		if holder := s.Holder(s.block); holder != standIn || standIn.Core().Stats().Symptom != fitness.BadHost {
			t.Fatalf("%v has passed it on to %v, or its host is good", standIn, holder)
		}
		if s.Advance(4 * time.Second); s.Holder(s.block) == standIn {
			t.Error("it keeps it for good")
		}
	})
}

func TestAnElectionThatAStandInWinsDoesNotProlongItsTime(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, home := s.Create("osaka-2"), s.Machine("osaka-2")
		stutter(s, home)
		standIn, shelf := s.Holder(key), replica.GroupID(s.Shelf(home.Name))
		stutter(s, home, standIn)
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == shelf && l.From != standIn && l.Message.Type == uint8(raftpb.MsgPreVote)
		})
		elections := standIn.Core().Stats().Elections
		lost := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == shelf })
		stutter(s, home, standIn)
		lost.End()
		stutter(s, home, standIn)
		if s.Holder(key) != standIn || standIn.Core().Stats().Elections == elections {
			t.Fatal("the story needs an election that it wins")
		}
		stutter(s, home, standIn)
		stutter(s, home, standIn)
		if s.Holder(key) == standIn {
			t.Error("it still has the shelf")
		}
	})
}

// Each proxy's host turns bad when it is given a shelf, as if that load were the cause, and gets no better.
func TestShelvesComeToRestWhenEveryHostThatTakesOneTurnsBad(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		var holders []*sim.Machine
		for range 60 {
			holder := s.Holder(key)
			steal(0.55, 0.4, holder)
			if !slices.Contains(holders, holder) {
				holders = append(holders, holder)
			} else if holder != holders[len(holders)-1] {
				t.Fatalf("after %v it is back at %v", holders, holder)
			}
			s.Advance(time.Second)
		}
		before := handovers(s)
		if s.Advance(time.Minute); handovers(s) != before || len(holders) < 3 {
			t.Errorf("it went to %v, and then there were %d more handovers", holders, handovers(s)-before)
		}
	})
}
