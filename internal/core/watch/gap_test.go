package watch_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A region hears nothing for a while, and then only versions. For all that it knows, the shelf has gone on from old disks.
func TestAfterAGapOnlyAValueMakesAKeyLiveEvenOnANarrowLink(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys, value := make([]object.Key, 8), `"`+strings.Repeat("x", 100<<10)+`"`
		for i := range keys {
			keys[i] = s.Create("osaka-2")
			s.MustPut("osaka-2", keys[i], value)
		}
		w := s.Machine("virginia-2").Watch(keys...)
		showsAll := func() {
			for _, key := range keys {
				shows(s, 15*time.Second, key, value, w)
			}
		}
		showsAll()
		s.SetLinks(sim.Links{Mbit: 2, Buffer: time.Second})
		silent := true
		isLost := func(to *sim.Machine, state wire.State) bool {
			return to.Region == "virginia" && (silent || len(state.Value) > 0)
		}
		publishes := story.Intercept(s, func(l story.Sent[*wire.Publish]) bool {
			return slices.ContainsFunc(l.Message.States, func(p wire.Published) bool { return isLost(l.To, p.State) })
		})
		answers := story.Intercept(s, func(l story.Sent[*wire.WatchAnswer]) bool { return isLost(l.To, l.Message.State) })
		s.Advance(3 * time.Second)
		silent = false
		if s.Until(3*time.Second, func() bool { return slices.ContainsFunc(keys, func(key object.Key) bool { return !w.Stale(key) }) }) {
			t.Error("a key is live again, though no value has come")
		}
		publishes.End()
		answers.End()
		showsAll()
	})
}
