// A simulation has one goroutine, and the race detector would make this one take over 20 minutes.

//go:build !race

package story_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A taker drops the express parcels that come after a gap, and its giver goes on giving, since the
// lane is not silent. So the giver must send parcels again faster than it makes new ones.
func TestABusyLaneCatchesUpAfterAFault(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const giver, taker = "osaka-2", "osaka-3"
	for name, fault := range map[string]func(*story.Stage){
		"none": func(*story.Stage) {}, // the control, which passes
		"parcels are lost for 0.6 s": func(s *story.Stage) {
			s.After(600*time.Millisecond, story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool { return l.From.Name == giver }).End)
		},
		"the link is cut for 0.5 s": func(s *story.Stage) {
			s.After(500*time.Millisecond, s.Cut([]*sim.Machine{s.Machine(giver)}, []*sim.Machine{s.Machine(taker)}))
		},
		"the taker is killed": func(s *story.Stage) { s.Machine(taker).Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const rate, seconds = 4000, 9
				var blocks, carts []object.Key
				for range 16 {
					blocks = append(blocks, s.Create(taker))
				}
				for n, view := 0, atlas.NewView(s.Atlas()); len(carts) < rate*seconds; {
					values := map[object.Key]string{}
					for ; len(values) < object.MaxKeys; n++ {
						if cart := object.Key(fmt.Sprintf("cart/%d@osaka", n)); view.BucketShelf(cart.Bucket()) == s.Shelf(giver) {
							carts = append(carts, cart)
							values[cart] = "0"
						}
					}
					s.Submit(giver, s.Write(values))
					s.Advance(time.Millisecond)
				}
				s.Advance(3 * time.Second)

				var slowest [seconds + 1]time.Duration // by the second of the answer
				start := s.Now()
				for i, cart := range carts {
					if i == rate {
						fault(s)
					}
					began := s.Now()
					s.Machine(giver).Submit(s.Write(map[object.Key]string{cart: "1", blocks[i%len(blocks)]: "1"}), sim.Timeout, func(node.Answer) {
						at := (s.Now() - start) / time.Second
						slowest[at] = max(slowest[at], (s.Now() - began).Round(time.Millisecond))
					})
					s.Advance(time.Second / rate)
				}
				t.Logf("the slowest answer of each second: %v; %d parcels in the outbox", slowest[:seconds], s.Machine(giver).Core().Stats().Outbox)
				if last := slowest[seconds-1]; last > 300*time.Millisecond {
					t.Errorf("seven seconds after the fault, a checkout still takes %v", last)
				}
			})
		})
	}
}
