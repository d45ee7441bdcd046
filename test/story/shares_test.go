package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestWhatPassesNoWindowHasNoHighPriority(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		reads := story.Watch(s, func(m story.Sent[*wire.Read]) bool { return m.Message.Route.Priority == object.High })
		calls := story.Watch(s, func(m story.Sent[*wire.OpRequest]) bool { return m.Message.Route.Priority == object.High })
		page(s, "osaka-1", node.Query{Limit: 1000})
		op := s.Call("no", "such", []object.Key{key}, nil, nil)
		op.Priority = object.Low
		s.Do("osaka-1", op)
		if reads.Any() || calls.Any() {
			t.Errorf("%d reads of a listing, and %d calls of an unknown procedure, were sent as high", len(reads.Seen), len(calls.Seen))
		}
	})
}

func TestABurstForAnIdleHolderAbroadIsServed(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("virginia-2")
		s.Expect("osaka-1", key, "0")
		var reads []*story.Pending
		for range 2000 {
			reads = append(reads, s.Read("osaka-1", key))
			s.Advance(time.Millisecond)
		}
		s.Advance(3 * time.Second)
		refused, longest := 0, time.Duration(0)
		for _, r := range reads {
			if r.Outcome.Status != object.Succeeded {
				refused++
				longest = max(longest, r.RetryAfter)
			}
		}
		if refused > 0 {
			t.Errorf("%d of %d reads were refused, for up to %v", refused, len(reads), longest)
		}
	})
}
