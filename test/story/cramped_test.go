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

// cramp fills a shelf in Osaka so that only its own voters have room for it.
func cramp(s *story.Stage) (id object.ShelfID, voters []*sim.Machine) {
	id = s.Shelf("osaka-2")
	for range 5 {
		overwrite(s, "osaka-2", s.UnusedKey("osaka-2"), filler("x", 200<<10))
	}
	voters = votersOf(s, id)
	for _, m := range s.Machines() {
		if slices.Contains(voters, m) {
			m.SetMemory(1 << 30)
		} else {
			m.SetMemory(1 << 20)
		}
	}
	s.Advance(3 * time.Second)
	return id, voters
}

func TestANewLeaderOfTheAtlasOverfillsNoProxy(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const at = "frankfurt-1"
		id, voters := cramp(s)
		leader := s.MachineOf(s.Status(at).Leader)
		if !slices.Contains(voters, leader) {
			t.Fatalf("%s leads the atlas, and does not vote in the shelf", leader.Name)
		}
		s.Command(at, atlas.Command{Leave: []string{leader.Name}})
		s.Advance(10 * time.Second)
		if s.Status(at).Leader == leader.ID() {
			t.Fatal("the atlas has no new leader")
		}
		for _, m := range votersOf(s, id) {
			if !slices.Contains(voters, m) {
				t.Errorf("%s was given a shelf that it has no room for", m.Name)
			}
		}
	})
}

func TestTheStatusSaysWhenALeaveWaitsForRoom(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const at = "frankfurt-1"
		id, voters := cramp(s)
		cramped := func() bool {
			return slices.ContainsFunc(s.Status(at).Shelves, func(shelf atlas.ShelfStatus) bool { return shelf.ID == id && shelf.NoRoom })
		}
		if cramped() {
			t.Fatal("a shelf that needs no new voter is said to lack room")
		}
		leaver := voters[2].ID()
		s.Command(at, atlas.Command{Leave: []string{voters[2].Name}})
		s.Advance(30 * time.Second)
		if state := s.Atlas().Proxy(leaver).State; state != atlas.Leaving || !cramped() {
			t.Fatalf("the proxy is %v, and the status says that room is lacking: %t", state, cramped())
		}
		for _, m := range s.Machines() {
			m.SetMemory(1 << 30)
		}
		s.Await("the end of the leave", func() bool { return s.Atlas().Proxy(leaver).State == atlas.Removed })
		if cramped() {
			t.Error("the status still says that room is lacking")
		}
	})
}

func TestANewcomerIsGivenNoShelfBeforeItHasToldItsMemory(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id, voters := cramp(s)
		leaver := s.Atlas().Proxy(voters[2].ID())
		s.Command("frankfurt-1", atlas.Command{Leave: []string{leaver.Name}})
		s.Advance(10 * time.Second)
		newcomer := s.Add(s.Atlas().Regions[leaver.Region].Name)
		newcomer.SetMemory(1 << 20)
		if s.Until(10*time.Second, func() bool {
			p := s.Atlas().ProxyNamed(newcomer.Name)
			return p != nil && slices.Contains(s.Atlas().Shelf(id).Voters, p.ID)
		}) {
			t.Fatal("it was given a shelf that it has no room for")
		}
		newcomer.SetMemory(1 << 30)
		s.Await("the end of the leave", func() bool { return s.Atlas().Proxy(leaver.ID).State == atlas.Removed })
	})
}

// votesIn reports whether a machine is planned as a voter of a shelf.
func votesIn(s *story.Stage, m *sim.Machine, id object.ShelfID) bool {
	p := s.Atlas().ProxyNamed(m.Name)
	return p != nil && slices.Contains(s.Atlas().Shelf(id).Voters, p.ID)
}

func TestANewcomerAdoptsAShelfOnlyIfItHasRoom(t *testing.T) {
	for what, memory := range map[string]int{"small": 1 << 20, "large": 1 << 30} {
		t.Run(what, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				id, _ := cramp(s)
				s.Command("frankfurt-1", atlas.Command{Leave: []string{"osaka-2"}})
				s.Advance(4 * time.Second)
				newcomer := s.Add("osaka")
				newcomer.SetMemory(memory)
				voted := s.Until(10*time.Second, func() bool { return votesIn(s, newcomer, id) })
				home, roomy := s.Shelf(newcomer.Name), what == "large"
				if voted != roomy || (home == id) != roomy || home == 0 {
					t.Errorf("it is the home of shelf %d, and votes in shelf %d: %t", home, id, voted)
				}
			})
		})
	}
}

func TestAHomeThatReturnsWithLessMemoryWaitsForRoom(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id, _ := cramp(s)
		home, key := s.Machine("osaka-2"), s.UnusedKey("osaka-2")
		for _, m := range s.Machines() {
			m.SetMemory(1 << 30)
		}
		home.Kill()
		if !s.Until(time.Minute, func() bool { return !slices.Contains(s.Atlas().Members(id), home.ID()) }) {
			t.Fatal("it was not replaced")
		}
		home.SetMemory(1 << 20)
		home.Restart()
		if s.Until(10*time.Second, func() bool { return votesIn(s, home, id) }) {
			t.Fatal("it was given a shelf that it has no room for")
		}
		s.MustPut(home.Name, key, `"served"`)
		home.SetMemory(1 << 30)
		s.Await("its return to the shelf", func() bool { return votesIn(s, home, id) })
	})
}

// Bug 2800.
func TestAHomeIsNotSeatedIfItsShelfWouldThenRefuseWrites(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id, _ := cramp(s)
		setMemory(s, 1<<30)
		home := s.Machine("osaka-2")
		home.Kill()
		s.Await("its replacement", func() bool { return !slices.Contains(s.Atlas().Members(id), home.ID()) })
		s.Advance(15 * time.Second)
		home.SetMemory(5 * 200 << 10 * 100 / 74)
		home.Restart()
		if s.Until(20*time.Second, func() bool { return votesIn(s, home, id) }) {
			t.Error("it was given a shelf that takes three quarters of its share")
		}
	})
}

func TestAHomeThatStaysTooSmallGetsAnotherShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const memory = 1 << 19
		key := s.Create("osaka-2")
		s.MustPut("osaka-2", key, `"kept"`)
		id, _ := cramp(s)
		home := s.Machine("osaka-2")
		for _, m := range s.Machines() {
			m.SetMemory(1 << 30)
		}
		home.Kill()
		if !s.Until(time.Minute, func() bool { return !slices.Contains(s.Atlas().Members(id), home.ID()) }) {
			t.Fatal("it was not replaced")
		}
		home.SetMemory(memory)
		home.Restart()
		s.Await("the end of its old replica", func() bool { return home.Core().Stats().Memory < memory })
		if s.Until(s.Atlas().Settings.RetireAfter+30*time.Second, func() bool { return home.Core().Stats().Memory > memory }) {
			t.Fatalf("it keeps %d bytes, and may keep %d", home.Core().Stats().Memory, memory)
		}
		s.MustSettle()
		if own := s.Shelf(home.Name); own == id || !s.Atlas().Shelf(id).Ended() {
			t.Fatalf("it is the home of shelf %d, and shelf %d is %v", own, id, s.Atlas().Shelf(id).State)
		}
		s.Expect(home.Name, key, `"kept"`)
		s.MustPut(home.Name, s.UnusedKey(home.Name), `"served"`)
	})
}
