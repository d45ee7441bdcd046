package story_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestThreeRestartedVotersGoOnThoughAnUnrelatedProxyDies(t *testing.T) {
	if knownbug.Fails(t, 1305, "all five voters run on their own disks") {
		return
	}
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		restartAfter(s, time.Second, d.voters[:3]...)
		s.Advance(time.Minute)
		s.Expect("osaka-2", d.key, "0")

		d.outsider("frankfurt").Kill()
		restartAfter(s, time.Second, d.voters[:3]...)
		s.Advance(time.Minute)
		if a := s.Get("osaka-2", d.key); a.Outcome.Status != object.Succeeded {
			t.Errorf("all five voters run on their own disks, and a read gets %s", story.Describe(a.Outcome))
		}
	})
}

// Bug 1307.
func TestAShelfFailsOverThoughItsPartnerIsStranded(t *testing.T) {
	failOverBesideAStrandedPartner(t, func(*story.Stage) {})
}

func TestAShelfFailsOverThoughItsPartnerIsStrandedAndHasLostItsHolder(t *testing.T) {
	if knownbug.Fails(t, 2504, "four of its voters run") {
		return
	}
	failOverBesideAStrandedPartner(t, func(s *story.Stage) { restartAfter(s, 0, s.Machine("osaka-3")) })
}

func failOverBesideAStrandedPartner(t *testing.T, meanwhile func(*story.Stage)) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		for range 2 { // the first move makes the shelves partners
			op := s.WriteOp(s.Create("osaka-2"), "1")
			op.Keys = append(op.Keys, s.Create("osaka-3"), s.Create("osaka-3"))
			s.Succeeded(s.Do("osaka-2", op))
		}
		silence(s, "osaka-3")
		meanwhile(s)
		s.Machine("osaka-2").Kill()
		s.Advance(30 * time.Second)
		if a := s.Get("seoul-3", key); a.Outcome.Status != object.Succeeded {
			t.Errorf("four of its voters run, and a read gets %s", story.Describe(a.Outcome))
		}
	})
}

func TestAFloodOfAStrandedShelfSendsNoOtherCallerFarAway(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const flood, modest = 1, 2
		key := s.Create("osaka-3")
		loseShelf(s, "osaka-3")
		ask := func(caller object.Caller, times int) (turn time.Duration) {
			for range times {
				s.Machine("osaka-2").ReadAs(caller, key, sim.Timeout, func(a node.Answer) { turn = a.RetryAfter })
				s.Advance(time.Millisecond)
			}
			s.Await("a refusal with a turn", func() bool { return turn > 0 })
			return turn
		}
		alone := ask(modest, 1)
		ask(flood, 10_000)
		if beside := ask(modest, 1); beside > 2*alone+2*time.Second {
			t.Errorf("alone she is asked back in %v, and after another's flood in %v", alone, beside)
		}
	})
}

// Bug 1309.
func TestAShelfOutlivesDeathsThatAreTwoSecondsApart(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		leader := s.Machines()[slices.IndexFunc(s.Machines(), func(m *sim.Machine) bool {
			return slices.ContainsFunc(m.Core().Stats().Groups, func(r node.ReplicaState) bool { return r.ID == 0 && r.Leader == m.ID() })
		})]
		key := s.Create(leader.Name)
		others := slices.DeleteFunc(votersOf(s, s.Shelf(leader.Name)), func(m *sim.Machine) bool { return m == leader })
		inAtlas := func(m *sim.Machine) int { return min(slices.Index(s.Atlas().Voters, m.ID()), 0) }
		slices.SortStableFunc(others, func(a, b *sim.Machine) int { return inAtlas(a) - inAtlas(b) })
		if inAtlas(others[0]) == 0 {
			t.Fatal("the atlas would lose its quorum too")
		}
		leader.Kill()
		others[0].Kill()
		s.Advance(2 * time.Second)
		others[1].Kill()
		s.Advance(30 * time.Second)
		if a := s.Get("virginia-2", key); a.Outcome.Status != object.Succeeded {
			t.Errorf("the shelf has stopped: a read gets %s", story.Describe(a.Outcome))
		}
	})
}

func TestAShelfOutlivesThreeDeathsThatAreASecondApart(t *testing.T) {
	for _, order := range [][]int{{0, 2, 4}, {4, 2, 0}, {2, 0, 4}, {3, 4, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			s := story.Sized(t, 3, 3)
			key, voters := s.Create("osaka-2"), votersOf(s, s.Shelf("osaka-2"))
			for _, at := range order {
				voters[at].Kill()
				s.Advance(time.Second)
			}
			s.Advance(5 * time.Second)
			s.Expect(running(s)[0].Name, key, "0")
		})
	}
}
