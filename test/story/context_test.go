package story_test

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// docs/procedures.md: ctx.region is "the region of the proxy that the client asked". P5: a fault never costs a right answer.
func TestACallIsToldItsClientsRegionByAHolderWithAnOldAtlas(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "m", "def whence(objects, args, ctx):\n    objects[0].value = ctx.region\n")
		key := s.Create("osaka-2")
		late := s.Watch(func(_, to *sim.Machine, m wire.Message) bool {
			return to.Name != "osaka-2" || !strings.HasPrefix(sim.Kind(m), "atlas.")
		})
		newcomer := s.Add("frankfurt")
		s.Await("the newcomer", newcomer.Ready)
		call := s.Submit(newcomer.Name, s.Call("m", "whence", []object.Key{key}, nil, nil))
		s.Advance(500 * time.Millisecond)
		late()
		s.Finish(call)
		s.Expect("osaka-1", key, `"frankfurt"`)
	})
}
