package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The copy's procedure runs in the batch, and the next call reads what that would have written.
func TestACopyInALineupAddsNothingToTheCallsBehindIt(t *testing.T) {
	runSwamped(t, func(s *swamped) {
		keys := []object.Key{s.Create(venue), s.block}
		first, second := s.Call("holds", "expire", keys, nil, nil), s.Call("holds", "expire", keys, nil, nil)
		s.Succeeded(s.Do(shopper, first))
		requests := story.Intercept(s.Stage, func(l story.Sent[*wire.OpRequest]) bool { return l.To.Name == venue && l.Message.Op.Call != nil })
		s.Submit(shopper, first)
		s.Await("the copy", requests.Any)
		s.Submit(shopper, second)
		s.Await("the second call", func() bool { return len(requests.Seen) == 2 })
		requests.End()
		s.Machine(venue).Pause() // so that they share a round
		requests.Deliver(s.Stage)
		s.Advance(time.Millisecond)
		s.Machine(venue).Resume()
		s.Advance(time.Second)
		s.Expect(shopper, s.block, "2")
	})
}
