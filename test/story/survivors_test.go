package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// fillEveryProxy stores some objects, and gives each proxy a share of which they take a percentage. It returns the shares by name.
func fillEveryProxy(s *story.Stage, percent int) map[string]int {
	for _, m := range s.Machines() {
		for range 2 {
			overwrite(s, m.Name, s.UnusedKey(m.Name), filler("x", object.MaxValueBytes))
		}
	}
	s.Advance(30 * time.Second)
	s.MustSettle() // a replica that is on its way would be missing from the shares
	shares := map[string]int{}
	for _, m := range s.Machines() {
		shares[m.Name] = m.Core().Stats().Memory * 100 / percent
		m.SetMemory(shares[m.Name])
	}
	return shares
}

// Bug 1306.
func TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		shares := fillEveryProxy(s, 90)
		for _, m := range s.In("seoul") {
			m.Kill()
		}
		overfull := func(m *sim.Machine) bool { return m.Core().Stats().Memory > shares[m.Name] }
		if s.Until(2*time.Minute, func() bool { return slices.ContainsFunc(running(s), overfull) }) {
			t.Errorf("the survivors have so many percent of their shares: %v", percents(s))
		}
	})
}

// Bug 1710, as real proxies showed it.
func TestTheShelvesOfAFullClusterOutliveThreeProxiesThatDieInTurn(t *testing.T) {
	s, _ := fillAlike(t, 90)
	for _, name := range []string{"osaka-3", "tokyo-3", "seoul-3"} {
		s.Machine(name).Kill()
		s.Advance(30 * time.Second)
	}
	expectVotersToSpare(s)
}

// Bug 1710.
func TestAShelfOfAFullClusterOutlivesThreeVotersThatDieInTurn(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.UnusedKey("osaka-2")
		s.MustPut("osaka-2", key, `"kept"`)
		fillEveryProxy(s, 90)
		for _, name := range s.Names(s.Atlas().Shelf(s.Shelf("osaka-2")).Voters)[2:] {
			s.Machine(name).Kill()
			s.Advance(time.Minute)
		}
		s.Expect("osaka-2", key, `"kept"`)
	})
}

// Bug 2802. No proxy has room for one more replica.
func TestAShelfOfAFullClusterAsksForRoomAndTakesNoOthersVoter(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.UnusedKey("osaka-2"), s.Shelf("osaka-2")
		s.MustPut("osaka-2", key, `"kept"`)
		fillEveryProxy(s, 90)
		before, voters := s.Atlas(), votersOf(s, id)
		for _, m := range voters[2:4] {
			m.Kill()
			s.Advance(time.Minute)
		}
		for _, was := range before.Shelves {
			for _, voter := range was.Voters {
				if m := s.MachineOf(voter); m.Running() && !votesIn(s, m, was.ID) {
					t.Errorf("shelf %d has had to give up %s", was.ID, m.Name)
				}
			}
		}
		const replica = 2 * object.MaxValueBytes // the most by which a last resort passes a share
		overfull := func(m *sim.Machine) bool { return m.Core().Stats().Memory >= m.Core().Stats().MemoryLimit+replica }
		if !waitsForRoom(s) || slices.ContainsFunc(running(s), overfull) {
			t.Errorf("the status says that room is lacking: %t. The proxies are so many percent full: %v", waitsForRoom(s), percents(s))
		}
		s.Add("frankfurt").SetMemory(1 << 30)
		s.Advance(10 * time.Second)
		voters[4].Kill()
		s.Advance(time.Minute)
		s.Expect("osaka-2", key, `"kept"`)
	})
}

func TestAShelfWithoutRoomGivesUpTheDeadIfThatLetsItBearAnotherDeath(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.MustPut("osaka-2", key, `"kept"`)
		_, voters := cramp(s)
		for _, m := range []*sim.Machine{voters[1], voters[2], voters[4]} {
			m.Kill()
			s.Advance(30 * time.Second)
		}
		s.Expect("osaka-2", key, `"kept"`)
	})
}

// fillAlike gives every shelf of three regions of three the same objects, and every proxy the same share, of which the fullest uses a percentage.
func fillAlike(t *testing.T, percent int) (s *story.Stage, share int) {
	t.Parallel()
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 3, Settings: atlas.DefaultSettings(), Segment: 32 << 10}) // logs are then as small a part of the share as on a real proxy
	if err != nil {
		t.Fatal(err)
	}
	s = &story.Stage{Cluster: c, T: t}
	for _, m := range s.Machines() {
		for range 8 {
			s.MustPut(m.Name, s.UnusedKey(m.Name), filler("x", object.MaxValueBytes))
		}
	}
	s.Advance(30 * time.Second)
	for _, m := range s.Machines() {
		share = max(share, m.Core().Stats().Memory*100/percent)
	}
	setMemory(s, share)
	s.Advance(20 * time.Second)
	s.MustSettle()
	return s, share
}

func setMemory(s *story.Stage, share int) {
	for _, m := range s.Machines() {
		m.SetMemory(share)
	}
}

// keepWriting creates an object of some size on the shelf of each running proxy, every five seconds, and deletes it again.
func keepWriting(s *story.Stage, length time.Duration, bytes int) {
	for end := s.Now() + length; s.Now() < end; s.Advance(5 * time.Second) {
		for _, m := range running(s) {
			if s.Atlas().Proxy(m.ID()).State == atlas.Up {
				key := s.UnusedKey(m.Name)
				if a := s.Put(m.Name, key, filler("x", bytes)); a.Outcome.Status != object.Succeeded {
					s.T.Fatalf("a write gets %s, and the proxies are so many percent full: %v", story.Describe(a.Outcome), percents(s))
				}
				s.MustPut(m.Name, key, "")
			}
		}
	}
}

func percents(s *story.Stage) (full []int) {
	for _, m := range running(s) {
		full = append(full, 100*m.Core().Stats().Memory/m.Core().Stats().MemoryLimit)
	}
	return full
}

func expectVotersToSpare(s *story.Stage) {
	for _, shelf := range s.Status("osaka-1").Shelves {
		if len(shelf.Healthy) <= len(shelf.Voters)/2+1 {
			s.T.Errorf("shelf %d has no voter to spare: %v of %v", shelf.ID, shelf.Healthy, shelf.Voters)
		}
	}
}

func waitsForRoom(s *story.Stage) bool {
	return slices.ContainsFunc(s.Status("osaka-1").Shelves, func(shelf atlas.ShelfStatus) bool { return shelf.NoRoom })
}

// Bug 2803. On average the proxies are 57% full.
func TestNoProxyRefusesWritesWhileTheAtlasVotersBesideItHaveRoom(t *testing.T) {
	s, _ := fillAlike(t, 80)
	s.Advance(10 * time.Second)
	keepWriting(s, time.Second, 5<<10)
}

// Bug 2500.
func TestLeavesThatDoNotFitWaitAndHaveNoWriteRefused(t *testing.T) {
	s, share := fillAlike(t, 62)
	leavers := []string{"osaka-3", "tokyo-3", "seoul-3"}
	s.Command("osaka-1", atlas.Command{Leave: leavers})
	keepWriting(s, 90*time.Second, 5<<10)
	if !waitsForRoom(s) {
		t.Error("the status does not say that room is lacking")
	}
	setMemory(s, 2*share)
	s.Await("the end of the leaves", func() bool {
		return !slices.ContainsFunc(leavers, func(name string) bool { return s.Atlas().ProxyNamed(name) != nil })
	})
}

// Bug 2501.
func TestTheStatusSaysWhenARetirementWaitsForRoom(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id := s.Shelf("osaka-2")
		enlarge(s, "osaka-2")
		for _, m := range s.Machines() {
			m.SetMemory(1 << 20)
		}
		s.Advance(3 * time.Second)
		spare := s.Add("osaka")
		spare.SetMemory(1 << 30)
		s.Add("osaka").SetMemory(1 << 30)
		s.Advance(10 * time.Second)
		s.Command("osaka-1", atlas.Command{Leave: []string{"osaka-2"}})
		s.Advance(s.Atlas().Settings.RetireAfter + 10*time.Second)
		if shelf := s.Atlas().Shelf(id); shelf.State != atlas.Open || !slices.Contains(shelf.Voters, spare.ID()) || s.Atlas().ProxyNamed("osaka-2") != nil {
			t.Fatalf("the leave has not ended, or the shelf has found a successor: %+v", shelf)
		}
		if !waitsForRoom(s) {
			t.Error("the status does not say that room is lacking")
		}
		setMemory(s, 1<<30)
		s.Await("its retirement", func() bool { return s.Atlas().Shelf(id).Ended() })
	})
}

func TestAThirdOfAFullClusterDiesInTurnAndNoCheckoutIsRefused(t *testing.T) {
	s, share := fillAlike(t, 78)
	for _, name := range []string{"osaka-3", "tokyo-3", "seoul-3"} {
		s.Machine(name).Kill()
		s.Advance(2 * time.Second)
		keepWriting(s, 30*time.Second, 100)
	}
	expectVotersToSpare(s)
	if !waitsForRoom(s) {
		t.Error("the status does not say that room is lacking")
	}
	setMemory(s, 3*share)
	s.Await("five voters for every shelf", func() bool {
		return !slices.ContainsFunc(s.Atlas().Shelves, func(shelf atlas.Shelf) bool { return !shelf.Ended() && len(shelf.Voters) != 5 })
	})
}

func TestAPlainRestartCopiesNoReplica(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		for _, name := range []string{"osaka-2", s.MachineOf(s.Status("osaka-1").Leader).Name} {
			before, m := s.Atlas(), s.Machine(name)
			stepAsideAndExit(s, m)
			s.Advance(6 * time.Second)
			m.Restart()
			s.MustSettle()
			for _, was := range before.Shelves {
				if now := s.Atlas().Shelf(was.ID); now.Planned != was.Planned {
					t.Errorf("for a restart of %s, shelf %d has gone from %v to %v", name, was.ID, was.Voters, now.Voters)
				}
			}
		}
	})
}

func TestAProxyThatRestartsLosesItsPlaceOnceAnotherVoterDies(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id := s.Shelf("frankfurt-2")
		voters := votersOf(s, id)
		stepAsideAndExit(s, voters[1])
		s.Advance(2 * time.Second)
		voters[2].Kill()
		if !s.Until(3*time.Second, func() bool { return !votesIn(s, voters[1], id) && !votesIn(s, voters[2], id) }) {
			t.Errorf("the shelf keeps the voters %v", votersOf(s, id))
		}
	})
}

func stepAsideAndExit(s *story.Stage, m *sim.Machine) {
	m.StepAside()
	s.Advance(10 * time.Millisecond)
	s.Await("its handovers", func() bool { return m.Core().Stats().Shelves+m.Core().Stats().Pending == 0 })
	m.Kill()
}
