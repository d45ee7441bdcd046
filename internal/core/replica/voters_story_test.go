package replica_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/atlas"
	core "github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A holder that has missed an atlas still plans for voters that the newest atlas has let go.
// It must not reconfigure its shelf back to them. No disk is ever lost or rolled back.
func TestAVoterDoesNotEraseItsReplica(t *testing.T) { revertVoters(t, false) }

// The same, but one voter misses the write, and afterwards one region is lost: P1.
func TestAnAcknowledgedWriteSurvivesTheLossOfOneRegion(t *testing.T) { revertVoters(t, true) }

func revertVoters(t *testing.T, loseRegion bool) {
	story.Run(t, func(s *story.Stage) {
		var home string // whose second voter is no voter of the atlas, and so gets the atlas only as a message
		for _, m := range s.In("frankfurt") {
			if v := s.Atlas().Shelf(s.Shelf(m.Name)).Voters; !slices.Contains(s.Atlas().Voters, v[1]) {
				home = m.Name
			}
		}
		key, id := s.Create(home), s.Shelf(home)
		plan := func() *atlas.Shelf { return s.Atlas().Shelf(id) }
		first := slices.Clone(plan().Voters)
		second := s.MachineOf(first[1])
		near := s.MachineOf(first[2]).Region
		t.Log("voters", s.Names(first))

		heal := s.Isolate(s.In(near)...)
		s.Await("other voters", func() bool {
			return !slices.Contains(plan().Voters, first[2]) && !slices.Contains(plan().Voters, first[3]) && len(plan().Former) == 0
		})
		interim := slices.Clone(plan().Voters)
		s.Advance(2 * time.Second)
		t.Log(s.Now(), "while", near, "is cut off", s.Names(interim))

		deaf := story.Intercept(s, func(l story.Sent[atlas.Update]) bool { return l.To == second })
		deafAt := s.Now()
		heal()
		released := func() []object.ProxyID {
			return slices.DeleteFunc(slices.Clone(interim), func(p object.ProxyID) bool { return slices.Contains(s.Atlas().Members(id), p) })
		}
		s.Await("the voters to move back", func() bool { return len(released()) == 2 })
		t.Log(s.Now(), "afterwards", s.Names(plan().Voters), "released", s.Names(released()))
		s.Machine(home).Kill()
		s.Advance(6 * time.Second)

		kept := interim[2+slices.IndexFunc(interim[2:], func(p object.ProxyID) bool { return slices.Contains(s.Atlas().Members(id), p) })]
		slow := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return loseRegion && l.To.ID() == kept && len(l.Message.Entries) > 0
		})
		acks := story.Watch(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == replica.GroupID(id) && len(l.Message.Entries) > 0
		})
		s.MustPut(second.Name, key, "1")
		s.Advance(200 * time.Millisecond)
		acks.End()
		got := map[string]bool{}
		for _, l := range acks.Seen {
			got[l.From.Name+"->"+l.To.Name] = true
		}
		t.Log(s.Now(), "the write went", got, "; the atlas has", s.Names(s.Atlas().Members(id)))

		// One region is cut off for 8 s. Then every fault ends.
		heal = s.Isolate(s.In(s.MachineOf(kept).Region)...)
		deaf.End()
		slow.End()
		t.Log(second, "missed atlases for", s.Now()-deafAt)
		s.Advance(8 * time.Second)
		if loseRegion {
			for _, m := range s.In(second.Region) {
				m.Wipe()
			}
			heal()
			s.Advance(time.Minute)
			s.Expect("osaka-1", key, "1")
			return
		}
		heal()
		s.Machine(home).Restart()
		s.Advance(10 * time.Minute)
		for _, m := range s.Machines() {
			if !m.Running() {
				t.Fatal(m, "is down")
			}
		}
		if a := s.Get(second.Name, key); a.Outcome.Status != object.Succeeded {
			t.Errorf("10 min after all faults ended, with all 15 proxies up on their own disks, the read is %q; stranded: %v", story.Describe(a.Outcome), plan().Stranded)
		}
	})
}

// The same with no filter on kinds of message: only whole links are cut, as the simulator's `cut` does.
func TestAVoterDoesNotEraseItsReplicaUnderPlainCuts(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	s := story.Sized(t, 5, 5)
	var home, second, hub *sim.Machine
	for _, region := range []string{"frankfurt", "virginia"} {
		for _, m := range s.In(region)[1:] {
			v := s.Atlas().Shelf(s.Shelf(m.Name)).Voters
			if v[1] > v[0] && !slices.Contains(s.Atlas().Voters, v[1]) && home == nil {
				home, second, hub = m, s.MachineOf(v[1]), s.In(region)[0]
			}
		}
	}
	if home == nil {
		t.Fatal("the story needs a shelf whose second voter is younger than its home, and no voter of the atlas")
	}
	key, id := s.Create(home.Name), s.Shelf(home.Name)
	plan := func() *atlas.Shelf { return s.Atlas().Shelf(id) }
	first := slices.Clone(plan().Voters)
	heal := s.Isolate(s.In(s.MachineOf(first[2]).Region)...)
	s.Await("other voters", func() bool {
		return !slices.Contains(plan().Voters, first[2]) && !slices.Contains(plan().Voters, first[3]) && len(plan().Former) == 0
	})
	s.Advance(5 * time.Second)
	interim := slices.Clone(plan().Voters)
	leader := s.MachineOf(s.Status(home.Name).Leader)
	t.Log(s.Now(), "voters", s.Names(first), "then", s.Names(interim), "hub", hub, "atlas leader", leader)

	// The hub reaches only the second voter, and that cannot reach the atlas's leader.
	others := slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return m == hub || m == second })
	cuts := []func(){s.Cut([]*sim.Machine{second}, []*sim.Machine{leader}), s.Cut([]*sim.Machine{leader}, []*sim.Machine{second})}
	s.Await("the second voter to be called down", func() bool { return s.Atlas().Proxy(second.ID()).State == atlas.Down })
	s.Advance(300 * time.Millisecond)
	cuts = append(cuts, s.Cut([]*sim.Machine{hub}, others), s.Cut(others, []*sim.Machine{hub}))
	heal()
	released := func() []object.ProxyID {
		return slices.DeleteFunc(slices.Clone(interim), func(p object.ProxyID) bool { return slices.Contains(s.Atlas().Members(id), p) })
	}
	s.Await("the voters to move back", func() bool { return len(released()) >= 2 })
	t.Log(s.Now(), "afterwards", s.Names(plan().Voters), "released", s.Names(released()))
	home.Kill()
	s.Advance(6 * time.Second)
	kept := interim[2+slices.IndexFunc(interim[2:], func(p object.ProxyID) bool { return slices.Contains(s.Atlas().Members(id), p) })]
	heal = s.Isolate(s.In(s.MachineOf(kept).Region)...)
	for _, end := range cuts {
		end()
	}
	s.Advance(8 * time.Second)
	heal()
	home.Restart()
	s.Advance(5 * time.Minute)
	if a := s.Get(second.Name, key); a.Outcome.Status != object.Succeeded {
		t.Errorf("5 min after all faults ended the read is %q; stranded: %v", story.Describe(a.Outcome), plan().Stranded)
	}
}

// A voter leaves, and the shelf's region is lost just as the swap commits. Only the leaving voter has got the
// leader's last two messages: an entry, and the news of that commit. No other proxy restarts, and no disk is old.
func TestAShelfOutlivesItsRegionThoughOnlyAFormerVoterKnowsThatItHasLeft(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.Create("osaka-1"), s.Shelf("osaka-1")
		group, voters := replica.GroupID(id), plannedMachines(s, id)
		leader, leaver := voters[0], voters[4]

		// The changes of members are a learner, the joint configuration, and its end.
		var changes []uint64
		story.Watch(s, func(l story.Sent[*replica.Message]) bool {
			for _, e := range l.Message.Entries {
				if l.Message.Group == group && e.Config && !slices.Contains(changes, e.Index) {
					changes = append(changes, e.Index)
				}
			}
			return false
		})
		acks := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == group && len(changes) == 3 && l.To == leader && raftpb.MessageType(l.Message.Type) == raftpb.MsgAppResp
		})
		s.Machine("frankfurt-1").Command(atlas.Command{Leave: []string{leaver.Name}}, sim.Timeout, func(core.CommandResult) {})
		s.Await("the end of the joint configuration", func() bool { return len(changes) == 3 })
		s.Advance(20 * time.Millisecond)

		s.Cut([]*sim.Machine{leader}, slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return m == leaver }))
		s.Submit(leader.Name, s.WriteOp(key, "1"))
		s.Advance(150 * time.Millisecond)
		acks.End()
		acks.Deliver(s)
		s.Advance(time.Millisecond)
		for _, m := range s.In("osaka") {
			m.Kill()
		}

		s.Advance(5 * time.Minute)
		if a := s.Get("frankfurt-1", key); a.Outcome.Status != object.Succeeded {
			for _, voter := range s.Atlas().Members(id) {
				if m := s.MachineOf(voter); m.Running() {
					i := slices.IndexFunc(m.Core().Stats().Groups, func(r core.ReplicaState) bool { return r.ID == id })
					t.Logf("%s is proxy %d: %+v", m, voter, m.Core().Stats().Groups[i].State)
				}
			}
			t.Fatalf("five minutes after the loss of one region a read is %s", story.Describe(a.Outcome))
		}
	}, story.Pull)
}
