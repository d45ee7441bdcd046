package story_test

import (
	"flag"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestWantsMergeOnTheirWay(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		leaving := story.Watch(s, func(l story.Sent[*wire.Want]) bool { return l.From.Region == "frankfurt" && l.To.Region != "frankfurt" })
		oceans := story.Watch(s, func(l story.Sent[*wire.Parcel]) bool { return story.Carries(key)(l) && l.From.Region != l.To.Region })
		var writes []*story.Pending
		for i := range 30 {
			writes = append(writes, s.Submit(fmt.Sprintf("frankfurt-%d", 1+i%3), s.WriteOp(key, "1")))
			s.Advance(time.Millisecond)
		}
		s.Finish(writes...)
		if len(leaving.Seen) != 1 || len(oceans.Seen) != 1 {
			t.Errorf("30 writes at 3 proxies sent %d wants abroad, and %d parcels came back", len(leaving.Seen), len(oceans.Seen))
		}
	}, story.Pull)
}

func TestMergedReadsAreNeverStale(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		leaving := story.Watch(s, func(l story.Sent[*wire.Read]) bool { return l.From.Region == "frankfurt" && l.To.Region != "frankfurt" })
		const reads = 4000
		written, stale, answered := 0, 0, 0
		for i := 1; i <= reads; i++ {
			if i%10 == 0 {
				s.Machine("osaka-2").Submit(s.WriteOp(key, strconv.Itoa(i)), sim.Timeout, func(node.Answer) { written = max(written, i) })
			}
			known := written
			s.Machine("frankfurt-2").Read(key, sim.Timeout, func(a node.Answer) {
				answered++
				if got, _ := strconv.Atoi(string(s.Succeeded(a).Outcome.Got[0].JSON)); got < known {
					stale++
				}
			})
			s.Advance(250 * time.Microsecond)
		}
		s.Await("all reads", func() bool { return answered == reads })
		if stale > 0 || len(leaving.Seen) > reads/4 {
			t.Errorf("of %d reads, %d went abroad and %d were stale", reads, len(leaving.Seen), stale)
		}
	})
}

func TestAKeptObjectGoesOnlyToAnOlderOperation(t *testing.T) {
	for name, age := range map[string]object.Millis{"older": 100, "younger": -100} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				near, far := s.Create("osaka-2"), s.Create("virginia-2")
				waiting := s.Submit("osaka-2", s.Write(map[object.Key]string{near: "1", far: "1"}))
				s.Advance(time.Millisecond)
				op := s.WriteOp(near, "2")
				op.ID = object.NewOpID(s.Wall()-age, 0, 0)
				rival := s.Submit("tokyo-2", op)
				before, last := "1", "2"
				if age > 0 {
					before = "0"
					last = "1"
				}
				s.Finish(waiting, rival)
				if !rival.Saw(before) {
					t.Errorf("the %s operation saw %s", name, rival.Outcome.Got[0].JSON)
				}
				s.Expect("frankfurt-1", near, last)
				s.Expect("frankfurt-1", far, "1")
			}, story.Pull)
		})
	}
}

func TestOperationsThatCrossAllFinish(t *testing.T) {
	for name, settings := range map[string][]story.Setting{"adaptive": nil, "story.Pull": {story.Pull}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				var keys []object.Key
				for _, m := range s.Machines()[:5] {
					keys = append(keys, s.Create(m.Name))
				}
				var writes []*story.Pending
				for i := range 60 {
					op := s.Write(map[object.Key]string{keys[i%5]: "1", keys[(i+1)%5]: "1", keys[(i+3)%5]: "1"})
					writes = append(writes, s.Submit(s.Machines()[i*7%15].Name, op))
					s.Advance(20 * time.Millisecond)
				}
				s.Finish(writes...)
			}, settings...)
		})
	}
}

func TestAnUnreachableObjectDoesNotHoldUpOthers(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		near, far := s.Create("osaka-2"), s.Create("virginia-2")
		story.Intercept(s, func(l story.Sent[*wire.Want]) bool { return l.Message.Route.Key == far })
		stuck := s.Submit("osaka-2", s.Write(map[object.Key]string{near: "1", far: "1"}))
		s.Advance(100 * time.Millisecond)
		s.MustPut("tokyo-2", near, "2")
		if stuck.Answered {
			t.Error("a younger operation had to wait until the stuck one gave up")
		}
	}, story.Pull)
}

// demand writes some objects together 100 times a second, from each proxy in turn.
func demand(s *story.Stage, d time.Duration, keys []object.Key, from ...string) {
	s.T.Helper()
	var writes []*story.Pending
	for i := range int(d / (10 * time.Millisecond)) {
		values := map[object.Key]string{}
		for _, key := range keys {
			values[key] = "1"
		}
		writes = append(writes, s.Submit(from[i%len(from)], s.Write(values)))
		s.Advance(10 * time.Millisecond)
	}
	s.Finish(writes...)
}

func TestVisitsInQuickSuccessionDoNotAskTheHub(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := []object.Key{s.Create("osaka-2")}
		asked := story.Watch(s, func(l story.Sent[*wire.OpRequest]) bool { return l.From.Name == "tokyo-2" && l.To.Region == "tokyo" })
		demand(s, time.Second, keys, "tokyo-2", "osaka-2", "osaka-3")
		if n := len(asked.Seen); n == 0 || n > 3 {
			t.Errorf("%d of 34 requests went by way of the hub; only those before the first answer should", n)
		}
	})
}

func TestObjectsFollowTheirDemandTogether(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := []object.Key{s.Create("osaka-2"), s.Create("osaka-2")}
		for _, region := range []string{"osaka", "frankfurt", "virginia"} {
			demand(s, 5*time.Second, keys, region+"-1", region+"-2", region+"-3")
			if first, second := s.Holder(keys[0]), s.Holder(keys[1]); first.Region != region || first != second {
				t.Errorf("with all demand in %s, the objects are at %s and %s", region, first, second)
			}
		}
	})
}

func TestSplitDemandCausesNoThrashing(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := []object.Key{s.Create("osaka-2")}
		demand(s, 5*time.Second, keys, "osaka-1", "frankfurt-1", "virginia-1")
		before := s.Moves(keys[0])
		demand(s, 20*time.Second, keys, "osaka-1", "frankfurt-1", "virginia-1")
		if s.Moves(keys[0]) != before {
			t.Errorf("the object moved %d times under steady demand", s.Moves(keys[0])-before)
		}
	})
}

func TestAVisitorGoesHomeAndTheBusyObjectStays(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		busy, visitor := s.Create("osaka-2"), s.Create("frankfurt-2")
		demand(s, 2*time.Second, []object.Key{busy}, "osaka-1", "osaka-2", "osaka-3")
		holder, moves := s.Holder(busy), s.Moves(busy)
		answer := s.Succeeded(s.Do("frankfurt-2", s.Write(map[object.Key]string{busy: "2", visitor: "2"})))
		s.Advance(time.Second)
		if s.MachineOf(answer.Holder) != holder || s.Moves(busy) != moves || s.Holder(visitor).Name != "frankfurt-2" {
			t.Errorf("it ran at %s, and the objects are at %s and %s", s.MachineOf(answer.Holder), s.Holder(busy), s.Holder(visitor))
		}
	})
}

var receipts = flag.Int("receipts", 50_000, "how many receipts the hot object has when it moves")

func TestAHotObjectMovesWithoutItsReceipts(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		samples := map[*object.Operation]*story.Pending{}
		for i := range *receipts {
			op := s.WriteOp(key, strconv.Itoa(i))
			if c := s.Submit("osaka-2", op); i%(*receipts/20) == 0 {
				samples[op] = c
			}
			if i%10 == 9 {
				s.Advance(time.Millisecond)
			}
		}
		s.Advance(100 * time.Millisecond)
		parcels, began := story.Watch(s, story.Carries(key)), s.Now()
		s.MustPut("frankfurt-2", key, `"moved"`)
		took, size := s.Now()-began, len(wire.Append(nil, parcels.Seen[0].Message))
		for op, first := range samples {
			s.Succeeded(first.Answer)
			if again := s.Succeeded(s.Do("frankfurt-2", op)); again.Outcome.Versions[0] != first.Outcome.Versions[0] {
				t.Errorf("a retry got version %d, and the first attempt %d", again.Outcome.Versions[0], first.Outcome.Versions[0])
			}
		}
		s.Expect("osaka-1", key, `"moved"`)
		t.Logf("with %d receipts it moved in %v, in a parcel of %d bytes", *receipts, took, size)
		if took > time.Second || size > 64<<10 {
			t.Fail()
		}
	}, story.Pull)
}

func TestSpilledReceiptsExpireIntoTooOld(t *testing.T) {
	const keep = 20 * time.Second
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		first := s.WriteOp(key, "1")
		s.Succeeded(s.Do("osaka-2", first))
		// Steady use keeps the object's own memory of the archive from expiring.
		demand(s, keep*3/2, []object.Key{key}, "osaka-2")
		for _, at := range []string{"osaka-2", "tokyo-2"} {
			s.MustPut(at, key, "2")
			if status := s.Do(at, first).Outcome; status.Status != object.TooOld {
				t.Errorf("a late retry at %s is answered %q", at, story.Describe(status))
			}
		}
	}, story.Pull, story.ReceiptsFor(keep))
}
