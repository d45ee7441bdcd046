package story_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// outdatedShelf is a shelf whose voters have changed since all disks were copied.
type outdatedShelf struct {
	key      object.Key
	first    []*sim.Machine // its voters when the copies were made
	away     []*sim.Machine // a region that has been down since, and whose voters were replaced
	later    []*sim.Machine // its present voters that were none then
	rollBack map[*sim.Machine]func()
}

// outdateVoters copies all disks while an object in Osaka is 0. The next region goes down, and its voters are
// replaced. The object then becomes 1, which all its present voters have on disk.
func outdateVoters(s *story.Stage) (p outdatedShelf) {
	id := s.Shelf("osaka-2")
	p.key, p.first = s.Create("osaka-2"), votersOf(s, id)
	p.rollBack = copyDisks(s)
	p.away = s.In(p.first[slices.IndexFunc(p.first, func(m *sim.Machine) bool { return m.Region != "osaka" })].Region)
	for _, m := range p.away {
		m.Kill()
	}
	s.Await("other voters", func() bool {
		return len(s.Atlas().Shelf(id).Former) == 0 && !slices.ContainsFunc(votersOf(s, id), func(m *sim.Machine) bool { return !m.Running() })
	})
	s.Advance(20 * time.Second)
	s.MustPut("osaka-2", p.key, "1")
	s.Advance(5 * time.Second)
	p.later = slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return slices.Contains(p.first, m) })
	return p
}

// expectNeverStale reads for some time. A refusal is right, and so is 1.
func expectNeverStale(s *story.Stage, at string, key object.Key, d time.Duration) {
	s.T.Helper()
	for began := s.Now(); s.Now() < began+d; s.Advance(100 * time.Millisecond) {
		if a := s.Get(at, key); a.Outcome.Status == object.Succeeded && string(a.Outcome.Got[0].JSON) != "1" {
			s.T.Fatalf("after %v, %s reads %s as %q, though 1 was acknowledged", (s.Now() - began).Round(time.Millisecond), at, key, a.Outcome.Got[0].JSON)
		}
	}
}

// One region is restored from copies, and another returns on its own disks after it has been replaced. For ten seconds the two hear
// only each other. Only two disks of the shelf are old, and three sure voters have the write and serve on.
func TestARestoredRegionDoesNotReviveFormerVoters(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, cut := range map[string]bool{"cut off with them": true, "with no cut": false} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				p := outdateVoters(s)
				both, heal := slices.Concat(s.In("osaka"), p.away), func() {}
				if cut {
					heal = s.Isolate(both...)
				}
				for _, m := range s.In("osaka") {
					p.rollBack[m]()
				}
				for _, m := range both {
					m.Restart()
				}
				expectNeverStale(s, "osaka-2", p.key, 10*time.Second)
				heal()
				s.MustSettle()
				s.Expect("osaka-2", p.key, "1")
			})
		})
	}
}

// The former voters that were not away are all restored, and with those that were away they are "all voters".
// The present voters that came later have the write, and keep their disks.
func TestAllFormerVotersTogetherDoNotOutvoteThePresentOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	atEachVersion(t, allFormerVotersReturn)
}

// atEachVersion is for rules that witnesses make almost needless. Version 3 has fewer of those.
func atEachVersion(t *testing.T, test func(*testing.T, format.Version)) {
	for version := format.Oldest; version <= format.Newest; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}

func allFormerVotersReturn(t *testing.T, version format.Version) {
	for _, replicas := range []int{3, 5, 7} {
		for _, others := range []string{"answer", "are paused for 5s", "restart 5s later", "are cut off with all newer disks for 5s"} {
			t.Run(fmt.Sprintf("%d replicas, and the later voters %s", replicas, others), func(t *testing.T) {
				story.RunAt(t, version, func(s *story.Stage) {
					p := outdateVoters(s)
					var undo []func()
					for _, m := range p.later {
						switch others {
						case "are paused for 5s":
							m.Pause()
							undo = append(undo, m.Resume)
						case "restart 5s later":
							m.Kill()
							undo = append(undo, m.Restart)
						}
					}
					if others == "are cut off with all newer disks for 5s" {
						undo = append(undo, s.Isolate(p.first...))
					}
					for _, m := range p.first {
						if m.Running() {
							p.rollBack[m]()
						}
					}
					for _, m := range slices.Concat(p.first, p.away) {
						m.Restart()
					}
					expectNeverStale(s, "osaka-2", p.key, 5*time.Second)
					for _, end := range undo {
						end()
					}
					expectNeverStale(s, "osaka-2", p.key, 60*time.Second)
				}, func(s *atlas.Settings) { s.Replicas = replicas })
			})
		}
	}
}

// A shelf retires, and its object is written at its successor. Its voters have erased it, and come back from copies.
func TestARetiredShelfDoesNotComeBackWithItsDisks(t *testing.T) {
	atEachVersion(t, retiredShelfReturns)
}

func retiredShelfReturns(t *testing.T, version format.Version) {
	for name, cut := range map[string]bool{"cut off together": true, "with no cut": false} {
		t.Run(name, func(t *testing.T) {
			story.RunAt(t, version, func(s *story.Stage) {
				key, voters := s.Create("osaka-2"), votersOf(s, s.Shelf("osaka-2"))
				rollBack := copyDisks(s)
				id := s.Leave("osaka-2")
				s.Await("the retirement", func() bool { return s.Atlas().Shelf(id).Ended() })
				s.Advance(10 * time.Second)
				s.MustPut("frankfurt-2", key, "1")
				s.Advance(5 * time.Second)
				if cut {
					s.Isolate(voters...)
				}
				for _, m := range voters {
					rollBack[m]()
					m.Restart()
				}
				// A proxy that has not caught up answers no client, which would hide a leader.
				led := story.Watch(s, func(l story.Sent[*replica.Message]) bool {
					return l.Message.Group == replica.GroupID(id) && len(l.Message.Entries) > 0
				})
				expectNeverStale(s, voters[1].Name, key, 15*time.Second)
				if len(led.Seen) > 0 {
					t.Errorf("%s has led the retired shelf", led.Seen[0].From)
				}
			}, story.Pull)
		})
	}
}

// Most of all proxies go back to one moment, and hear none of the others. To them it is a power cut.
func TestMostProxiesThatAreRestoredAndCutOffDoNotReviveFormerVoters(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		p := outdateVoters(s)
		restored := slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return slices.Contains(p.later, m) })
		s.Isolate(restored...)
		for _, m := range restored {
			p.rollBack[m]()
			m.Restart()
		}
		expectNeverStale(s, "osaka-2", p.key, 15*time.Second)
	})
}

// No disk is old. While a holder is frozen, its two other voters are replaced, erase their replicas, and are planned again.
func TestErasedVotersDoNotReviveAFrozenHolder(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.Create("osaka-2"), s.Shelf("osaka-2")
		first := votersOf(s, id)
		holder, others := first[0], first[1:]
		// All that still reaches the holder is answers to its heartbeats.
		story.Intercept(s, func(l story.Sent[wire.Message]) bool {
			m, ok := l.Message.(*replica.Message)
			return l.To == holder && l.From != holder && (!ok || m.Group != replica.GroupID(id) || raftpb.MessageType(m.Type) != raftpb.MsgHeartbeatResp)
		})
		thaw := holder.Freeze()
		var heals []func()
		for _, m := range first {
			if m != holder {
				heals = append(heals, s.Isolate(m))
				for _, neighbour := range s.In(m.Region) {
					if neighbour != m {
						neighbour.Kill()
					}
				}
			}
			s.Await("another voter", func() bool { return !slices.Contains(s.Atlas().Members(id), m.ID()) })
			s.Advance(10 * time.Second)
		}
		s.MustPut("osaka-1", key, "1")

		// They hear no later leader, and no append, which would show the holder that they have lost entries.
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			kind := raftpb.MessageType(l.Message.Type)
			return l.Message.Group == replica.GroupID(id) && slices.Contains(others, l.To) &&
				(kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat && l.From != holder)
		})
		for _, heal := range heals {
			heal()
		}
		s.Advance(20 * time.Second)
		s.Await("the voters to move back", func() bool {
			return slices.Contains(s.Atlas().Members(id), others[0].ID()) && slices.Contains(s.Atlas().Members(id), others[1].ID())
		})
		s.Advance(time.Second)
		thaw()
		expectNeverStale(s, holder.Name, key, 3*time.Second)
	}, story.Pull, func(s *atlas.Settings) { s.Replicas, s.RetireAfter = 3, time.Hour })
}
