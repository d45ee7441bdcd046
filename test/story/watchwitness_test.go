package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The watcher is the only client to hear of the write, and the power is cut as she does.
func TestAWatchShowsNoWriteThatItsProxyCanForget(t *testing.T) {
	const sync = 100 * time.Millisecond
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		story.Intercept(s, reportsOn(d.id))
		story.Intercept(s, story.All[*wire.SaveMark])
		for _, m := range d.outsiders() {
			m.SetDiskDelay(sync)
		}
		s.Insist("osaka-2", s.WriteOp(d.key, "1"))
		s.Advance(100 * time.Millisecond)
		began := s.Now()
		stream := d.outsider("osaka").Watch(d.key) // whose proxy reads a new key for itself
		s.Await("the first state", func() bool { return len(stream.Events) > 0 })
		if got := string(stream.Events[0].Value); got != "1" {
			t.Fatalf("the first state is %q", got)
		}
		if after := stream.Events[0].At - began; after < sync { // a power cut may spare an unsynced mark
			t.Errorf("she sees the write after %v, before its mark is on the disk", after)
		}
		d.cutPowerAndRestore()
		d.expectStopped()
	})
}
