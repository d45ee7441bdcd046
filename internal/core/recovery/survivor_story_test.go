package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// crashedSurvivor is a story in which the voter with a lost shelf's best log crashes as the recovery begins.
type crashedSurvivor struct {
	*story.Stage
	lost     object.ShelfID
	survivor *sim.Machine
}

// newCrashedSurvivor leaves some voters of five alive, and returns when the best of them has long been absent.
func newCrashedSurvivor(t *testing.T, alive int, assumeStopped bool) *crashedSurvivor {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	c, err := sim.Start(sim.Options{Seed: 2, Regions: 6, Proxies: 5, Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	s := &crashedSurvivor{Stage: &story.Stage{Cluster: c, T: t}, survivor: c.Machine("osaka-1")}
	s.lost = s.Shelf("osaka-1")
	others := slices.DeleteFunc(slices.Clone(s.Atlas().Shelf(s.lost).Voters), func(id object.ProxyID) bool { return id == s.survivor.ID() })
	for _, id := range others[alive-1:] {
		s.MachineOf(id).Kill()
	}
	s.Advance(15 * time.Second)
	s.recoverAll(assumeStopped)
	s.survivor.Crash()
	s.Advance(time.Minute)
	return s
}

func (s *crashedSurvivor) recoverAll(assumeStopped bool) {
	for _, shelf := range s.Atlas().Shelves {
		if shelf.Stranded {
			if v := s.Command("frankfurt-1", atlas.Command{Recover: shelf.ID, AssumeStopped: assumeStopped}); v.Status != object.Succeeded {
				s.T.Fatal(v.Detail)
			}
		}
	}
}

func (s *crashedSurvivor) mustEndWith(survivor object.ProxyID) {
	s.Await("the recovery", func() bool { return !s.Atlas().Shelf(s.lost).Recovering() })
	sources := s.Atlas().Shelf(s.Atlas().Shelf(s.lost).Successor).Recovery.Sources
	if !slices.ContainsFunc(sources, func(from atlas.Source) bool { return from.Shelf == s.lost && from.Survivor == survivor }) {
		s.T.Fatalf("shelf %d should be revived from proxy %d: %+v", s.lost, survivor, sources)
	}
}

func TestASurvivorIsNotShutOutWhileItsShelfIsRecovered(t *testing.T) {
	s := newCrashedSurvivor(t, 1, false)
	rejoin := &atlas.JoinRequest{Name: s.survivor.Name, Region: s.survivor.Region, PublicKey: []byte("from an empty folder")}
	if s.Atlas().Edit().Do(atlas.Command{Join: rejoin}) == nil {
		t.Error("a join under the survivor's name is admitted")
	}
	if s.Command("frankfurt-1", atlas.Command{Remove: s.survivor.Name}).Status == object.Succeeded {
		t.Fatal("the survivor was removed without force")
	}
	s.survivor.Restart()
	s.mustEndWith(s.survivor.ID())
}

func TestARecoveryWaitsForASurvivorThatRestarts(t *testing.T) {
	t.Run("though the missing voters are assumed stopped", func(t *testing.T) {
		s := newCrashedSurvivor(t, 1, true)
		s.recoverAll(false) // asking again gives up nobody
		s.Advance(30 * time.Second)
		s.survivor.Restart()
		s.mustEndWith(s.survivor.ID())
	})
	t.Run("though another survivor answers", func(t *testing.T) {
		s := newCrashedSurvivor(t, 2, false)
		s.survivor.Restart()
		s.mustEndWith(s.survivor.ID())
	})
}

func TestAVoterThatReturnsDuringARecoveryIsASurvivor(t *testing.T) {
	s := newCrashedSurvivor(t, 1, false)
	late := s.MachineOf(s.Atlas().Shelf(s.lost).Former[0])
	late.Restart()
	s.Advance(10 * time.Second)
	late.Crash()
	s.Advance(time.Minute)
	if a := s.Atlas(); !a.Shelf(s.lost).Recovering() || !a.Losses().Awaits(a.Shelf(s.lost), late.ID()) {
		t.Errorf("%s is not awaited: %+v", late.Name, a.Shelf(s.lost))
	}
}

// A removal ends the wait for a survivor's log, but is no word that the shelf has stopped.
func TestAShelfWhoseLastSurvivorIsRemovedStaysUnfenced(t *testing.T) {
	s := newCrashedSurvivor(t, 1, false)
	s.Command("frankfurt-1", atlas.Command{Remove: s.survivor.Name, Force: true})
	s.Advance(time.Minute)
	successor := s.Atlas().Shelf(s.Atlas().Shelf(s.lost).Successor)
	if successor.WaitingOn == nil || !slices.Contains(successor.WaitingOn.Unfenced, s.lost) {
		t.Fatalf("the successor waits on %+v", successor.WaitingOn)
	}
	s.recoverAll(true)
	s.mustEndWith(0)
}

func TestTheOperatorCanGiveUpASurvivorThatHasDied(t *testing.T) {
	t.Run("by assuming again that the missing voters have stopped", func(t *testing.T) {
		s := newCrashedSurvivor(t, 1, true)
		s.recoverAll(true)
		s.mustEndWith(0)
	})
	t.Run("by removing it with force", func(t *testing.T) {
		s := newCrashedSurvivor(t, 1, true)
		s.Command("frankfurt-1", atlas.Command{Remove: s.survivor.Name, Force: true})
		s.mustEndWith(0)
	})
}
