package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim/story"
	"github.com/halden-market/fletch/internal/world"
)

// A read ends with the echo from abroad, so the voter next door has time to spare.
func TestReadsShareTheEchoesOfANearVoterAndWaitNoLonger(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, id := s.Create("osaka-2"), s.Shelf("osaka-2")
		s.Advance(5 * time.Second)
		beatsTo := func(near bool) *story.Tap[*replica.Message] {
			return story.Watch(s, func(l story.Sent[*replica.Message]) bool {
				return object.ShelfID(l.Message.Group) == id && l.From.Name == "osaka-2" && (l.To.Region == "osaka") == near
			})
		}
		near, far := beatsTo(true), beatsTo(false)
		var reads []*story.Pending
		for range 100 {
			s.Advance(5 * time.Millisecond)
			reads = append(reads, s.Read("osaka-2", key))
		}
		last := s.Now()
		s.Finish(reads...)
		if took := s.Now() - last; 3*len(near.Seen) > 2*len(far.Seen) || took > world.Between("osaka", "tokyo")*3/2 {
			t.Errorf("%d messages went next door and %d abroad, and the last read took %v", len(near.Seen), len(far.Seen), took)
		}
	})
}
