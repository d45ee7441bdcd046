package allot_test

import (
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
