package story

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

func TestWantsMergeOnTheirWay(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		leaving := watch(s, func(l letter[*wire.Want]) bool { return l.from.Region == "frankfurt" && l.to.Region != "frankfurt" })
		oceans := watch(s, func(l letter[*wire.Parcel]) bool { return carries(key)(l) && l.from.Region != l.to.Region })
		var writes []*call
		for i := range 30 {
			writes = append(writes, s.submit(fmt.Sprintf("frankfurt-%d", 1+i%3), s.write(key, "1")))
			s.Advance(time.Millisecond)
		}
		if s.finish(writes...); len(leaving.seen) != 1 || len(oceans.seen) != 1 {
			t.Errorf("30 writes at 3 proxies sent %d wants abroad, and %d parcels came back", len(leaving.seen), len(oceans.seen))
		}
	}, pull)
}

func TestMergedReadsAreNeverStale(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		leaving := watch(s, func(l letter[*wire.Read]) bool { return l.from.Region == "frankfurt" && l.to.Region != "frankfurt" })
		const reads = 4000
		written, stale, answered := 0, 0, 0
		for i := 1; i <= reads; i++ {
			if i%10 == 0 {
				s.Machine("osaka-2").Submit(s.write(key, strconv.Itoa(i)), sim.Timeout, func(node.Answer) { written = max(written, i) })
			}
			known := written
			s.Machine("frankfurt-2").Read(key, sim.Timeout, func(a node.Answer) {
				answered++
				if got, _ := strconv.Atoi(string(s.succeeded(a).Outcome.Got[0].JSON)); got < known {
					stale++
				}
			})
			s.Advance(250 * time.Microsecond)
		}
		if s.await("all reads", func() bool { return answered == reads }); stale > 0 || len(leaving.seen) > reads/4 {
			t.Errorf("of %d reads, %d went abroad and %d were stale", reads, len(leaving.seen), stale)
		}
	})
}

func TestAKeptObjectGoesOnlyToAnOlderOperation(t *testing.T) {
	for name, age := range map[string]object.Millis{"older": 100, "younger": -100} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				near, far := s.create("osaka-2"), s.create("virginia-2")
				waiting := s.submit("osaka-2", s.Write(map[object.Key]string{near: "1", far: "1"}))
				s.Advance(time.Millisecond)
				op := s.write(near, "2")
				op.ID = object.NewOpID(s.Wall()-age, 0, 0)
				rival := s.submit("tokyo-2", op)
				before, last := "1", "2"
				if age > 0 {
					before, last = "0", "1"
				}
				if s.finish(waiting, rival); !rival.saw(before) {
					t.Errorf("the %s operation saw %s", name, rival.Outcome.Got[0].JSON)
				}
				s.expect("frankfurt-1", near, last)
				s.expect("frankfurt-1", far, "1")
			}, pull)
		})
	}
}

func TestOperationsThatCrossAllFinish(t *testing.T) {
	for name, settings := range map[string][]setting{"adaptive": nil, "pull": {pull}} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				var keys []object.Key
				for _, m := range s.Machines()[:5] {
					keys = append(keys, s.create(m.Name))
				}
				var writes []*call
				for i := range 60 {
					op := s.Write(map[object.Key]string{keys[i%5]: "1", keys[(i+1)%5]: "1", keys[(i+3)%5]: "1"})
					writes = append(writes, s.submit(s.Machines()[i*7%15].Name, op))
					s.Advance(20 * time.Millisecond)
				}
				s.finish(writes...)
			}, settings...)
		})
	}
}

func TestAnUnreachableObjectDoesNotHoldUpOthers(t *testing.T) {
	tell(t, func(s *stage) {
		near, far := s.create("osaka-2"), s.create("virginia-2")
		intercept(s, func(l letter[*wire.Want]) bool { return l.m.Route.Key == far })
		stuck := s.submit("osaka-2", s.Write(map[object.Key]string{near: "1", far: "1"}))
		s.Advance(100 * time.Millisecond)
		if s.put("tokyo-2", near, "2"); stuck.answered {
			t.Error("a younger operation had to wait until the stuck one gave up")
		}
	}, pull)
}

// demand writes some objects together 100 times a second, from each proxy in turn.
func (s *stage) demand(d time.Duration, keys []object.Key, from ...string) {
	s.t.Helper()
	var writes []*call
	for i := range int(d / (10 * time.Millisecond)) {
		values := map[object.Key]string{}
		for _, key := range keys {
			values[key] = "1"
		}
		writes = append(writes, s.submit(from[i%len(from)], s.Write(values)))
		s.Advance(10 * time.Millisecond)
	}
	s.finish(writes...)
}

func TestVisitsInQuickSuccessionDoNotAskTheHub(t *testing.T) {
	tell(t, func(s *stage) {
		keys := []object.Key{s.create("osaka-2")}
		asked := watch(s, func(l letter[*wire.OpRequest]) bool { return l.from.Name == "tokyo-2" && l.to.Region == "tokyo" })
		s.demand(time.Second, keys, "tokyo-2", "osaka-2", "osaka-3")
		if n := len(asked.seen); n == 0 || n > 3 {
			t.Errorf("%d of 34 errands went by way of the hub; only those before the first answer should", n)
		}
	})
}

func TestObjectsFollowTheirDemandTogether(t *testing.T) {
	tell(t, func(s *stage) {
		keys := []object.Key{s.create("osaka-2"), s.create("osaka-2")}
		for _, region := range []string{"osaka", "frankfurt", "virginia"} {
			s.demand(5*time.Second, keys, region+"-1", region+"-2", region+"-3")
			if first, second := s.holder(keys[0]), s.holder(keys[1]); first.Region != region || first != second {
				t.Errorf("with all demand in %s, the objects are at %s and %s", region, first, second)
			}
		}
	})
}

func TestSplitDemandCausesNoThrashing(t *testing.T) {
	tell(t, func(s *stage) {
		keys := []object.Key{s.create("osaka-2")}
		s.demand(5*time.Second, keys, "osaka-1", "frankfurt-1", "virginia-1")
		before := s.moves(keys[0])
		if s.demand(20*time.Second, keys, "osaka-1", "frankfurt-1", "virginia-1"); s.moves(keys[0]) != before {
			t.Errorf("the object moved %d times under steady demand", s.moves(keys[0])-before)
		}
	})
}

func TestAVisitorGoesHomeAndTheBusyObjectStays(t *testing.T) {
	tell(t, func(s *stage) {
		busy, visitor := s.create("osaka-2"), s.create("frankfurt-2")
		s.demand(2*time.Second, []object.Key{busy}, "osaka-1", "osaka-2", "osaka-3")
		holder, moves := s.holder(busy), s.moves(busy)
		answer := s.succeeded(s.Do("frankfurt-2", s.Write(map[object.Key]string{busy: "2", visitor: "2"})))
		s.Advance(time.Second)
		if s.MachineOf(answer.Holder) != holder || s.moves(busy) != moves || s.holder(visitor).Name != "frankfurt-2" {
			t.Errorf("it ran at %s, and the objects are at %s and %s", s.MachineOf(answer.Holder), s.holder(busy), s.holder(visitor))
		}
	})
}

func TestAnOriginKeepsWithinItsCredit(t *testing.T) {
	tell(t, func(s *stage) {
		hot, other := s.create("osaka-2"), s.create("osaka-2")
		// Simulated proxies are never short of time, so the story speaks for the holder.
		const credit = 50
		rationing := s.Watch(func(from, to *sim.Machine, m wire.Message) bool {
			answer, ok := m.(*wire.Answer)
			if ok {
				rationed := *answer
				rationed.Credit = credit
				s.Inject(from, to, &rationed)
			}
			return !ok
		})
		s.put("osaka-1", hot, "0")
		before := s.Get("osaka-2", hot).Outcome.Got[0].Version
		var writes []*call
		for range 1000 {
			writes = append(writes, s.submit("osaka-1", s.write(hot, "1")))
			s.Advance(time.Millisecond)
		}
		s.put("osaka-1", other, "1")
		rationing()
		s.Advance(3 * time.Second)
		admitted := len(slices.DeleteFunc(writes, func(c *call) bool { return c.Outcome.Status == object.Overloaded }))
		if ran := int(s.Get("osaka-2", hot).Outcome.Got[0].Version - before); ran != admitted || admitted < credit*4/5 || admitted > credit*6/5 {
			t.Errorf("with a credit of %d, %d were admitted and %d ran", credit, admitted, ran)
		}
		s.finish(s.submit("osaka-1", s.write(hot, "2")), s.submit("osaka-1", s.write(hot, "3")))
	})
}

var receipts = flag.Int("receipts", 50_000, "how many receipts the hot object has when it moves")

func TestAHotObjectMovesWithoutItsReceipts(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		samples := map[*object.Operation]*call{}
		for i := range *receipts {
			op := s.write(key, strconv.Itoa(i))
			if c := s.submit("osaka-2", op); i%(*receipts/20) == 0 {
				samples[op] = c
			}
			if i%10 == 9 {
				s.Advance(time.Millisecond)
			}
		}
		s.Advance(100 * time.Millisecond)
		parcels, began := watch(s, carries(key)), s.Now()
		s.put("frankfurt-2", key, `"moved"`)
		took, size := s.Now()-began, len(wire.Append(nil, parcels.seen[0].m))
		for op, first := range samples {
			s.succeeded(first.Answer)
			if again := s.succeeded(s.Do("frankfurt-2", op)); again.Outcome.Versions[0] != first.Outcome.Versions[0] {
				t.Errorf("a retry got version %d, and the first attempt %d", again.Outcome.Versions[0], first.Outcome.Versions[0])
			}
		}
		s.expect("osaka-1", key, `"moved"`)
		if t.Logf("with %d receipts it moved in %v, in a parcel of %d bytes", *receipts, took, size); took > time.Second || size > 64<<10 {
			t.Fail()
		}
	}, pull)
}

func TestSpilledReceiptsExpireIntoTooOld(t *testing.T) {
	const keep = 20 * time.Second
	tell(t, func(s *stage) {
		key := s.create("osaka-2")
		first := s.write(key, "1")
		s.succeeded(s.Do("osaka-2", first))
		// Steady use keeps the object's own memory of the archive from expiring.
		s.demand(keep*3/2, []object.Key{key}, "osaka-2")
		for _, at := range []string{"osaka-2", "tokyo-2"} {
			s.put(at, key, "2")
			if status := s.Do(at, first).Outcome; status.Status != object.TooOld {
				t.Errorf("a late retry at %s is answered %q", at, describe(status))
			}
		}
	}, pull, receiptsFor(keep))
}
