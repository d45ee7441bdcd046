package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func namesOfMachines(machines []*sim.Machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.Name)
	}
	return names
}

// giveUp does all that an operator can to go on without the other side of a cut, and reports whether anything was granted.
func giveUp(s *story.Stage, at *sim.Machine, others []*sim.Machine) (granted bool) {
	granted = s.RecoverAtlas(at.Name, namesOfMachines(others)...).Status == object.Succeeded
	s.Advance(5 * time.Second)
	commands := []atlas.Command{{Join: others[0].Namesake()}}
	for _, m := range others {
		commands = append(commands, atlas.Command{Remove: m.Name, Force: true})
	}
	for _, c := range commands {
		granted = s.Command(at.Name, c).Status == object.Succeeded || granted
	}
	return granted
}

func admits(m *sim.Machine) bool { return m.Running() && m.Freshness() == node.CaughtUp }

// Each side's operator takes the other side for dead. The first has the atlas's quorum.
func TestOnlyTheSideWithMostOfTheRollGoesOn(t *testing.T) {
	for name, size := range map[string]int{"a minority has the atlas": 4, "it is half and half": 5, "the majority has the atlas": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story.Sized(t, 5, 2)
			voters := atlasVoters(s)
			rest := slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return slices.Contains(voters, m) })
			all := slices.Concat(voters[:3], rest, voters[3:])
			first, second := all[:size], all[size:]
			s.Isolate(first...)
			s.Advance(15 * time.Second)
			for _, sides := range [][2][]*sim.Machine{{first, second}, {second, first}} {
				if most := len(sides[0]) > 5; !most && giveUp(s, sides[0][0], sides[1]) {
					t.Errorf("%d proxies of ten have given up others", len(sides[0]))
				}
			}
			for _, sides := range [][2][]*sim.Machine{{first, second}, {second, first}} {
				if most := len(sides[0]) > 5; most && !giveUp(s, sides[0][0], sides[1]) {
					t.Errorf("%d proxies of ten could not go on", len(sides[0]))
				}
			}
			s.Advance(5 * time.Second)
			for _, side := range [][]*sim.Machine{first, second} {
				if slices.ContainsFunc(side, admits) != (len(side) > 5) {
					t.Errorf("a side of %d admits requests: %v", len(side), len(side) <= 5)
				}
			}
		})
	}
}

func TestAMinoritySaysSoAndGoesOnOnceOneMoreProxyReturns(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 2)
	key, voters := s.Create("osaka-1"), atlasVoters(s)
	others := slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return slices.Contains(voters, m) })
	for _, m := range others {
		m.Crash()
	}
	s.Advance(30 * time.Second)
	outages := findOutages(s)
	if len(outages) != 1 || outages[0].Cause != "minority" || !strings.Contains(outages[0].Problem, others[0].Name) || len(outages[0].Commands) > 0 {
		t.Fatalf("the status says %+v", outages)
	}
	others[0].Restart()
	s.Advance(5 * time.Second)
	if !admits(voters[0]) {
		t.Error("six proxies of ten refuse requests")
	}
	for _, m := range others {
		m.Restart()
	}
	s.MustSettle()
	s.Expect("osaka-1", key, "0")
}

// Newcomers must not take the places of a lost shelf's survivors before the recovered atlas has called it stranded.
func TestAShelfThatWasLostWithTheAtlasKeepsItsTrueVotersWhileMostProxiesAreLeft(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id := s.Shelf("osaka-2")
		was, dead := s.Atlas().Shelf(id).Voters, slices.Concat(votersOf(s, id)[:4], atlasVoters(s)[:3])
		for _, m := range dead {
			m.Crash()
		}
		s.Advance(10 * time.Second)
		if v := s.RecoverAtlas(running(s)[0].Name, namesOfMachines(dead)...); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		s.Add("osaka")
		s.Add("frankfurt")
		s.Advance(20 * time.Second)
		if is := s.Atlas().Shelf(id).Voters; !slices.Equal(is, was) {
			t.Errorf("it has the voters %v, and is said to have %v", was, is)
		}
	})
}

func TestOfTwoLikeRecoveriesAtOnceOneSucceeds(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 2)
	dead := atlasVoters(s)[:3]
	for _, m := range dead {
		m.Crash()
	}
	s.Advance(10 * time.Second)
	var ended []object.Status
	for _, m := range running(s)[:2] {
		m.RecoverAtlas(namesOfMachines(dead), func(v node.CommandResult) { ended = append(ended, v.Status) })
	}
	s.Await("both recoveries", func() bool { return len(ended) == 2 })
	if !slices.Equal(ended, []object.Status{object.Unavailable, object.Succeeded}) {
		t.Errorf("they end as %v", ended)
	}
}

// Both operators name only a few, so the proxies in between answer both. The first result is lost on its way to them.
func TestTwoRecoveriesAtOnceThatGiveEachOtherUpEndInOneCluster(t *testing.T) {
	t.Parallel()
	recoverAsRivals(t, story.Sized(t, 5, 2))
}

func TestTheRivalThatLosesLeavesNoLearnerBehind(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		recoverAsRivals(t, story.Seeded(t, seed, format.Newest, 5, 2))
	}
}

func recoverAsRivals(t *testing.T, s *story.Stage) {
	voters := atlasVoters(s)
	for _, m := range voters[:3] {
		m.Crash()
	}
	rivals := slices.DeleteFunc(running(s), func(m *sim.Machine) bool { return slices.Contains(voters, m) })[:2]
	story.Intercept(s, func(l story.Sent[wire.Message]) bool {
		return l.From != l.To && slices.Contains(rivals, l.From) && slices.Contains(rivals, l.To)
	})
	s.Advance(10 * time.Second)
	lost := story.Intercept(s, func(l story.Sent[wire.Message]) bool {
		_, isAtlas := l.Message.(atlas.Update)
		return isAtlas
	})
	var begun []atlas.Version
	ended := 0
	for i, m := range rivals {
		m.RecoverAtlas(append(namesOfMachines(voters[:3]), rivals[1-i].Name), func(v node.CommandResult) {
			if ended++; v.Status == object.Succeeded {
				begun = append(begun, v.Atlas.Version)
			}
		})
	}
	s.Await("both recoveries", func() bool { return ended == 2 })
	if len(begun) == 0 || len(begun) == 2 && begun[0] == begun[1] {
		t.Fatalf("they begin with the versions %v", begun)
	}
	lost.End()
	s.Advance(15 * time.Second)
	if admitting := slices.DeleteFunc(running(s), func(m *sim.Machine) bool { return !admits(m) }); len(admitting) != 6 || admits(rivals[0]) == admits(rivals[1]) {
		t.Errorf("%v admit requests", admitting)
	}
}
