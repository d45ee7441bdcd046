package story_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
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
	s.Deploy("osaka-1", shop.Module, shop.PlainSource)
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

func TestKnownBugEverySeatIsSoldWhileOneProxyIsThreeQuartersFull(t *testing.T) {
	all := []string{"tokyo", "seoul", "frankfurt", "virginia", "osaka"}
	for _, c := range []struct{ regions, percent int }{{5, 60}, {4, 75}, {5, 75}} {
		t.Run(fmt.Sprintf("%d regions at %d%%", c.regions, c.percent), func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				openShop(s, 200, all[:c.regions]...)
				holder := s.Holder(shopBlock).Name
				stock(s, holder)
				for _, percent := range []int{75, 75, 75, c.percent} { // under pressure it first shortens its logs
					fillTo(s, follower(s, holder), percent)
					s.Advance(5 * time.Second)
				}
				var last object.Outcome
				for end := s.Now() + 3*time.Minute; s.Now() < end && last.Detail != shop.SoldOut; {
					if last = buySeat(s); last.Status != object.Succeeded {
						s.Advance(time.Second)
					}
				}
				if last.Detail != shop.SoldOut {
					closing := callProcedure(s, "osaka-2", "allot.close_block", nil, []string{shopBlock})
					page := s.FollowUps("osaka-1", node.FollowUpQuery{State: wire.Late, Limit: 10})
					t.Errorf("after 3 minutes a buyer hears %q, at pressure %d\nthe counter: %s\nthe block: %s\nfollow-ups: %+v, the first %s\nclose_block: %s, %s",
						last.Detail, follower(s, holder).Core().Stats().Pressure, valueOf(s, shopCounter), valueOf(s, shopBlock), page.Counts, page.Found[0].FollowUp.Call.Function, story.Describe(closing), closing.Detail)
				}
			})
		})
	}
}

func TestKnownBugAnOldReserveDoesNotEndANewOne(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		openShop(s, 200)
		reserve := func() {
			mustSucceed(s, callProcedure(s, "osaka-2", "shop.reserve", map[string]int{"seats": 2, "seconds": 60}, []string{shopCart, shopBlock}))
		}
		pay := func() object.Outcome {
			return callProcedure(s, "osaka-2", "shop.checkout", nil, []string{shopCart, shopBlock, shopCounter}, shopPrices)
		}
		reserve()
		mustSucceed(s, pay())
		s.Advance(58 * time.Second)
		reserve()
		s.Advance(3 * time.Second)
		if got := pay(); got.Status != object.Succeeded {
			t.Errorf("3 s into a reserve of 60 s, its checkout is told %q", got.Detail)
		}
	})
}

func TestABlockCanBeClosedWhileOneProxyIsThreeQuartersFull(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		openShop(s, 200, "tokyo", "seoul", "frankfurt", "virginia", "osaka")
		holder := s.Holder(shopBlock).Name
		stock(s, holder)
		for range 4 {
			fillTo(s, follower(s, holder), 75)
			s.Advance(5 * time.Second)
		}
		mustSucceed(s, callProcedure(s, "osaka-2", "allot.close_block", nil, []string{shopBlock}))
		s.Advance(5 * time.Second)
		if got := valueOf(s, shopBlock); !strings.Contains(got, `"free":200`) {
			s.T.Errorf("the seats have not come home: %s", got)
		}
	})
}
