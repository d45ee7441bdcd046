package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A cluster of three regions loses one of them, and one more proxy. The operator does what `fletch status` says.
// The recovery must end, or else be refused before it has frozen anything.
func TestARecoveryInTwoRegionsEndsOrIsRefused(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 3)
	key, id := s.Create("osaka-1"), s.Shelf("osaka-1")
	voters := s.Atlas().Shelf(id).Voters
	at := s.MachineOf(voters[4]).Name
	var dead []string
	for _, m := range append(s.In("osaka"), s.MachineOf(voters[2])) {
		m.Kill()
		dead = append(dead, m.Name)
	}
	s.Advance(20 * time.Second)
	if s.Status(at) == nil {
		if v := s.RecoverAtlas(at, dead...); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		s.Advance(20 * time.Second)
	}
	if !s.Atlas().Shelf(id).Stranded {
		t.Fatal("the story needs a stranded shelf")
	}
	for _, shelf := range s.Atlas().Shelves {
		if !shelf.Stranded {
			continue
		}
		if v := s.Command(at, atlas.Command{Recover: shelf.ID}); v.Status != object.Succeeded {
			t.Log("refused:", v.Detail)
			return
		}
	}
	recovered := func() bool { return !s.Atlas().Shelf(id).Recovering() }
	if !s.Until(10*time.Minute, recovered) {
		t.Errorf("ten minutes after `fletch recover %d` was accepted, its successor is %d and a read is %s",
			id, s.Atlas().Shelf(id).Successor, story.Describe(s.Get(at, key).Outcome))
		s.Add("frankfurt")
		s.Add("frankfurt")
		t.Log("it ends once a third region has joined:", s.Until(3*time.Minute, recovered))
	}
}

// docs/recovery.md: "The rest of the cluster works on meanwhile. The objects can be read after about 20 seconds."
// All five voters are gone. Carts on healthy shelves, whose buckets were on the lost one, go on moving, five a second.
func TestARecoveryWithoutASurvivorEndsWhileOtherObjectsMove(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for _, every := range []time.Duration{time.Hour, 200 * time.Millisecond} {
		t.Run(fmt.Sprint("a move every ", every), func(t *testing.T) {
			t.Parallel()
			settings := atlas.DefaultSettings()
			settings.Placement = atlas.Pull
			c, err := sim.Start(sim.Options{Regions: 6, Proxies: 5, Settings: settings})
			if err != nil {
				t.Fatal(err)
			}
			s := &story.Stage{Cluster: c, T: t}
			key, id := s.Create("osaka-1"), s.Shelf("osaka-1")
			var carts []object.Key
			var creations []*story.Pending
			for range 900 {
				cart := s.UnusedKey("osaka-1")
				carts = append(carts, cart)
				creations = append(creations, s.Insist("frankfurt-1", s.WriteOp(cart, "0")))
				s.Advance(2 * time.Millisecond)
			}
			s.Finish(creations...)
			for _, cart := range carts { // so that this proxy knows where they are
				s.Read("frankfurt-2", cart)
				s.Advance(2 * time.Millisecond)
			}
			s.Advance(3 * time.Second)

			for _, voter := range s.Atlas().Shelf(id).Voters {
				s.MachineOf(voter).Kill()
			}
			s.Advance(15 * time.Second)
			for _, shelf := range s.Atlas().Shelves {
				if shelf.Stranded {
					if v := s.Command("frankfurt-1", atlas.Command{Recover: shelf.ID, AssumeStopped: true}); v.Status != object.Succeeded {
						t.Fatal(v.Detail)
					}
				}
			}
			began, moved := s.Now(), 0
			var move func()
			move = func() {
				if moved < len(carts) {
					s.Submit("frankfurt-2", s.WriteOp(carts[moved], "1"))
					moved++
					s.After(every, move)
				}
			}
			move()
			for s.Get("frankfurt-3", key).Outcome.Status != object.Succeeded && s.Now()-began < 10*time.Minute {
				s.Advance(time.Second)
			}
			if took := s.Now() - began; took > time.Minute {
				t.Fatalf("the lost shelf's names could be read after %v, when %d of %d carts had moved", took.Round(time.Second), moved, len(carts))
			}
		})
	}
}

// breakOffAtlasRecovery plays a `fletch recover-atlas` whose proxy, a voter, is cut off for some time between the two rounds.
// The old group then elects a leader after all. The operator runs the command again elsewhere, as docs/recovery.md
// says: "until it succeeds, or says that the atlas needs no recovery".
func breakOffAtlasRecovery(s *story.Stage, cutFor time.Duration) (first *sim.Machine) {
	first, other := s.MachineOf(s.Atlas().Voters[4]), s.MachineOf(s.Atlas().Voters[0])
	stall := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == 0 })
	s.Advance(5 * time.Second)

	var heal func()
	story.Intercept(s, func(l story.Sent[*wire.AtlasRequest]) bool {
		if heal == nil && l.Message.Freeze {
			heal = s.Isolate(first)
			return true
		}
		return false
	})
	if v := s.RecoverAtlas(first.Name); v.Status == object.Succeeded {
		s.T.Fatal("the story needs a run that fails")
	}
	stall.End()
	s.After(cutFor, heal)
	for again := true; again; {
		s.Advance(2 * time.Second)
		v := s.RecoverAtlas(other.Name)
		s.T.Log("run again:", v.Detail)
		again = v.Status != object.Succeeded && !strings.Contains(v.Detail, "needs no recovery")
	}
	s.Advance(cutFor)
	return first
}

func atlasReplicaOf(m *sim.Machine) (state replica.State) {
	groups := m.Core().Stats().Groups
	if i := slices.IndexFunc(groups, func(r node.ReplicaState) bool { return r.ID == 0 }); i >= 0 {
		state = groups[i].State
	}
	return state
}

func TestAnAtlasThatNeedsNoRecoveryHasAllItsVoters(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		first := breakOffAtlasRecovery(s, 6500*time.Millisecond)
		if err := s.Settle(5 * time.Minute); err != nil {
			t.Fatalf("%v; the atlas's voters are %v, and %s is %+v", err, s.Names(s.Atlas().Voters), first, atlasReplicaOf(first))
		}
	})
}

// The frozen voter is away for long enough to be replaced, and the cluster settles. Then its replacement leaves.
func TestAProxyThatABrokenOffRecoveryFrozeCanVoteInTheAtlasAgain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		first := breakOffAtlasRecovery(s, 20*time.Second)
		s.MustSettle()
		i := slices.IndexFunc(s.Atlas().Voters, func(id object.ProxyID) bool { return s.MachineOf(id).Region == first.Region })
		leaver := s.MachineOf(s.Atlas().Voters[i])
		s.Leave(leaver.Name)
		if !s.Until(10*time.Minute, func() bool { return s.Atlas().Proxy(leaver.ID()).State == atlas.Removed }) {
			t.Fatalf("%s has not left after ten minutes; the atlas's voters should be %v, and %s is %+v",
				leaver, s.Names(s.Atlas().Voters), first, atlasReplicaOf(first))
		}
	})
}
