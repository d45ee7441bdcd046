package allot_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/library/allot"
)

func TestARevertedPriceReachesTheAllotments(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	earlier := w.objects[prices]
	w.must(w.call("shop.reprice", shop.Args{Tiers: []int64{7, 1, 1, 1}}, keys(prices)))
	w.rest()
	w.objects[prices] = earlier
	w.must(w.buy("sydney", 1))
	w.rest()
	if order := string(w.buy("sydney", 1).Result); !strings.Contains(order, `"price":12000`) {
		t.Errorf("the mistaken price is still charged: %s", order)
	}
}

func TestAnAllotmentThatOpensAfterItsWatcherHasEndedFollowsThePrices(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.modules[allot.Module] = compile(allot.Module, allot.SourceFor(shop.Source)) // which watches prices
	now := object.Millis(0)
	runAllBut := func(function string) {
		for {
			i := slices.IndexFunc(w.pending, func(f *object.FollowUp) bool { return f.Call.Function != function && f.Due() <= now })
			if i < 0 {
				return
			}
			f := w.pending[i]
			w.pending = slices.Delete(w.pending, i, i+1)
			w.run(f.Context(now), f.Operation())
		}
	}
	w.open(allot.Terms{}, "sydney")
	runAllBut("receive")
	right := w.objects[block(0)]
	w.objects[block(0)] = []byte(`7`)
	now += 5000
	runAllBut("receive")
	w.objects[block(0)] = right
	runAllBut("")

	for price := 20; price >= 7; price-- { // more changes than an allowance can be halved
		w.objects[prices] = fmt.Appendf(nil, `{"revision":0,"tiers":[%d,7,7,7]}`, price)
		w.writes[object.Key(prices)]++
		now += 5000
		runAllBut("")
		if copied := string(w.objects[allot.PriceCopyKey(prices, "sydney")]); !strings.Contains(copied, fmt.Sprintf("[%d,7,7,7]", price)) {
			t.Fatalf("at a price of %d, the copy is %s", price, copied)
		}
	}
	order := w.atAllotments("sydney", shop.Checkout, 1, w.cart(1, "sydney"), block(0))
	if !strings.Contains(string(order.Result), `"price":7,`) {
		t.Errorf("its first buyer gets %s%s", order.Result, order.Detail)
	}

	w.must(w.call("allot.close_block", nil, keys(block(0))))
	now += 10_000
	runAllBut("")
	now += 5000
	runAllBut("")
	if len(w.pending) > 0 {
		t.Errorf("%s outlives the sale", w.pending[0].Call.Function)
	}
}

func TestARegionThatJoinsAfterAPutOfTheBookChargesTheNewPrice(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.modules[allot.Module] = compile(allot.Module, allot.SourceFor(shop.Source)) // which watches prices
	isWatcher := func(f *object.FollowUp) bool { return f.Call.Function == "watch_prices" }
	w.open(allot.Terms{}, "sydney")
	w.objects[prices] = []byte(`{"revision":0,"tiers":[7,7,7,7]}`)
	w.writes[object.Key(prices)]++
	w.follow(slices.IndexFunc(w.pending, isWatcher)) // while the invitation is held up
	for len(w.pending) > 1 {
		w.follow(slices.IndexFunc(w.pending, func(f *object.FollowUp) bool { return !isWatcher(f) }))
	}
	order := w.atAllotments("sydney", shop.Checkout, 1, w.cart(1, "sydney"), block(0))
	if !strings.Contains(string(order.Result), `"price":7,`) {
		t.Errorf("its first buyer gets %s%s", order.Result, order.Detail)
	}
}
