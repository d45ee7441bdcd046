package story_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
	"github.com/halden-market/fletch/library/allot"
)

// The objects that openShop makes.
const (
	shopBlock   = "event/0/block/0@osaka"
	shopCounter = "event/0/counter@osaka"
	shopPrices  = "event/0/prices@osaka"
	shopCart    = "cart/0@osaka"
)

// callProcedure calls "module.function" at a proxy, and waits for the outcome.
func callProcedure(s *story.Stage, at, name string, args any, write []string, read ...string) object.Outcome {
	module, function, _ := strings.Cut(name, ".")
	encoded, _ := json.Marshal(args)
	op := s.Call(module, function, nil, nil, encoded)
	op.Writes = uint8(len(write))
	for _, key := range slices.Concat(write, read) {
		op.Keys = append(op.Keys, object.Key(key))
	}
	return s.Do(at, op).Outcome
}

func mustSucceed(s *story.Stage, o object.Outcome) {
	s.T.Helper()
	if o.Status != object.Succeeded {
		s.T.Fatalf("at %v the answer is %s: %s", s.Now(), story.Describe(o), o.Detail)
	}
}

func valueOf(s *story.Stage, key string) string {
	return string(s.Succeeded(s.Get("osaka-1", object.Key(key))).Outcome.Got[0].JSON)
}

// openShop opens one block, which lends to some regions.
func openShop(s *story.Stage, seats int, regions ...string) {
	s.Deploy("osaka-1", shop.Module, shop.Source)
	s.Deploy("osaka-1", allot.Module, allot.Source)
	s.Succeeded(s.Do("osaka-2", s.Write(map[object.Key]string{
		shopBlock: string(shop.NewBlock(0, 0, seats)), shopCounter: string(shop.NewCounter(0)), shopPrices: string(shop.NewPrices(0)), shopCart: string(shop.NewCart()),
	})))
	if regions != nil {
		mustSucceed(s, callProcedure(s, "osaka-2", "allot.open_event", allot.Regions{Regions: regions}, []string{shopPrices}))
		mustSucceed(s, callProcedure(s, "osaka-2", "allot.open_block", nil, []string{shopBlock}, shopCounter, shopPrices))
	}
	s.Advance(2 * time.Second)
}

func buySeat(s *story.Stage) object.Outcome {
	return callProcedure(s, "osaka-2", "shop.checkout", shop.Args{Seats: 1}, []string{shopCart, shopBlock, shopCounter}, shopPrices)
}

func TestABlockThatLendsSellsEverySeat(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		openShop(s, 40, "tokyo", "osaka")
		for tries := 0; buySeat(s).Detail != shop.SoldOut; tries++ {
			if tries == 100 {
				s.T.Fatalf("it does not sell out: %s", valueOf(s, shopBlock))
			}
		}
		if got := valueOf(s, shopCounter); !strings.Contains(got, `"sold":40`) {
			s.T.Errorf("the counter has %s, want 40 seats sold", got)
		}
	})
}
