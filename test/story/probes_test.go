package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The five oldest proxies of the other two regions die, one at a time. All links stay as fast as ever.
func TestDeadProxiesOfOtherRegionsMakeNobodyUnfit(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, removed := range map[string]bool{"control, in which they are removed": true, "they stay in the atlas": false} {
		t.Run(name, func(t *testing.T) {
			s := story.Sized(t, 3, 7)
			s.MustSettle()
			for i := range 5 {
				for _, region := range []string{"tokyo", "seoul"} {
					dead := s.In(region)[i]
					dead.Crash()
					s.Await("its death is known", func() bool { return s.Atlas().Proxy(dead.ID()).State != atlas.Up })
					if removed {
						s.Command("osaka-1", atlas.Command{Remove: dead.Name})
					}
					s.Advance(s.Atlas().Settings.ReplaceAfter + 20*time.Second)
				}
			}
			unfit := map[string]bool{}
			for range 300 {
				s.Advance(100 * time.Millisecond)
				for _, m := range s.In("osaka") {
					if m.Core().Stats().Symptom != "" {
						unfit[m.Name] = true
					}
				}
			}
			if len(unfit) > 0 {
				t.Errorf("within 30 s, %d of 7 healthy proxies of osaka were unfit to lead", len(unfit))
			}
		})
	}
}
