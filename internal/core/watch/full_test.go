package watch_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The values grow after the watches have begun, to more than a proxy may keep for them.
func TestAWatcherWhoseStateFindsNoRoomIsToldThatItIsStale(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	value := `"` + strings.Repeat("x", object.MaxValueBytes-2) + `"`
	var keys []object.Key
	for i := range 260 {
		keys = append(keys, object.Key(fmt.Sprintf("k%d@osaka", i)))
	}
	stream := s.Machine("osaka-1").Watch(keys...)
	s.Advance(time.Second)
	for _, key := range keys {
		s.MustPut("osaka-1", key, value)
	}
	s.Advance(3 * time.Second)
	lacking := 0
	for _, key := range keys {
		if !stream.Shows(key, value) {
			lacking++
			if !stream.Stale(key) {
				t.Errorf("the watcher lacks the last write of %s, and has not been told", key)
			}
		}
	}
	if lacking == 0 {
		t.Error("all the values found room")
	}
}
