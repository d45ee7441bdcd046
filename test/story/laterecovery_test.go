package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The request has passed its proxy's checks, or the atlas has missed that the shelf served.
func TestALateRecoverySparesAShelfThatHasServedMeanwhile(t *testing.T) {
	for name, lookAway := range map[string]func(*story.Stage) (end func()){
		"the atlas sees it":       func(*story.Stage) func() { return func() {} },
		"the atlas has no leader": func(s *story.Stage) func() { return splitAtlas(s).End },
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const at = "virginia-2"
				key, shelf := s.Create(at), s.Shelf(at)
				split := func() (end func()) {
					tap := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == replica.GroupID(shelf) })
					s.Advance(20 * time.Second)
					return tap.End
				}
				recoverSince := func(since atlas.Version) node.CommandResult {
					var result *node.CommandResult
					s.Machine(at).CommandSince(atlas.Command{Recover: shelf}, since, func(v node.CommandResult) { result = &v })
					s.Await("the command", func() bool { return result != nil })
					return *result
				}
				mend := split()
				asked := s.Atlas().Version
				if !s.Atlas().Shelf(shelf).Stranded {
					t.Fatal("the shelf is not stranded")
				}
				lookAgain := lookAway(s)
				mend()
				s.Advance(10 * time.Second)
				s.MustPut(at, key, "1")
				split()
				lookAgain()
				s.Advance(10 * time.Second)

				if v := recoverSince(asked); v.Status != object.Invalid || s.Atlas().IsLost(shelf) {
					t.Fatalf("the late request ends with %v: %s", v.Status, v.Detail)
				}
				if v := recoverSince(s.Atlas().Version); v.Status != object.Succeeded {
					t.Fatalf("a new one with %v: %s", v.Status, v.Detail)
				}
			})
		})
	}
}

// A proxy that stands still cannot notice that the atlas has had a leader.
func TestARecoveryOfTheAtlasDoesNotOutlastAPauseOfItsProxy(t *testing.T) {
	for name, c := range map[string]struct {
		after time.Duration
		halt  func(*sim.Machine)
	}{
		"paused before the request arrives": {0, (*sim.Machine).Pause},
		"frozen in the first round":         {time.Second, func(m *sim.Machine) { m.Freeze() }},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				at, voters := s.Machine("virginia-2"), s.Names(s.Atlas().Voters)
				named := slices.DeleteFunc(voters, func(name string) bool { return name == at.Name })[:3]
				forNamed := func(do func(*sim.Machine)) {
					for _, name := range named {
						do(s.Machine(name))
					}
					s.Advance(8 * time.Second)
				}
				story.Intercept(s, func(l story.Sent[*replica.Message]) bool { // so that no voter is replaced between the outages
					return l.Message.Group == 0 && l.Message.Snapshot != nil
				})
				forNamed((*sim.Machine).Pause)
				var result *node.CommandResult
				at.RecoverAtlas(named, func(v node.CommandResult) { result = &v })
				s.Advance(c.after)
				c.halt(at)
				// It hears nothing of the time between the two outages.
				deaf := story.Intercept(s, func(l story.Sent[wire.Message]) bool { return l.To == at })
				forNamed((*sim.Machine).Resume)
				if s.Status("osaka-2") == nil {
					t.Fatal("the first outage has not ended")
				}
				forNamed((*sim.Machine).Pause)
				deaf.End()
				at.Resume()
				s.Await("the recovery", func() bool { return result != nil })
				if result.Status == object.Succeeded {
					t.Fatalf("%v are removed in a later outage", named)
				}
				if v := s.RecoverAtlas(at.Name, named...); v.Status != object.Succeeded {
					t.Fatalf("a new request ends with: %s", v.Detail)
				}
			})
		})
	}
}

func TestAShelfCanBeRecoveredThoughEachVersionOfTheAtlasTakesSeconds(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const at = "virginia-2"
		shelf := s.Shelf(at)
		for _, id := range s.Atlas().Voters {
			s.MachineOf(id).SetDiskDelay(3200 * time.Millisecond)
		}
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == replica.GroupID(shelf) })
		s.Advance(time.Minute)
		var result *node.CommandResult
		s.Machine(at).Command(atlas.Command{Recover: shelf}, time.Minute, func(v node.CommandResult) { result = &v })
		s.Await("the command", func() bool { return result != nil })
		if result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
	})
}

func TestVotersWithSlowDisksElectALeaderInAFewTerms(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := story.Seeded(t, seed, format.Newest, 5, 1)
		term := func() (term uint64) {
			for _, m := range running(s) {
				if r := m.Core().Stats().Groups[0]; r.ID == 0 && r.Leader == m.ID() {
					term = r.Last.Term
				}
			}
			return term
		}
		before := term()
		for _, m := range s.Machines() {
			m.SetDiskDelay(3200 * time.Millisecond)
		}
		s.MachineOf(s.Machines()[0].Core().Stats().Groups[0].Leader).Kill()
		if !s.Until(5*time.Minute, func() bool { return term() > before }) || term() > before+4 {
			t.Errorf("with seed %d, term %d is followed by %d", seed, before, term())
		}
	}
}
