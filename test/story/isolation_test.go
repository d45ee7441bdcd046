package story_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func loseShelf(s *story.Stage, name string) {
	silence(s, name)
	s.Machine(name).Kill()
	s.Await("the shelf to be stranded", func() bool { return s.Atlas().Shelf(s.Shelf(name)).Stranded })
	s.Advance(3 * time.Second)
}

// docs/recovery.md: a stranded shelf's objects are refused, and "so are new names in the buckets that it keeps, and listings".
// docs/guarantees.md: only "a name that is not in use" waits for its bucket.
func TestAnObjectOnAHealthyShelfDoesNotWaitForItsBucket(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.UnusedKey("osaka-3")  // which has its bucket
		s.MustPut("osaka-2", key, "0") // it is born, and stays, on the shelf of the proxy that was asked
		s.Advance(5 * time.Second)
		loseShelf(s, "osaka-3")
		s.Expect("osaka-2", key, "0")
		var refused []string
		for _, m := range s.Machines() {
			if m.Running() && s.Get(m.Name, key).Outcome.Status != object.Succeeded && s.Get(m.Name, key).Outcome.Status != object.Succeeded {
				refused = append(refused, m.Name)
			}
		}
		if len(refused) > 0 {
			t.Errorf("an object on a shelf that serves cannot be read at %v", refused)
		}
	})
}

// As TestAnObjectOnAHealthyShelfDoesNotWaitForItsBucket, but the object was born in another region than its bucket's,
// and the proxies of the bucket's region have since restarted, which loses their arrows.
func TestAnObjectAbroadDoesNotWaitForItsBucketAfterRestarts(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.UnusedKey("osaka-3")
		s.MustPut("frankfurt-2", key, "0")
		s.Advance(5 * time.Second)
		for _, name := range []string{"osaka-1", "osaka-2", "osaka-3"} {
			s.Machine(name).Kill()
			s.Machine(name).Restart()
			s.Advance(10 * time.Second)
			s.MustSettle()
		}
		loseShelf(s, "osaka-3")
		s.Expect("frankfurt-2", key, "0")
		var refused []string
		for _, m := range s.Machines() {
			if m.Running() && s.Get(m.Name, key).Outcome.Status != object.Succeeded && s.Get(m.Name, key).Outcome.Status != object.Succeeded {
				refused = append(refused, m.Name)
			}
		}
		if len(refused) > 0 {
			t.Errorf("an object on a shelf that serves cannot be read at %v", refused)
		}
	})
}

// docs/guarantees.md: "a shelf has not served for 2 s: 503 within 1.5 s, with Retry-After: 2, for writes too".
func TestAWriteToAStrandedShelfIsRefusedWhereverItsBucketIs(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.UnusedKey("frankfurt-2")
		s.MustPut("osaka-3", key, "0")
		s.Advance(5 * time.Second)
		if s.Holder(key).Name != "osaka-3" {
			t.Fatal("the object was born elsewhere")
		}
		loseShelf(s, "osaka-3")
		op := s.WriteOp(key, "1")
		for try := range 3 {
			if a := s.Do("virginia-2", op); a.Outcome.Status != object.Unavailable {
				t.Errorf("try %d gets %s: %s", try+1, story.Describe(a.Outcome), a.Outcome.Detail)
			}
			s.Advance(2 * time.Second)
		}
	})
}

// As TestAWriteToAStrandedShelfIsRefusedWhereverItsBucketIs, but the origin has an old arrow to a healthy shelf.
// Its first try cannot know better, and so only the later ones are judged.
func TestAWriteThatWasWarnedOfAStrandedShelfIsRefusedNextTime(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		s.Expect("virginia-2", key, "0")
		story.Intercept(s, func(l story.Sent[*wire.ArrowUpdate]) bool { return l.To.Region == "virginia" })
		moveTo(s, "osaka-3", key)
		s.Advance(5 * time.Second)
		loseShelf(s, "osaka-3")
		op := s.WriteOp(key, "1")
		for try := range 3 {
			if a := s.Do("virginia-2", op); try > 0 && a.Outcome.Status != object.Unavailable {
				s.T.Errorf("try %d gets %s: %s", try+1, story.Describe(a.Outcome), a.Outcome.Detail)
			}
			s.Advance(2 * time.Second)
		}
	})
}

// docs/recovery.md: beside its objects, a stranded shelf stops only "new names in the buckets that it keeps, and listings".
// Here it is the shelf of the proxy that is asked. That proxy runs, is ready, and reaches every other.
func TestAProxyWhoseOwnShelfIsStrandedStillWritesElsewhere(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for placement, settings := range map[string][]story.Setting{"adaptive": nil, "pull": {story.Pull}} {
		for _, region := range []string{"osaka", "tokyo", "seoul", "frankfurt", "virginia"} {
			for n := range 3 {
				name, neighbour := fmt.Sprintf("%s-%d", region, n+1), fmt.Sprintf("%s-%d", region, (n+1)%3+1)
				t.Run(placement+"/"+name, func(t *testing.T) {
					story.Run(t, func(s *story.Stage) {
						old, fresh := s.Create(neighbour), s.UnusedKey(neighbour)
						silence(s, name)
						s.Await("the shelf to be stranded", func() bool { return s.Atlas().Shelf(s.Shelf(name)).Stranded })
						s.Advance(3 * time.Second)
						s.Expect(name, old, "0")
						for what, key := range map[string]object.Key{"a neighbour's object": old, "a new name in a neighbour's bucket": fresh} {
							if a := s.Put(name, key, "1"); a.Outcome.Status != object.Succeeded {
								t.Errorf("a write of %s gets %s: %s", what, story.Describe(a.Outcome), a.Outcome.Detail)
							}
						}
					}, settings...)
				})
			}
		}
	}
}

// docs/guarantees.md: "an operation with an ID as old as those [receipts] waits for that shelf". Nothing says that
// others wait with it, and "operations that need each other's objects neither deadlock nor starve".
func TestARetryThatWaitsForAStrandedArchiveHoldsUpNobodyElse(t *testing.T) {
	for placement, settings := range map[string][]story.Setting{"adaptive": nil, "pull": {story.Pull}} {
		t.Run(placement, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key := s.UnusedKey("frankfurt-2")
				others := []object.Key{s.Create("virginia-2"), s.Create("virginia-2")}
				old := s.WriteOp(key, "1")
				s.Succeeded(s.Do("osaka-3", old))
				for range 300 { // its receipt is spilled
					s.MustPut("osaka-3", key, "2")
				}
				demand(s, 10*time.Second, []object.Key{key}, "frankfurt-2") // and the object follows its next user
				s.Advance(20 * time.Second)
				if s.Holder(key).Region != "frankfurt" {
					t.Fatal("the object has not moved")
				}
				loseShelf(s, "osaka-3")
				s.MustPut("frankfurt-2", key, "3") // a fresh ID does not need that shelf

				var retry func(node.Answer)
				retry = func(node.Answer) { // a client that never heard its answer, and asks again each second
					s.After(time.Second, func() { s.Machine("frankfurt-2").Submit(old, sim.Timeout, retry) })
				}
				retry(node.Answer{})
				s.Advance(2 * time.Second)
				op, began := s.Write(map[object.Key]string{key: "4", others[0]: "4", others[1]: "4"}), s.Now()
				for s.Do("virginia-2", op).Outcome.Status != object.Succeeded {
					if s.Now()-began > time.Minute {
						t.Fatal("a fresh operation on three objects of healthy shelves has timed out for a minute")
					}
				}
			}, settings...)
		})
	}
}

// docs/guarantees.md, on attempts during an outage: "Later ones on healthy objects have their whole timeout."
// The origin still has an arrow to the stranded shelf, which the object has left.
func TestASlowReadOfAHealthyObjectFinishesDespiteAnOldArrow(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		moveTo(s, "osaka-3", key)
		s.Expect("virginia-2", key, "0")
		deaf := story.Intercept(s, func(l story.Sent[*wire.ArrowUpdate]) bool { return l.To.Region == "virginia" })
		moveTo(s, "frankfurt-2", key)
		s.Advance(2 * time.Second)
		deaf.End()
		silence(s, "osaka-3")
		s.Advance(12 * time.Second)
		delayAnswers(s, "virginia-2", time.Second)
		began := s.Now()
		if a := s.Get("virginia-2", key); a.Outcome.Status != object.Succeeded {
			t.Errorf("with a timeout of %v, the read is %s after %v", sim.Timeout, story.Describe(a.Outcome), (s.Now() - began).Round(time.Millisecond))
		}
	}, story.Pull)
}

// As TestASlowReadOfAHealthyObjectFinishesDespiteAnOldArrow, for a write and its retries.
func TestASlowWriteOfAHealthyObjectFinishesDespiteAnOldArrow(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		moveTo(s, "osaka-3", key)
		s.Expect("virginia-2", key, "0")
		deaf := story.Intercept(s, func(l story.Sent[*wire.ArrowUpdate]) bool { return l.To.Region == "virginia" })
		moveTo(s, "frankfurt-2", key)
		s.Advance(2 * time.Second)
		deaf.End()
		silence(s, "osaka-3")
		s.Advance(12 * time.Second)
		delayAnswers(s, "virginia-2", time.Second)
		op := s.WriteOp(key, "1")
		for try := 1; s.Do("virginia-2", op).Outcome.Status != object.Succeeded; try++ {
			if try == 10 {
				s.T.Fatal("ten tries, two seconds apart, have all failed")
			}
			s.Advance(2 * time.Second)
		}
	})
}

// The arrow leads to a healthy region, but is from before the outage.
func TestEveryWriteAlongAnOldArrowToAStrandedObjectIsRefusedInTime(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		s.Expect("virginia-2", key, "0")
		story.Intercept(s, func(l story.Sent[*wire.ArrowUpdate]) bool { return l.To.Region == "virginia" })
		moveTo(s, "osaka-3", key)
		s.Advance(5 * time.Second)
		loseShelf(s, "osaka-3")
		for range 2 {
			began := s.Now()
			if a := s.Put("virginia-2", key, "1"); a.Outcome.Status != object.Unavailable || s.Now()-began > 1500*time.Millisecond {
				t.Errorf("after %v the write gets %s: %s", s.Now()-began, story.Describe(a.Outcome), a.Outcome.Detail)
			}
		}
	})
}

// docs/recovery.md: a stranded shelf's objects are refused. An operator who is told so may give the shelf up.
func TestAShelfThatServesIsNotCalledStranded(t *testing.T) {
	s := story.Sized(t, 3, 2)
	key := s.Create("tokyo-2")
	in := func(region string) []*sim.Machine {
		return slices.DeleteFunc(slices.Clone(s.Machines()), func(m *sim.Machine) bool { return m.Region != region })
	}
	s.Cut(in("osaka"), in("tokyo")) // the atlas is led in Osaka
	s.Cut(in("tokyo"), in("osaka"))
	s.Advance(20 * time.Second)
	s.MustPut("seoul-1", key, "1")
	if id := s.Shelf("tokyo-2"); s.Atlas().Shelf(id).Stranded {
		t.Errorf("shelf %d takes writes, and is called stranded", id)
	}
	for _, shelf := range s.Status("seoul-1").Shelves {
		if shelf.Holder == 0 {
			t.Errorf("the status names no holder of shelf %d", shelf.ID)
		}
	}
}
