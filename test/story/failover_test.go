package story_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestTheNewsOfASuccessorBringsALostRequestAgain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Expect("frankfurt-2", key, "0")
		s.Machine("osaka-2").Kill()
		s.Advance(500 * time.Millisecond)
		news := story.Watch(s, func(l story.Sent[*wire.LeaderInfo]) bool {
			return l.Message.Shelf == s.Shelf("osaka-2") && l.Message.Proxy != s.Machine("osaka-2").ID()
		})
		read := s.Read("frankfurt-2", key)
		s.Await("a successor", news.Any)
		// That is the time for the news of the leader, the retry and its answer to travel.
		s.Advance(450 * time.Millisecond)
		if !read.Saw("0") {
			t.Error("the read waited for its timer")
		}
	})
}

func TestRepeatsAreRationedUntilTheyHelp(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const count = 2000
		key := s.Create("osaka-2")
		write := s.WriteOp(key, "1")
		s.Succeeded(s.Do("osaka-2", write))
		s.Expect("osaka-3", key, "1")
		lost := story.Intercept(s, story.All[*wire.OpRequest])
		var lookups []*story.Pending // no window holds these back
		for range count {
			lookup, done := s.NewPending()
			s.Machine("osaka-3").Outcome(write.ID, key, sim.Timeout, done)
			lookups = append(lookups, lookup)
		}
		s.Advance(4 * time.Second)
		if len(lost.Seen) < count || len(lost.Seen) > count*5/4 {
			t.Errorf("%d lookups were sent %d times", count, len(lost.Seen))
		}
		lost.End()
		s.Finish(lookups...)
	})
}

func TestASilentTakerIsProbedAndSaysWhatItLacks(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		var keys []object.Key
		for range 40 {
			keys = append(keys, s.Create("osaka-2"))
		}
		lost := story.Intercept(s, story.All[*wire.Parcel])
		var writes []*story.Pending
		for _, key := range keys {
			writes = append(writes, s.Insist("tokyo-1", s.WriteOp(key, "1")))
			s.Advance(10 * time.Millisecond)
		}
		s.Advance(3 * time.Second)
		offered := map[object.Key]bool{} // the writes of the others wait at their origin
		for _, parcel := range lost.Seen {
			for _, o := range parcel.Message.Parcel.Objects {
				offered[o.Key] = true
			}
		}
		if len(offered) < admission.FirstSize || len(lost.Seen) > 2*len(offered) {
			t.Errorf("%d objects were offered in %d parcels", len(offered), len(lost.Seen))
		}
		lost.End()
		s.Finish(writes...)
	}, story.Pull)
}

func TestAFloodDoesNotHoldUpReplication(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const count = 500
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		holder.Pause()
		var writes []*story.Pending
		for i := range count {
			writes = append(writes, s.Submit("osaka-1", s.WriteOp(key, strconv.Itoa(i))), s.Submit("osaka-3", s.WriteOp(key, strconv.Itoa(i))))
		}
		s.Advance(100 * time.Millisecond)
		var ran uint64
		before := holder.Core().Stats().Runs
		s.Watch(func(from, _ *sim.Machine, m wire.Message) bool {
			if _, raft := m.(*replica.Message); raft && from == holder && ran == 0 {
				ran = holder.Core().Stats().Runs - before
			}
			return true
		})
		holder.Resume()
		s.Finish(writes...)
		if ran > count {
			t.Errorf("it ran %d operations before it spoke to its replicas", ran)
		}
	})
}

func TestASuccessorKnowsWhatIsBusy(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		light, busy := s.Create("osaka-1"), s.Create("osaka-2")
		for i := range 50 {
			s.MustPut("osaka-2", busy, strconv.Itoa(i))
		}
		moves := s.Moves(busy)
		s.Machine("osaka-2").Kill()
		s.Advance(900 * time.Millisecond)
		op := s.Write(map[object.Key]string{light: "1", busy: "1"})
		op.Keys[0], op.Keys[1] = busy, light
		s.Succeeded(s.Do("osaka-1", op))
		if s.Moves(busy) != moves {
			t.Error("the busy object went to the light one")
		}
	})
}

// Were they all run in one round, the holder would miss its heartbeats, and lose them with its quorum.
func TestDearCallsAreSpreadOverRounds(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const calls, fit = 40, 10
		key := s.Create("osaka-2")
		s.Deploy("osaka-2", "dear", "def spin(objects, args):\n    for i in range(40000):\n        objects[0].value = i\n")
		core := s.Machine("osaka-2").Core()
		var all []*story.Pending
		for range calls {
			all = append(all, s.Submit("osaka-2", s.Call("dear", "spin", []object.Key{key}, nil, nil)))
		}
		for end := s.Now() + 10*time.Millisecond; s.Now() < end; {
			before := core.Stats().Runs
			s.Advance(time.Microsecond)
			if core.Stats().Runs-before > fit {
				t.Fatalf("one round ran %d calls", core.Stats().Runs-before)
			}
		}
		s.Finish(all...)
	})
}

func TestANewcomerKnowsOfEarlierFailovers(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-3")
		s.Machine("osaka-3").Crash()
		s.Advance(3 * time.Second)
		newcomer := s.Add("osaka")
		s.Await("the newcomer", newcomer.Ready)
		s.Advance(300 * time.Millisecond)
		lost := story.Watch(s, func(l story.Sent[*wire.Read]) bool { return l.To.Name == "osaka-3" })
		s.Expect(newcomer.Name, key, "0")
		if lost.Any() {
			t.Error("the newcomer sent a read to the holder that had died before it came")
		}
	})
}
