package allot_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/library/allot"
)

func TestAWatcherOfPricesGetsPastAMisspeltRegion(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.modules[allot.Module] = compile(allot.Module, allot.SourceFor(shop.Source)) // which watches prices
	followAll := func(watchers int) {
		for {
			i := slices.IndexFunc(w.pending, func(f *object.FollowUp) bool {
				return !strings.HasSuffix(string(f.Keys[0]), "@mars") && (watchers > 0 || f.Call.Function != "watch_prices")
			})
			if i < 0 {
				return
			}
			if w.pending[i].Call.Function == "watch_prices" {
				watchers--
			}
			w.follow(i)
		}
	}
	unopened := w.objects[block(0)]
	w.open(allot.Terms{}, "mars", "sydney")
	followAll(0)
	w.objects[block(0)] = unopened
	w.objects[prices] = []byte(`{"revision":0,"tiers":[7,7,7,7]}`)
	w.writes[object.Key(prices)]++
	followAll(3)
	order := w.atAllotments("sydney", shop.Checkout, 1, w.cart(1, "sydney"), block(0))
	w.must(order)
	if !strings.Contains(string(order.Result), `"price":7,`) {
		t.Errorf("the old price is charged: %s", order.Result)
	}
}
