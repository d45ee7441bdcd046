package exec_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestATransactionThatReadsOneKeyDoesNotMoveIt(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		get := func(key object.Key) object.Value {
			op := &object.Operation{ID: s.NewID(), Keys: []object.Key{key}, Txn: &object.Txn{Get: []uint8{0}}}
			return s.Succeeded(s.Do("frankfurt-2", op)).Outcome.Got[0]
		}
		key := s.Create("osaka-2")
		moved := story.Watch(s, story.Carries(key))
		for range 20 {
			get(key)
		}
		s.Advance(time.Second)
		if moved.Any() {
			s.T.Error("it has moved")
		}
		if got := get(s.UnusedKey("osaka-2")); got.Version != 0 {
			s.T.Errorf("an unused key has %+v", got)
		}
	})
}
