package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAWrongClockPutsNoOperationBehindOneThatCameSecondsLater(t *testing.T) {
	for name, skews := range map[string][2]object.Millis{"slow": {0, -30_000}, "fast": {30_000, 0}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key := s.Create("osaka-2")
				age := func(skew object.Millis) wire.Age {
					sent, op := story.Watch(s, story.All[*wire.OpRequest]), s.WriteOp(key, "1")
					op.ID = object.NewOpID(s.Wall()+skew, 0, 0)
					s.Succeeded(s.Do("tokyo-1", op))
					return sent.Seen[0].Message.Age()
				}
				first := age(skews[0])
				s.Advance(2500 * time.Millisecond)
				if second := age(skews[1]); first.Compare(second) >= 0 {
					t.Errorf("the first counts from %d, and the second from %d", first.Began(), second.Began())
				}
			})
		})
	}
}

func TestAnOperationKeepsItsAgeFromOneAttemptToTheNext(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		op := s.WriteOp(s.Create("osaka-2"), "1")
		lost := story.Intercept(s, story.All[*wire.OpRequest])
		for range 3 {
			s.Do("tokyo-1", op)
			s.Advance(5 * time.Second)
		}
		if first, last := lost.Seen[0].Message.Age(), lost.Seen[len(lost.Seen)-1].Message.Age(); first != last {
			t.Errorf("its age went from %v to %v", first, last)
		}
	})
}

func TestOperationsThatShareAnIDWaitSideBySide(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id := s.NewID()
		var txns []*story.Pending
		for range 40 {
			keys := []object.Key{s.UnusedKey("frankfurt-2"), s.UnusedKey("virginia-2")}
			txns = append(txns, s.Submit("osaka-2", &object.Operation{ID: id, Keys: keys, Txn: &object.Txn{Get: []uint8{0, 1}}}))
		}
		s.Advance(750 * time.Millisecond) // before any is sent again
		for i, txn := range txns {
			if len(txn.Outcome.Got) == 0 {
				t.Fatalf("transaction %d has not run", i)
			}
		}
	}, story.Pull)
}

// Bug 1800. A read has no receipt, so a second one with the same ID and first key is no retry.
func TestReadsThatShareAnIDAndAFirstKeyWaitSideBySide(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id, first := s.NewID(), s.UnusedKey("frankfurt-2")
		var txns []*story.Pending
		for range 40 {
			keys := []object.Key{first, s.UnusedKey("virginia-2")}
			txns = append(txns, s.Submit("osaka-2", &object.Operation{ID: id, Keys: keys, Txn: &object.Txn{Get: []uint8{0, 1}}}))
		}
		s.Advance(750 * time.Millisecond) // before any is sent again
		for i, txn := range txns {
			if len(txn.Outcome.Got) == 0 {
				t.Fatalf("transaction %d has not run", i)
			}
		}
	}, story.Pull)
}
