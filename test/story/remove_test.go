package story_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The same as test/operators/remove_stranded_voter.py, and also in the seconds before the shelf is called stranded.
func TestRemovingAVoterThatAShelfNeedsTakesForce(t *testing.T) {
	for name, c := range map[string]struct {
		dead           int
		after          time.Duration
		force, removes bool
	}{
		"control: one is dead":    {1, 20 * time.Second, false, true},
		"control: two are dead":   {2, 4 * time.Second, false, true},
		"control: with force":     {3, 20 * time.Second, true, true},
		"three are dead":          {3, 20 * time.Second, false, false},
		"three have just stopped": {3, 4 * time.Second, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const at = "frankfurt-1"
				leader := s.Status(at).Leader
				dead := slices.DeleteFunc(votersOf(s, s.Shelf("osaka-2")), func(m *sim.Machine) bool { return m.ID() == leader })[:c.dead]
				for _, m := range dead {
					m.Kill()
				}
				s.Advance(c.after)
				v := s.Command(at, atlas.Command{Remove: dead[0].Name, Force: c.force})
				if removed := v.Status == object.Succeeded; removed != c.removes || !removed && v.Status != object.Invalid {
					t.Fatalf("removed: %v; %s", removed, v.Detail)
				}
			})
		})
	}
}

// The last write is on two disks that come back old, and on a voter that is down. Giving that voter up must not end the
// wait for it, since the other four would then lose the write without a word.
func TestGivingUpAVoterDoesNotEndTheWaitForIt(t *testing.T) {
	for _, how := range []string{"remove", "remove --force", "a join under its name"} {
		t.Run(how, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const at = "frankfurt-1"
				key := s.Create("osaka-2")
				rollBack := copyDisksAndDeploy(s)
				last, _, down := writeToBareQuorum(s, key)
				down.Kill()
				for _, m := range s.In("osaka") {
					m.Kill()
					rollBack[m]()
					m.Restart()
				}
				s.Advance(20 * time.Second)
				command := atlas.Command{Remove: down.Name, Force: how == "remove --force"}
				if how == "a join under its name" {
					command = atlas.Command{Join: &atlas.JoinRequest{Name: down.Name, Region: down.Region, PublicKey: []byte("another disk")}}
				}
				v := s.Command(at, command)
				if done := v.Status == object.Succeeded; done != command.Force || !done && !strings.Contains(v.Detail, "fletch remove --force") {
					t.Fatalf("%s: %v, %q", how, v.Status, v.Detail)
				}
				expectNeverOlder(s, at, key, last, 20*time.Second)
				if !command.Force {
					down.Restart()
					s.MustSettle()
					s.Expect(at, key, strconv.Itoa(last))
				}
			})
		})
	}
}

func TestTheStatusDoesNotAdviseStartingARemovedVoter(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const at = "frankfurt-1"
		leader := s.Status(at).Leader
		dead := slices.DeleteFunc(votersOf(s, s.Shelf("osaka-2")), func(m *sim.Machine) bool { return m.ID() == leader })[:3]
		for _, m := range dead {
			m.Kill()
		}
		s.Advance(20 * time.Second)
		s.Command(at, atlas.Command{Remove: dead[0].Name, Force: true})
		s.Advance(time.Second)
		start, rest, _ := strings.Cut(findOutages(s)[0].Advice, ". ")
		if strings.Contains(start, dead[0].Name) || !strings.Contains(start, dead[1].Name) || !strings.Contains(rest, "keep their data folders") {
			t.Errorf("%s is removed, and the advice is %q", dead[0], start+". "+rest)
		}
	})
}

func TestAProxyThatIsLeavingIsRemovedOnlyOnceItIsDead(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const at = "frankfurt-1"
		leader, id := s.Status(at).Leader, s.Shelf("osaka-2")
		voters := slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return m.ID() == leader })
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { // so that no handover ends
			return l.Message.Group == replica.GroupID(id) && l.Message.Snapshot != nil
		})
		s.Command(at, atlas.Command{Leave: []string{voters[0].Name}})
		s.Advance(5 * time.Second)
		if v := s.Command(at, atlas.Command{Remove: voters[0].Name}); v.Status != object.Invalid {
			t.Fatalf("the removal of a running proxy is %v", v.Status)
		}
		voters[0].Kill()
		s.Advance(5 * time.Second)
		mustRemove(s, at, voters[0].Name)
	})
}

// The plan names new voters, which are up, and have nothing yet.
func TestVotersThatAreAllLeavingAreNotShutOut(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const at = "frankfurt-1"
		id := s.Shelf("osaka-2")
		voters := votersOf(s, id)
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { // so that no handover ends
			return l.Message.Group == replica.GroupID(id) && l.Message.Snapshot != nil
		})
		for _, m := range voters {
			s.Command(at, atlas.Command{Leave: []string{m.Name}})
		}
		s.Advance(10 * time.Second)
		last := voters[4]
		join := &atlas.JoinRequest{Name: last.Name, Region: last.Region, PublicKey: []byte("another disk")}
		last.Kill()
		s.Advance(5 * time.Second)
		for _, command := range []atlas.Command{{Remove: last.Name}, {Join: join}} {
			if v := s.Command(at, command); !strings.Contains(v.Detail, "may need the disk") {
				t.Fatalf("%+v: %v, %q", command, v.Status, v.Detail)
			}
		}
	})
}

func TestJoinsCountNoVoterOfTheAtlasThatHasJustDied(t *testing.T) {
	for name, c := range map[string]struct{ dead, admitted int }{"one": {1, 1}, "two": {2, 0}, "none": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				leader := s.MachineOf(s.Status("osaka-1").Leader)
				voters := slices.DeleteFunc(slices.Clone(s.Atlas().Voters), func(id object.ProxyID) bool { return id == leader.ID() })
				story.Intercept(s, func(l story.Sent[*replica.Message]) bool { // so that no voter is replaced meanwhile
					return l.Message.Group == 0 && l.Message.Snapshot != nil
				})
				for _, id := range voters[:c.dead] {
					s.MachineOf(id).Crash()
				}
				for i, id := range voters[2:] {
					v := s.Command(leader.Name, atlas.Command{Join: s.MachineOf(id).Namesake()})
					if refused := strings.Contains(v.Detail, "the atlas has too few voters"); refused != (i >= c.admitted) {
						t.Fatalf("join %d is %v: %q", i+1, v.Status, v.Detail)
					}
				}
			})
		})
	}
}

// As with the atlas, but the proxies whose names are taken vote only in shelves.
func TestJoinsCountNoVoterOfAShelfThatHasJustDied(t *testing.T) {
	for name, c := range map[string]struct{ dead, admitted int }{"one": {1, 1}, "two": {2, 0}, "none": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				leader := s.MachineOf(s.Status("osaka-1").Leader)
				id, voters := shelfApartFromTheAtlas(t, s)
				story.Intercept(s, func(l story.Sent[*replica.Message]) bool { // so that no voter is replaced meanwhile
					return l.Message.Group == replica.GroupID(id) && l.Message.Snapshot != nil
				})
				for _, m := range voters[2 : 2+c.dead] {
					m.Crash()
				}
				for i, m := range voters[:2] {
					v := s.Command(leader.Name, atlas.Command{Join: m.Namesake()})
					if refused := strings.Contains(v.Detail, "has too few voters"); refused != (i >= c.admitted) {
						t.Fatalf("join %d is %v: %q", i+1, v.Status, v.Detail)
					}
				}
			})
		})
	}
}

// shelfApartFromTheAtlas returns a shelf and its followers, of which the first two do not vote in the atlas, and none leads it.
func shelfApartFromTheAtlas(t *testing.T, s *story.Stage) (object.ShelfID, []*sim.Machine) {
	leader := s.Status("osaka-1").Leader
	for _, shelf := range s.Atlas().Shelves {
		var apart, others []*sim.Machine
		for _, id := range shelf.Voters {
			switch {
			case id == shelf.Home || id == leader:
			case slices.Contains(s.Atlas().Voters, id):
				others = append(others, s.MachineOf(id))
			default:
				apart = append(apart, s.MachineOf(id))
			}
		}
		if len(apart) >= 2 && len(apart)+len(others) == 4 {
			return shelf.ID, append(apart, others...)
		}
	}
	t.Fatal("there is no such shelf")
	return 0, nil
}

// Three new proxies ask for the names of voters of the atlas, before any of those has been replaced in its group.
func TestJoinsDoNotShutOutMostVotersOfTheAtlas(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		leader := s.MachineOf(s.Status("osaka-1").Leader)
		voters := slices.DeleteFunc(slices.Clone(s.Atlas().Voters), func(id object.ProxyID) bool { return id == leader.ID() })
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { // so that no voter is replaced meanwhile
			return l.Message.Group == 0 && l.Message.Snapshot != nil
		})
		for _, id := range voters[:2] {
			m := s.MachineOf(id)
			m.Wipe()
			m.Restart()
			s.Await("the join", func() bool { return s.Atlas().Proxy(id).State == atlas.Removed })
		}
		third := s.MachineOf(voters[2])
		join := &atlas.JoinRequest{Name: third.Name, Region: third.Region, PublicKey: []byte("another disk")}
		if v := s.Command(leader.Name, atlas.Command{Join: join}); !strings.Contains(v.Detail, "the atlas has too few voters") {
			t.Fatalf("the third join is %v: %q", v.Status, v.Detail)
		}
		if v := s.Command(leader.Name, atlas.Command{AddToken: &atlas.Token{Name: "later", Hash: []byte("hash")}}); v.Status != object.Succeeded {
			t.Errorf("the atlas has stopped: %s", v.Detail)
		}
	})
}

// Two of a shelf's five voters are up, but get nothing of its log, as if they were still being rebuilt.
func TestAJoinDoesNotShutOutAVoterWhileOthersCatchUp(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const at = "frankfurt-1"
		key, id := s.Create("osaka-2"), s.Shelf("osaka-2")
		voters := slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return m.Name == "osaka-2" })
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(id) && (l.To == voters[0] || l.To == voters[1])
		})
		s.MustPut("osaka-2", key, "1")
		s.Advance(5 * time.Second)
		join := &atlas.JoinRequest{Name: voters[2].Name, Region: voters[2].Region, PublicKey: []byte("another disk")}
		if v := s.Command(at, atlas.Command{Join: join}); !strings.Contains(v.Detail, "too few voters that are caught up") {
			t.Fatalf("the join is %v: %q", v.Status, v.Detail)
		}
		s.Advance(time.Second)
		s.MustPut("osaka-2", key, "2")
	})
}

// docs/operations.md: after a region is drained, its keys "keep working".
func TestKeysOfARegionWorkThoughItsOnlyProxyWentBeforeItHadAShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		only := s.Add("london")
		s.Await("the join", func() bool { return s.Atlas().ProxyNamed(only.Name) != nil })
		only.Kill()
		if v := s.Command("osaka-1", atlas.Command{Remove: only.Name, Force: true}); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		s.MustSettle()
		s.MustPut("osaka-1", "k@london", "1")
		s.Add("london")
		s.MustSettle()
		s.Expect("tokyo-1", "k@london", "1")
	})
}

func TestAProxyThatHasJustBeenCutOffNamesNoOldAtlasAsTheNewest(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cutOff := s.MachineOf(s.Status("frankfurt-1").Leader) // which takes itself for the leader a little longer
		others := slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return m == cutOff })
		heal := s.Isolate(cutOff)
		var result *node.CommandResult
		cutOff.NewestAtlas(func(r node.CommandResult) { result = &r })
		if s.Await("an answer", func() bool { return result != nil }); result.Status == object.Succeeded {
			t.Fatalf("it names version %d", result.Atlas.Version)
		}
		changed := s.Command(others[0].Name, atlas.Command{Leave: []string{others[1].Name}}).Atlas.Version
		heal()
		result = nil
		cutOff.NewestAtlas(func(r node.CommandResult) { result = &r })
		if s.Await("an answer", func() bool { return result != nil }); result.Status != object.Succeeded || result.Atlas.Version < changed {
			t.Fatalf("after version %d it answers %v: %s", changed, result.Status, result.Detail)
		}
	})
}

// With three voters, the replacement of one looks like a shelf of four that has two.
func TestARejoinThatIsRefusedDuringAChangeOfVotersIsToldToWait(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 1)
	rejoin := func() node.CommandResult {
		return s.Command("osaka-1", atlas.Command{Join: s.Machine("tokyo-1").Namesake()})
	}
	if v := rejoin(); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	s.Advance(5 * time.Second)
	if v := rejoin(); !strings.Contains(v.Detail, "while they are being changed") || !strings.Contains(v.Detail, "ask again") {
		t.Errorf("the second is %v: %q", v.Status, v.Detail)
	}
}

// The atlas has a leader, but half of the roll is silent. It calls only those down that are not leaving.
func TestACommandThatWaitsForLeavingProxiesNamesThem(t *testing.T) {
	t.Parallel()
	const at = "frankfurt-2"
	s := story.Sized(t, 4, 2)
	silent := []string{"tokyo-1", "tokyo-2", "seoul-1", "seoul-2"}
	for _, name := range silent {
		s.Machine(name).Crash()
	}
	if v := s.Command(at, atlas.Command{Drain: "seoul"}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	s.Advance(time.Minute)
	v := s.Command(at, atlas.Command{AddToken: &atlas.Token{Name: "new", Hash: []byte("hash")}})
	for _, name := range silent {
		if !strings.Contains(v.Detail, name) {
			t.Fatalf("it is %v: %q", v.Status, v.Detail)
		}
	}
}

// Three regions seem to remain. No plan gives the dead one half of a group's voters, so the other two serve on.
func TestADrainJustAfterTheDeathOfAnotherRegionStrandsNothing(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 4, 2)
	var keys []object.Key
	for _, p := range s.Atlas().Proxies {
		keys = append(keys, s.Create(p.Name))
	}
	s.Machine("osaka-1").Crash()
	s.Machine("osaka-2").Crash()
	if v := s.Command("seoul-1", atlas.Command{Drain: "tokyo"}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	for range 3 {
		s.Advance(30 * time.Second)
		for _, key := range keys {
			s.MustPut("seoul-1", key, "1")
		}
	}
}
