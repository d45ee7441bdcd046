package exec_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestLargeWritesTakeTurnsByAgeAndNotByKey(t *testing.T) {
	underBothPlacements(t, func(s *story.Stage) {
		var keys []object.Key
		for range 20 {
			keys = append(keys, s.Create("osaka-2"))
		}
		slices.Sort(keys)
		var writes []*story.Pending
		for _, key := range slices.Backward(keys) {
			writes = append(writes, s.Submit("osaka-2", s.WriteOp(key, `"`+strings.Repeat("x", 200_000)+`"`)))
			s.Advance(2 * time.Millisecond)
		}
		s.Finish(writes...)
		if older, younger := writes[8], writes[19]; older.At >= younger.At {
			s.T.Errorf("the older write ended at %v, and the younger at %v", older.At, younger.At)
		}
	})
}
