package story_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// P3: "The same request with the same ID, at any proxy, gets the first outcome again".
func TestARetryAfterADeployGetsItsFirstOutcome(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Deploy("osaka-1", "m", "def add(objects, args):\n    objects[0].value += 1\n    return objects[0].value\n")
		op := s.Call("m", "add", []object.Key{key}, nil, nil)
		s.Succeeded(s.Do("osaka-1", op))
		s.Deploy("osaka-1", "m", "def increment(objects, args):\n    objects[0].value += 1\n")
		if a := s.Do("osaka-1", op); a.Outcome.Status != object.Succeeded {
			t.Errorf("the retry of a write that took effect is answered %q: %s", story.Describe(a.Outcome), a.Outcome.Detail)
		}
	})
}

// A bad time source puts clocks a day ahead for seven minutes, and is then repaired.
func TestObjectsCanBeWrittenOnceClocksAreRepaired(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, regions := range map[string][]string{"all": {"osaka", "tokyo", "seoul", "frankfurt", "virginia"}, "two regions": {"osaka", "tokyo"}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, deleted := s.Create("osaka-2"), s.Create("osaka-2")
				skew := func(d time.Duration) {
					for _, region := range regions {
						for _, m := range s.In(region) {
							m.SetWallError(d)
						}
					}
					s.Advance(5 * time.Second)
				}
				skew(24 * time.Hour)
				for k, v := range map[object.Key]string{key: "1", deleted: ""} {
					// The ID that the API makes for a request without an Idempotency-Key.
					op := s.WriteOp(k, v)
					op.ID = object.NewOpID(s.Machine("osaka-2").Core().Stats().Wall, uint64(len(v)), 7)
					s.Succeeded(s.Do("osaka-2", op))
				}
				s.Advance(7 * time.Minute)
				skew(0)
				s.Advance(20 * time.Minute)
				if a := s.Put("osaka-2", key, "2"); a.Outcome.Status != object.Succeeded {
					t.Errorf("20 min after the repair, a write with a fresh ID is %q", story.Describe(a.Outcome))
				}
				for i := 0; ; i++ {
					if fresh := object.Key(fmt.Sprintf("never-used-%d@osaka", i)); fresh.Bucket() == deleted.Bucket() {
						if a := s.Put("osaka-2", fresh, "2"); a.Outcome.Status != object.Succeeded {
							t.Errorf("and creating %s, which nobody has ever named, is %q", fresh, story.Describe(a.Outcome))
						}
						break
					}
				}
			})
		})
	}
}

// The IDs that ran while the clocks were ahead must not run again when their time truly comes.
func TestAnIDFromWrongClocksNeverRunsAgain(t *testing.T) {
	const jump = 10 * time.Minute
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		skew := func(d time.Duration) {
			for _, m := range s.Machines() {
				m.SetWallError(d)
			}
			s.Advance(5 * time.Second)
		}
		skew(jump)
		early := s.WriteOp(key, "1")
		early.ID = object.NewOpID(s.Machine("osaka-2").Core().Stats().Wall, 1, 7)
		s.Succeeded(s.Do("osaka-2", early))
		s.Advance(time.Minute)
		skew(0)
		s.MustPut("osaka-2", key, "2")
		s.Advance(jump - 90*time.Second)
		if a := s.Do("osaka-2", early); a.Outcome.Status != object.TooOld {
			t.Errorf("the retry is answered %q", story.Describe(a.Outcome))
		}
		s.MustPut("osaka-2", key, "3")
	}, story.ReceiptsFor(20*time.Second))
}

func TestACallOfAMissingProcedureNeverRuns(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		opRequests := story.Watch(s, story.All[*wire.OpRequest])
		op := s.Call("m", "add", []object.Key{key}, nil, nil)
		if a := s.Do("frankfurt-1", op); a.Outcome.Status != object.NoProcedure {
			t.Fatalf("the answer is %q", story.Describe(a.Outcome))
		}
		s.Deploy("osaka-1", "m", "def add(objects, args):\n    objects[0].value += 1\n")
		opRequests.Deliver(s)
		s.Advance(2 * time.Second)
		s.Expect("osaka-1", key, "0")
	})
}
