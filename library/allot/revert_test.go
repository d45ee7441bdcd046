package allot_test

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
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
