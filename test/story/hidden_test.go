package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestObjectsWithStrandedBucketsAreFoundAmongManyThatAreSoughtInVain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		story.Intercept(s, story.All[*wire.ArrowUpdate])
		var carts, unused []object.Key
		for range 50 {
			carts = append(carts, s.UnusedKey("osaka-3"))
			s.MustPut("seoul-2", carts[len(carts)-1], "1")
		}
		for range 200 {
			unused = append(unused, s.UnusedKey("osaka-3"))
		}
		strandSparing(s, "osaka-3", func(m *sim.Machine) bool { return m.Region == "seoul" || m.Region == "virginia" })
		for _, key := range unused {
			s.Read("virginia-2", key)
		}
		var reads []*story.Pending
		for _, key := range carts {
			reads = append(reads, s.Read("virginia-2", key))
		}
		s.Finish(reads...)
	}, story.Pull)
}

func TestACallThatFindsAStrandedObjectIsRefused(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		deployOrders(s)
		order, stock, healthy := s.Create("seoul-2"), s.Create("osaka-3"), s.Create("virginia-1")
		strandSparing(s, "osaka-3", func(m *sim.Machine) bool { return m.Region == "seoul" || m.Region == "virginia" })
		for _, at := range []string{"seoul-3", "virginia-2"} {
			call := s.Submit(at, orderCall(s, "pay", order, stock))
			s.Advance(1500 * time.Millisecond)
			if call.Outcome.Status != object.Unavailable || call.RetryAfter == 0 {
				t.Errorf("at %s, after 1.5 s: %+v", at, call)
			}
		}
		s.Succeeded(s.Do("virginia-2", orderCall(s, "pay", order, healthy)))
		s.Expect("seoul-3", order, "1")
	})
}

func TestACallThatFindsAStrandedObjectByWayOfAnotherIsRefused(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		deployOrders(s)
		order, cart, stock, healthy := s.Create("seoul-2"), s.Create("virginia-1"), s.Create("osaka-3"), s.Create("virginia-2")
		strandSparing(s, "osaka-3", func(m *sim.Machine) bool { return m.Region == "seoul" || m.Region == "virginia" })
		call := s.Submit("seoul-3", orderCall(s, "pay_each", order, cart+" "+stock))
		s.Advance(2 * time.Second)
		if call.Outcome.Status != object.Unavailable {
			t.Errorf("it was not refused: %+v", call.Outcome)
		}
		s.Succeeded(s.Do("seoul-3", orderCall(s, "pay_each", order, cart+" "+healthy)))
		s.Expect("seoul-3", cart, "1")
	})
}
