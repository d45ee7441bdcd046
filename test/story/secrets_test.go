package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The cluster was switched off over a weekend. All its clocks are right.
func TestAReplacedSecretSignsForADayAlsoAfterTheClusterWasDown(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		set := func(secret string) *atlas.Endpoint {
			change := &atlas.EndpointChange{Name: "warehouse", URL: "https://warehouse.invalid", Secret: []byte(secret)}
			return s.Command("osaka-1", atlas.Command{PutEndpoint: change}).Atlas.Endpoint("warehouse")
		}
		set("the old secret")
		s.Advance(time.Second)
		for _, m := range s.Machines() {
			m.Crash()
		}
		s.Advance(48 * time.Hour)
		for _, m := range s.Machines() {
			m.Restart()
		}
		s.MustSettle()
		s.Advance(time.Minute)
		if left := time.Duration(set("the new secret").Former[0].Until-s.Wall()) * time.Millisecond; left < 23*time.Hour {
			t.Errorf("the old secret signs for %v more", left)
		}
	})
}
