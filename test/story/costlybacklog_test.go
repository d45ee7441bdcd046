package story_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const countSlowlySource = `
def add(objects, args):
    for _ in range(args):
        pass
    objects[0].value += 1
`

// A costly call in a backlog is stopped at its first try. That is not its outcome.
func TestACostlyCallThatIsStoppedInABacklogStillRuns(t *testing.T) {
	t.Parallel()
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 10, Effort: 500 * time.Microsecond})
	if err != nil {
		t.Fatal(err)
	}
	s := &story.Stage{Cluster: c, T: t}
	s.Deploy("osaka-1", "slowly", countSlowlySource)
	const each = 400
	origins := s.Machines() // one origin's window would allow no backlog
	for _, holder := range s.In("osaka") {
		key := s.Create(holder.Name)
		for _, origin := range origins {
			s.Expect(origin.Name, key, "0")
		}
		held := story.Intercept(s, func(m story.Sent[*wire.OpRequest]) bool { return m.To == holder })
		var calls []*story.Pending
		for i := range each {
			steps := "0"
			switch i % 50 {
			case 24: // it uses up the time that costly calls may take at once
				steps = "45000"
			case 49:
				steps = "20000"
			}
			calls = append(calls, s.Submit(origins[i%len(origins)].Name, s.Call("slowly", "add", []object.Key{key}, nil, []byte(steps))))
		}
		s.Advance(10 * time.Millisecond)
		held.End()
		held.Deliver(s) // all at once
		s.Finish(calls...)
		s.Expect(holder.Name, key, strconv.Itoa(each))
		if holder.Core().Stats().Deferred == 0 {
			t.Errorf("%s has stopped no call", holder.Name)
		}
	}
}
