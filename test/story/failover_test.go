package story

import (
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

func TestTheNewsOfASuccessorBringsALostRequestAgain(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		s.expect("frankfurt-2", key, "0")
		s.Machine("osaka-2").Kill()
		s.Advance(500 * time.Millisecond)
		news := watch(s, func(l letter[*wire.LeaderInfo]) bool {
			return l.m.Shelf == s.shelf("osaka-2") && l.m.Proxy != s.Machine("osaka-2").ID()
		})
		read := s.read("frankfurt-2", key)
		s.await("a successor", news.any)
		// That is the way of the news, of the repeat and of its answer.
		if s.Advance(450 * time.Millisecond); !read.saw("0") {
			t.Error("the read waited for its timer")
		}
	})
}

// flood sends many reads of an object at once.
func (s *stage) flood(at string, key object.Key, count int) (reads []*call) {
	for range count {
		reads = append(reads, s.read(at, key))
	}
	return reads
}

func TestRepeatsAreRationedUntilTheyHelp(t *testing.T) {
	tell(t, func(s *stage) {
		const count = 2000
		key := s.create("osaka-2")
		s.expect("osaka-3", key, "0")
		lost := intercept(s, all[*wire.Read])
		reads := s.flood("osaka-3", key, count)
		if s.Advance(4 * time.Second); len(lost.seen) > count*5/4 {
			t.Errorf("%d reads were sent %d times", count, len(lost.seen))
		}
		lost.end()
		s.finish(reads...)
	})
}

func TestASilentTakerIsProbedAndSaysWhatItLacks(t *testing.T) {
	tell(t, func(s *stage) {
		var keys []object.Key
		for range 40 {
			keys = append(keys, s.create("osaka-2"))
		}
		lost := intercept(s, all[*wire.Parcel])
		var writes []*call
		for _, key := range keys {
			writes = append(writes, s.submit("tokyo-1", s.write(key, "1")))
			s.Advance(10 * time.Millisecond)
		}
		if s.Advance(3 * time.Second); len(lost.seen) > 2*len(keys) {
			t.Errorf("%d objects were offered in %d parcels", len(keys), len(lost.seen))
		}
		lost.end()
		s.finish(writes...)
	}, pull)
}

func TestAFloodDoesNotHoldUpReplication(t *testing.T) {
	tell(t, func(s *stage) {
		const count = 500
		key, holder := s.create("osaka-2"), s.Machine("osaka-2")
		holder.Pause()
		var writes []*call
		for i := range count {
			writes = append(writes, s.submit("osaka-1", s.write(key, strconv.Itoa(i))), s.submit("osaka-3", s.write(key, strconv.Itoa(i))))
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
		if s.finish(writes...); ran > count {
			t.Errorf("it ran %d operations before it spoke to its replicas", ran)
		}
	})
}

func TestASuccessorKnowsWhatIsBusy(t *testing.T) {
	tell(t, func(s *stage) {
		light, busy := s.create("osaka-1"), s.create("osaka-2")
		for i := range 50 {
			s.put("osaka-2", busy, strconv.Itoa(i))
		}
		moves := s.moves(busy)
		s.Machine("osaka-2").Kill()
		s.Advance(900 * time.Millisecond)
		op := s.Write(map[object.Key]string{light: "1", busy: "1"})
		op.Keys[0], op.Keys[1] = busy, light
		if s.succeeded(s.Do("osaka-1", op)); s.moves(busy) != moves {
			t.Error("the busy object went to the light one")
		}
	})
}

// Were they all run in one round, the holder would miss its heartbeats, and lose them with its quorum.
func TestDearCallsAreSpreadOverRounds(t *testing.T) {
	tell(t, func(s *stage) {
		const calls, fit = 40, 10
		key := s.create("osaka-2")
		s.Deploy("osaka-2", "dear", "def spin(objects, args):\n    for i in range(40000):\n        objects[0].value = i\n")
		core := s.Machine("osaka-2").Core()
		var all []*call
		for range calls {
			all = append(all, s.submit("osaka-2", s.Call("dear", "spin", []object.Key{key}, nil, nil)))
		}
		for end := s.Now() + 10*time.Millisecond; s.Now() < end; {
			before := core.Stats().Runs
			if s.Advance(time.Microsecond); core.Stats().Runs-before > fit {
				t.Fatalf("one round ran %d calls", core.Stats().Runs-before)
			}
		}
		s.finish(all...)
	})
}

func TestANewcomerKnowsOfEarlierFailovers(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-3")
		s.Machine("osaka-3").Crash()
		s.Advance(3 * time.Second)
		newcomer := s.Add("osaka")
		s.await("the newcomer", newcomer.Ready)
		s.Advance(300 * time.Millisecond)
		lost := watch(s, func(l letter[*wire.Read]) bool { return l.to.Name == "osaka-3" })
		if s.expect(newcomer.Name, key, "0"); lost.any() {
			t.Error("the newcomer sent a read to the holder that had died before it came")
		}
	})
}
