package story_test

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAVersionOfTheAtlasDoesNotCarryTheModulesAgain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		source := addToEach + strings.Repeat("# padding\n", 10_000)
		s.Deploy("osaka-1", "large", source)
		s.Advance(2 * time.Second)
		large := story.Watch(s, func(sent story.Sent[*replica.Message]) bool {
			bytes := 0
			for _, e := range sent.Message.Entries {
				bytes += len(e.Data)
			}
			return sent.Message.Group == 0 && bytes > len(source)
		})
		if v := s.Command("osaka-1", atlas.Command{AddToken: &atlas.Token{Name: "new"}}); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		if large.Any() {
			t.Error("a new token has sent the module to the voters again")
		}
		if modules := s.Atlas().Modules; len(modules) == 0 || modules[len(modules)-1].Source != source {
			t.Error("the module is gone")
		}
	})
}
