package story

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

// filler is a value of some size that shares no ends with one of another letter.
func filler(letter string, bytes int) string { return `"` + strings.Repeat(letter, bytes-2) + `"` }

// follower is a replica of a proxy's shelf that is outside its fastest quorum.
func (s *stage) follower(of string) *sim.Machine {
	voters := s.Atlas().Shelf(s.shelf(of)).Voters
	return s.MachineOf(voters[len(voters)-1])
}

// fillTo gives a machine so much memory that it is some percent full, and lets its leaders hear of that.
func (s *stage) fillTo(m *sim.Machine, percent int) {
	s.Advance(500 * time.Millisecond)
	m.SetMemory(m.Core().Stats().Memory * 100 / percent)
	s.Advance(500 * time.Millisecond)
}

func (s *stage) noRoom(what string, a node.Answer) {
	s.t.Helper()
	if a.Outcome.Status != object.Overloaded || a.Outcome.Detail != budget.Refusal {
		s.t.Fatalf("%s got %s: %s", what, describe(a.Outcome), a.Outcome.Detail)
	}
}

// overwrite is put without a get, which would keep the old value in its receipt.
func (s *stage) overwrite(at string, key object.Key, value string) {
	s.t.Helper()
	op := s.write(key, value)
	op.Txn.Get = nil
	s.succeeded(s.Do(at, op))
}

// stock puts 15 of the largest objects on a proxy's shelf.
func (s *stage) stock(at string) (keys []object.Key) {
	for range object.MaxKeys - 1 {
		keys = append(keys, s.name(at))
		s.put(at, keys[len(keys)-1], filler("x", object.MaxValueBytes))
	}
	return keys
}

// hoard is a small write whose receipt has the values of other objects.
func (s *stage) hoard(key object.Key, gets []object.Key) *object.Operation {
	op := s.write(key, "1")
	for _, get := range gets {
		op.Txn.Get = append(op.Txn.Get, uint8(len(op.Keys)))
		op.Keys = append(op.Keys, get)
	}
	return op
}

func TestAsAFollowerFillsTheLargestWritesAreRefusedFirst(t *testing.T) {
	tell(t, func(s *stage) {
		small, large, follower := s.create("osaka-2"), s.stock("osaka-2"), s.follower("osaka-2")

		s.fillTo(follower, 75)
		s.noRoom("a large value", s.Put("osaka-2", small, filler("y", 8<<10)))
		s.noRoom("a large receipt", s.Do("osaka-2", s.hoard(small, large[:1])))
		s.overwrite("osaka-2", large[0], filler("y", object.MaxValueBytes))
		s.put("osaka-2", s.name("osaka-2"), "1")

		s.fillTo(follower, 90)
		s.noRoom("a new object", s.Put("osaka-2", s.name("osaka-2"), "1"))
		s.put("osaka-2", small, "2")

		s.fillTo(follower, 105)
		s.noRoom("a small write", s.Put("osaka-2", small, "3"))
		s.expect("tokyo-1", small, "2")
		s.overwrite("osaka-2", large[0], "0")
		for _, key := range large[1:] {
			s.overwrite("osaka-2", key, "")
		}
		s.Advance(time.Second)
		s.put("osaka-2", small, "3")
	})
}

func TestACopyOfARefusedAttemptNeverRunsAndARetryDoes(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage, object.Key){
		"at once": func(*stage, object.Key) {},
		"from another shelf's archive": func(s *stage, key object.Key) {
			for range 300 {
				s.put("osaka-2", key, "0")
			}
			s.demand(15*time.Second, []object.Key{key}, "frankfurt-1")
			s.put("frankfurt-1", key, "0")
			if s.holder(key).Region != "frankfurt" {
				s.t.Fatal("the object has not moved")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				key, follower := s.create("osaka-2"), s.follower("osaka-2")
				s.fillTo(follower, 200)
				op := s.write(key, "1")
				copies := watch(s, func(l letter[*wire.OpRequest]) bool { return l.m.Op.ID == op.ID })
				s.noRoom("the write", s.Do("osaka-3", op))
				copies.end()
				follower.SetMemory(0)
				s.Advance(time.Second)
				meanwhile(s, key)

				late := copies.seen[len(copies.seen)-1]
				late.m = late.m.Copy().(*wire.OpRequest)
				late.m.Route.Serial = 0 // so that nothing on its way knows it for a copy
				s.Inject(late.from, late.to, late.m)
				s.Advance(3 * time.Second)
				s.expect("osaka-2", key, "0")
				s.succeeded(s.Do("osaka-3", op))
				s.expect("osaka-2", key, "1")
			})
		})
	}
}

func TestARetryGetsItsOutcomeFromAFullShelf(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		op := s.write(key, "1")
		first := s.succeeded(s.Do("osaka-2", op))
		s.fillTo(s.follower("osaka-2"), 200)
		s.noRoom("another write", s.Put("osaka-2", key, "2")) // after which the origin refuses such writes itself
		if again := s.succeeded(s.Do("osaka-2", op)); !slices.Equal(again.Outcome.Versions, first.Outcome.Versions) {
			t.Error("the retry got another outcome")
		}
	})
}

func TestRefusalsDoNotFillWhatIsLeft(t *testing.T) {
	tell(t, func(s *stage) {
		s.stock("osaka-2")
		holder := s.Machine("osaka-2")
		s.fillTo(holder, 90)
		before := holder.Core().Stats().Objects
		for range 1000 {
			s.noRoom("a new object", s.Put("osaka-2", s.name("osaka-2"), "1"))
		}
		if grown := holder.Core().Stats().Objects - before; grown > 10 {
			t.Errorf("1,000 refusals left %d stubs behind", grown)
		}
	})
}

func TestABurstOfLargeReceiptsStaysWithinMemory(t *testing.T) {
	const memory = 64 << 20
	tell(t, func(s *stage) {
		key, neighbour, large, follower := s.create("osaka-2"), s.create("osaka-2"), s.stock("osaka-2"), s.follower("osaka-2")
		follower.SetMemory(memory)
		var calls []*call
		for range 64 {
			calls = append(calls, s.submit("osaka-2", s.hoard(key, large)))
		}
		for slices.ContainsFunc(calls, func(c *call) bool { return !c.answered }) {
			s.put("osaka-2", neighbour, "1")
			if used := follower.Core().Stats().Memory; used > memory {
				t.Fatalf("the follower keeps %d bytes", used)
			}
		}
		for _, c := range calls {
			if status := c.Outcome.Status; status != object.Succeeded && status != object.Overloaded {
				t.Errorf("a request got %s", describe(c.Outcome))
			}
		}
	})
}

func TestLargeReadsAreSpacedOutAndHoldUpNoSmallerOnes(t *testing.T) {
	tell(t, func(s *stage) {
		large, medium := s.stock("osaka-2")[0], s.name("osaka-2")
		s.put("osaka-2", medium, filler("y", 64<<10))
		var reads []*call
		for range 200 {
			reads = append(reads, s.read("osaka-2", large))
		}
		other := s.read("osaka-2", medium)
		s.Advance(10 * time.Millisecond)
		if !other.answered || reads[100].answered {
			t.Errorf("answered at once: the smaller read %t, the 100th large one %t", other.answered, reads[100].answered)
		}
		s.finish(reads...)
	})
}

func TestRepairsGoOnWhileEveryProxyIsFull(t *testing.T) {
	tell(t, func(s *stage) {
		key, other := s.create("osaka-2"), s.create("osaka-2")
		for _, region := range s.Atlas().Regions {
			for _, m := range s.In(region.Name) {
				m.SetMemory(1)
			}
		}
		lost := s.shelf("osaka-2")
		s.Machine("osaka-2").Crash()
		s.await("its objects to move", func() bool { return s.Atlas().Shelf(lost).Ended() })
		s.settle()
		s.expect("tokyo-1", key, "0")
		s.noRoom("a write", s.Put("tokyo-1", key, "1"))
		s.put("tokyo-1", other, "")
	})
}

func TestALargeShelfRetiresAFewParcelsAtATime(t *testing.T) {
	tell(t, func(s *stage) {
		keys := slices.Concat(s.stock("osaka-2"), s.stock("osaka-2"), s.stock("osaka-2"), s.stock("osaka-2"), s.stock("osaka-2"))
		id, most := s.shelf("osaka-2"), 0
		s.Advance(time.Second)
		watch(s, func(l letter[*replica.Message]) bool {
			for _, entry := range l.m.Entries {
				most = max(most, len(entry.Data))
			}
			return false
		})
		s.Machine("osaka-2").Crash()
		s.await("its objects to move", func() bool { return s.Atlas().Shelf(id).Ended() })
		if most < 1<<20 || most > 10<<20 {
			t.Errorf("the heir took %d bytes at once", most)
		}
		s.expect("osaka-1", keys[0], filler("x", object.MaxValueBytes))
	})
}

func TestLargeWritesSlowDownWithTheDisk(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		burst := func() time.Duration {
			began, calls := s.Now(), []*call(nil)
			for range 4 {
				calls = append(calls, s.submit("osaka-2", s.write(s.name("osaka-2"), filler("x", object.MaxValueBytes))))
			}
			s.finish(calls...)
			return s.Now() - began
		}
		usual := burst()
		s.Machine("osaka-2").SetDiskDelay(30 * time.Millisecond)
		s.demand(time.Second, []object.Key{key}, "osaka-2")
		if slow := burst(); slow < 3*usual {
			t.Errorf("four large writes took %v, and %v with a slow disk", usual, slow)
		}
	})
}
