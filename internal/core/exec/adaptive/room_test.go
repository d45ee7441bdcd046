package adaptive_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

// News of a shelf's memory is a second old, so no more may follow its users there in that time than it can surely take.
func TestObjectsFollowTheirUserAFewAtATime(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const objects, size = 48, 16 << 10
		value := fmt.Sprintf("%q", strings.Repeat("x", size))
		var keys []object.Key
		for range objects {
			key := s.Create("osaka-2")
			s.MustPut("osaka-2", key, value)
			keys = append(keys, key)
		}
		s.Advance(5 * time.Second)
		holder := s.Machine("osaka-2").Core()
		before := holder.Stats().Moves
		for range 9 {
			for _, key := range keys {
				s.Submit("osaka-3", s.WriteOp(key, value))
			}
			s.Advance(100 * time.Millisecond)
		}
		if moved := holder.Stats().Moves - before; moved == 0 || moved*size > 512<<10 {
			t.Errorf("%d objects of %d bytes have moved within a second", moved, size)
		}
	})
}
