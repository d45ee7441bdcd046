package followup_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAskingForAnOutcomeRunsNothingAndFindsItOnceThereIsOne(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		f := s.plan("osaka-2", plan{In: 5, Write: keys(key)}, key)
		planned := s.number(key)
		outcome := func() object.Outcome {
			asked, done := s.NewPending()
			s.Machine("frankfurt-1").Outcome(f.ID.OfRun(), key, sim.Timeout, done)
			s.Await("the outcome", func() bool { return asked.Answered })
			return asked.Outcome
		}
		if early := outcome(); early.Status != object.NoProcedure {
			s.T.Fatalf("before its time, the call's outcome is %q", story.Describe(early))
		}
		s.Advance(7 * time.Second)
		version := s.Succeeded(s.Get("osaka-2", key)).Outcome.Got[0].Version
		if late := outcome(); late.Status != object.Succeeded || late.Versions[0] != version {
			s.T.Errorf("the call made version %d, and its outcome is %q with %v", version, story.Describe(late), late.Versions)
		}
		if ran := s.number(key) - planned; ran != 1 {
			s.T.Errorf("it ran %d times", ran)
		}
	})
}

// ctx.later returns an ID that a client may use for a write of its own, such as the payment for a hold.
func TestACallAndAWriteWithItsIDKeepTheirOwnOutcomes(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		f := s.plan("osaka-2", plan{In: 5, Write: keys(key)}, key)
		write := s.Call("jobs", "count", keys(key), nil, []byte("1"))
		write.ID = f.ID
		first := s.Succeeded(s.Do("osaka-2", write)).Outcome
		s.Advance(7 * time.Second)
		if again := s.Succeeded(s.Do("osaka-2", write)).Outcome; again.Versions[0] != first.Versions[0] {
			s.T.Errorf("the write made version %v, and its repeat is told %v", first.Versions, again.Versions)
		}
	})
}
