package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The request has passed its proxy's checks, or the atlas has missed that the shelf served.
func TestALateRecoverySparesAShelfThatHasServedMeanwhile(t *testing.T) {
	for name, lookAway := range map[string]func(*story.Stage) (end func()){
		"the atlas sees it":       func(*story.Stage) func() { return func() {} },
		"the atlas has no leader": func(s *story.Stage) func() { return splitAtlas(s).End },
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const at = "virginia-2"
				key, shelf := s.Create(at), s.Shelf(at)
				split := func() (end func()) {
					tap := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == replica.GroupID(shelf) })
					s.Advance(20 * time.Second)
					return tap.End
				}
				recoverSince := func(since atlas.Version) node.CommandResult {
					var result *node.CommandResult
					s.Machine(at).CommandSince(atlas.Command{Recover: shelf}, since, func(v node.CommandResult) { result = &v })
					s.Await("the command", func() bool { return result != nil })
					return *result
				}
				mend := split()
				asked := s.Atlas().Version
				if !s.Atlas().Shelf(shelf).Stranded {
					t.Fatal("the shelf is not stranded")
				}
				lookAgain := lookAway(s)
				mend()
				s.Advance(10 * time.Second)
				s.MustPut(at, key, "1")
				split()
				lookAgain()
				s.Advance(10 * time.Second)

				if v := recoverSince(asked); v.Status != object.Invalid || s.Atlas().IsLost(shelf) {
					t.Fatalf("the late request ends with %v: %s", v.Status, v.Detail)
				}
				if v := recoverSince(s.Atlas().Version); v.Status != object.Succeeded {
					t.Fatalf("a new one with %v: %s", v.Status, v.Detail)
				}
			})
		})
	}
}
