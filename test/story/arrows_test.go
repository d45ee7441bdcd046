package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAMoveWithinARegionIsToldToItsHubAndByThatToAll(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 4)
	a, b := s.Create("osaka-2"), s.Create("osaka-3")
	s.Expect("osaka-4", a, "0")
	s.Expect("osaka-4", b, "0")
	s.Advance(time.Second)
	updates := story.Watch(s, story.All[*wire.ArrowUpdate])
	both := s.WriteOp(a, "1")
	both.Keys = []object.Key{a, b}
	both.Writes = 2
	s.Succeeded(s.Do("osaka-2", both))
	s.Advance(time.Second)
	if len(updates.Seen) != 1 || updates.Seen[0].To.Name != "osaka-1" {
		t.Errorf("the updates were %v", updates.Seen)
	}
	reads := story.Watch(s, story.All[*wire.Read])
	s.Expect("osaka-4", a, "1")
	s.Expect("osaka-4", b, "0")
	if len(reads.Seen) != 2 {
		t.Errorf("two reads took %d hops", len(reads.Seen))
	}
}
