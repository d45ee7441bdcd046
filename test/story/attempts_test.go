package story_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// docs/guarantees.md: a write is refused with 422 only "when its ID belongs to another request".
// RFC 9562, section 6.2, has a generator add 1 to the last UUID for each further one in the same millisecond.
func TestAnIDThatNobodyHasUsedIsNotCalledReused(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		stock(s, "osaka-2")
		const pairs = 30
		reused := 0
		for range pairs {
			fillTo(s, follower(s, "osaka-2"), 77)
			large, small := s.WriteOp(key, filler("y", 5<<10)), s.WriteOp(key, "1")
			small.ID = large.ID
			binary.BigEndian.PutUint64(small.ID[8:], binary.BigEndian.Uint64(large.ID[8:])+1)
			first, second := s.Submit("osaka-2", large), s.Submit("osaka-2", small)
			s.Advance(11 * time.Second) // so that the origin leaves the next refusal to the holder too
			noRoom(s, "the large write", first.Answer)
			if second.Outcome.Status == object.IDReused {
				reused++
			} else {
				s.Succeeded(second.Answer)
			}
		}
		if reused > 0 {
			t.Errorf("%d of %d small writes, each with an ID of its own, were told that it had been used for a different request", reused, pairs)
		}
	})
}

// P4: "A refused operation had no effect." The same two IDs as above. The origin is out of touch for some seconds, just after
// the small write has run. Meanwhile the object is busy, and moves to a shelf that has no room for the large one.
func TestAWriteThatHasRunIsNotRefusedForAnothersAttempt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const origin, timeout = "osaka-1", 30 * time.Second
		key := s.Create("osaka-2")
		stock(s, "frankfurt-2")
		earlier := story.Watch(s, func(m story.Sent[*wire.OpRequest]) bool { return m.From.Name == origin })
		s.MustPut(origin, key, "0")

		// One pair of consecutive IDs in three is like this: they differ in the same bits as the origin's next two request numbers.
		large, small := s.WriteOp(key, filler("y", 5<<10)), s.WriteOp(key, "1")
		low := binary.BigEndian.Uint64(large.ID[8:])&^0xffffffff | (earlier.Seen[0].Message.ReplyTo.RequestID+1)&0xffffffff
		small.ID = large.ID
		binary.BigEndian.PutUint64(large.ID[8:], low)
		binary.BigEndian.PutUint64(small.ID[8:], low+1)

		lose := func(op *object.Operation) (end func()) {
			return story.Intercept(s, func(m story.Sent[*wire.OpRequest]) bool {
				return m.Message.Op.ID == op.ID && (op == large || m.Message.Route.Retry)
			}).End
		}
		endLarge, endSmall := lose(large), lose(small)
		answers := story.Intercept(s, func(m story.Sent[*wire.Answer]) bool { return m.To.Name == origin })
		first, firstDone := s.NewPending()
		second, secondDone := s.NewPending()
		s.Machine(origin).Submit(large, timeout, firstDone)
		s.Machine(origin).Submit(small, timeout, secondDone)
		s.Await("the small write", answers.Any)
		answers.End()
		s.Expect("osaka-2", key, "1")

		for range 300 {
			s.Submit("osaka-2", s.WriteOp(key, "2"))
			s.Advance(time.Millisecond)
		}
		demand(s, 6*time.Second, []object.Key{key}, "frankfurt-2")
		holder := s.Holder(key)
		if holder.Region != "frankfurt" {
			t.Fatal("the object has not moved")
		}
		fillTo(s, holder, 77)
		endLarge()
		s.Await("the large write", func() bool { return first.Answered })
		noRoom(s, "the large write", first.Answer)
		endSmall()
		s.Await("the small write", func() bool { return second.Answered })
		if second.Outcome.Status.Refused() {
			t.Errorf("the only attempt of a write that took effect gets %s: %s", story.Describe(second.Outcome), second.Outcome.Detail)
		}
	})
}
