package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const paymentsAndHolds = `
def pay(objects, key, ctx):
    objects[0].value += 1
    ctx.need(write = [key])[0].value += 1

def pay_each(objects, keys, ctx):
    for key in keys.split():
        ctx.need(write = [key])[0].value += 1

def pay_later(objects, key, ctx):
    ctx.later(0, "orders.pay", write = [objects[0].key], args = key)

def hold(objects, args, ctx):
    for _ in range(50):
        ctx.later(600, "orders.expire", write = [objects[0].key])

def expire(objects, args):
    pass
`

func deployOrders(s *story.Stage) {
	if result := s.Deploy("seoul-1", "orders", paymentsAndHolds); result.Status != object.Succeeded {
		s.T.Fatal(result.Detail)
	}
	s.Advance(time.Second)
}

func orderCall(s *story.Stage, function string, order, found object.Key) *object.Operation {
	return s.Call("orders", function, []object.Key{order}, nil, fmt.Appendf(nil, "%q", found))
}

// duringASlowRetirement plays a story with an object on a retiring shelf, which has much else to give away first.
func duringASlowRetirement(t *testing.T, play func(s *story.Stage, last, elsewhere object.Key)) {
	story.Run(t, func(s *story.Stage) {
		deployOrders(s)
		var keys []object.Key
		for i := range 100 {
			keys = append(keys, s.UnusedKey("osaka-2"))
			s.MustPut("osaka-2", keys[i], "0")
			s.MustPut("osaka-2", s.UnusedKey("osaka-2"), `"`+strings.Repeat("x", 30_000)+`"`)
		}
		elsewhere := s.Create("tokyo-2")
		s.SetLinks(sim.Links{Mbit: 2, Buffer: 100 * time.Millisecond})
		begun := story.Watch(s, story.Carries(keys[0]))
		nearlyDone := story.Watch(s, story.Carries(keys[len(keys)-2]))
		s.Leave("osaka-2")
		s.Await("the first step of the move", begun.Any)
		s.Advance(time.Second)
		play(s, keys[len(keys)-1], elsewhere)
		if nearlyDone.Any() {
			t.Fatal("the shelf has retired too soon")
		}
	})
}

func TestACallFindsKeysElsewhereWhileItsShelfRetires(t *testing.T) {
	for _, function := range []string{"pay", "pay_later"} {
		t.Run(function, func(t *testing.T) {
			duringASlowRetirement(t, func(s *story.Stage, order, stock object.Key) {
				s.Succeeded(s.Do("seoul-2", orderCall(s, function, order, stock)))
				s.Advance(time.Second)
				s.Expect("seoul-2", stock, "1")
			})
		})
	}
}

func TestARetiringShelfGivesItsSuccessorEvenABusyObject(t *testing.T) {
	duringASlowRetirement(t, func(s *story.Stage, order, _ object.Key) {
		for range 60 {
			s.Get("osaka-1", order)
		}
		retiring := slices.IndexFunc(s.Atlas().Shelves, func(shelf atlas.Shelf) bool { return shelf.State == atlas.Retiring })
		successor, before := s.Atlas().Shelves[retiring].Successor, s.Moves(order)
		s.Inject(s.Machine("seoul-2"), s.Holder(order), &wire.Want{
			Route: wire.Route{Key: order}, Taker: successor, Age: wire.Age{ID: s.NewID(), Origin: s.Machine("seoul-2").ID()},
			TakerLoad: wire.ObjectHint{Place: object.Place{Shelf: successor}, Seen: true},
		})
		s.Advance(500 * time.Millisecond)
		if s.Moves(order) == before {
			t.Error("the object has stayed")
		}
	})
}

func TestAnObjectGetsAnyNumberOfTimersWhileItsShelfRetires(t *testing.T) {
	duringASlowRetirement(t, func(s *story.Stage, block, _ object.Key) {
		var holds []*story.Pending
		for range 10 {
			holds = append(holds, s.Submit("seoul-2", orderCall(s, "hold", block, "")))
		}
		s.Finish(holds...)
	})
}
