package story

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/object"
)

// A proxy that wakes from a long pause first reads what its sockets held, with the
// clocks of two minutes ago. Clients do not retry a 400, so it must not blame theirs.
func TestOldMessagesDoNotMakeAFreshIDInvalid(t *testing.T) {
	tell(t, func(s *stage) {
		key, sleeper := s.create("tokyo-1"), s.Machine("osaka-2")
		sleeper.Pause()
		s.Advance(time.Second)
		heal := s.Isolate(sleeper) // its sockets are full
		s.Advance(2 * time.Minute)
		sleeper.Resume()
		s.Advance(200 * time.Millisecond)
		heal()
		op := s.write(key, "1")
		if a := s.Do(sleeper.Name, op); a.Outcome.Status == object.Invalid {
			t.Fatal(a.Outcome.Detail)
		}
		s.succeeded(s.Do("osaka-1", op))
	})
}
