package story

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestNothingIsAnsweredBeforeItCommits(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		end := s.stall("osaka-2")
		op, refused := s.write(key, "1"), s.write(key, "2")
		refused.Txn.If = []object.Condition{{Version: s.Get("osaka-2", key).Outcome.Got[0].Version}}
		calls := []*call{s.submit("osaka-2", op)}
		s.Advance(10 * time.Millisecond)
		calls = append(calls, s.submit("tokyo-1", op), s.submit("osaka-2", refused))
		s.Advance(500 * time.Millisecond)
		for i, what := range []string{"a result", "a receipt", "a rejection"} {
			if calls[i].answered {
				t.Errorf("%s left the holder before its commit", what)
			}
		}
		asked := s.Now()
		if s.expect("osaka-2", key, "0"); s.Now()-asked > 5*time.Millisecond {
			t.Error("a read waited for the writes under way")
		}
		end()
		s.finish(calls[:2]...)
	})
}

func TestHeartbeatsPauseWhileEntriesKeepTheLease(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		beats := watch(s, func(l letter[*replica.Message]) bool {
			return raftpb.MessageType(l.m.Type) == raftpb.MsgHeartbeat && l.m.Group == replica.GroupID(s.shelf("osaka-2")) && l.to.Region == "osaka"
		})
		if s.demand(2*time.Second, []object.Key{key}, "osaka-2"); len(beats.seen) > 1 {
			t.Errorf("%d heartbeats went to a replica that had entries to answer", len(beats.seen))
		}
		for range 200 {
			s.Advance(10 * time.Millisecond)
			asked := s.Now()
			if s.expect("osaka-2", key, "1"); s.Now()-asked > 5*time.Millisecond {
				t.Fatal("a read waited for the lease after the last entry")
			}
		}
	})
}

// An entry has only the last write to an object, and of that only what differs from
// the value before the entry. The holder keeps whole values, so only an heir can tell.
func TestASuccessorHasTheValuesThatItsLogAbridged(t *testing.T) {
	tell(t, func(s *stage) {
		key, filler := s.create("osaka-2"), strings.Repeat("-", 100)
		value := func(parts ...string) string { return `"` + strings.Join(parts, filler) + `"` }
		s.put("osaka-2", key, value("a", "b", "c"))
		var calls []*call // more than can have an entry each
		parts := []string{"a", "b", "c"}
		for i := range 30 {
			parts[i%3] += "+"
			calls = append(calls, s.submit("osaka-2", s.write(key, value(parts...))))
		}
		s.finish(calls...)
		want := string(s.succeeded(s.Get("osaka-2", key)).Outcome.Got[0].JSON)
		s.Machine("osaka-2").Crash()
		s.expect("tokyo-1", key, want)
	})
}

func TestADeposedHolderDropsWhatItDidNotCommit(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		end := s.depose("osaka-2")
		s.Machine("osaka-2").Submit(s.write(key, "1"), 100*time.Millisecond, ignore)
		s.Advance(5 * time.Second)
		end()
		s.settle()
		if s.expect("osaka-2", key, "0"); s.holder(key).Name != "osaka-2" {
			t.Error("the shelf has not gone home")
		}
	})
}

func TestADeposedHolderServesNothingStale(t *testing.T) {
	for name, jump := range map[string]time.Duration{"true clock": 0, "clock set back": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				key, old := s.create("osaka-2"), s.Machine("osaka-2")
				s.depose("osaka-2")
				old.SetWallError(jump)
				s.put("tokyo-1", key, "1")
				if old.Core().Stats().Shelves != 1 {
					t.Fatal("the story needs a holder that does not know that it is deposed")
				}
				s.expect("osaka-2", key, "1")
			})
		})
	}
}

func TestAHolderTooSlowForLeasesCanBeRead(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		s.Machine("osaka-2").SetSendDelay(700 * time.Millisecond)
		s.Advance(3 * time.Second)
		if answer := s.succeeded(s.Get("osaka-2", key)); answer.Holder != s.Machine("osaka-2").ID() {
			t.Fatal("the story needs a holder that keeps its shelf")
		}
		s.Machine("osaka-2").SetSendDelay(0)
	})
}

func TestSilenceIsUnknownAndNotRefused(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		lost := intercept(s, all[*wire.Answer])
		answer := s.Put("frankfurt-1", key, "1")
		lost.end()
		if s.expect("frankfurt-1", key, "1"); answer.Outcome.Status != object.TimedOut {
			t.Errorf("the write took effect, and its answer was %q", describe(answer.Outcome))
		}
	})
}

func TestARefusalLeavesNoTrace(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		heal := s.Isolate(s.In("osaka")...)
		s.Advance(5 * time.Second)
		if status := s.Put("osaka-2", key, "1").Outcome.Status; !status.Refused() {
			t.Errorf("a region that is cut off answers with status %d", status)
		}
		s.expect("tokyo-1", key, "0")
		heal()
		s.settle()
		s.expect("osaka-2", key, "0")
	})
}

func TestAnEmptyDiskGetsANewIdentity(t *testing.T) {
	tell(t, func(s *stage) {
		key, m := s.create("osaka-2"), s.Machine("osaka-2")
		before := m.ID()
		m.Wipe()
		m.Restart()
		s.settle()
		if s.expect("osaka-2", key, "0"); m.ID() == before || s.holder(key) != m {
			t.Errorf("it was proxy %d and is %d; its object is at %s", before, m.ID(), s.holder(key))
		}
	})
}
