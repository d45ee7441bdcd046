package allot_test

import (
	"bytes"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/library/allot"
)

func TestAPutOfPricesReachesTheCopiesOfAClosedSale(t *testing.T) {
	if knownbug.Fails(t, 1623, "the copy has the old price") {
		return
	}
	plain := modules[allot.Module] // which watches no prices at all
	t.Cleanup(func() { modules[allot.Module] = plain })
	modules[allot.Module] = compile(allot.Module, allot.SourceFor(shop.Source))

	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney")
	w.must(w.call("allot.close_block", nil, keys(block(0))))
	w.rest()
	w.objects[prices] = bytes.Replace(w.objects[prices], []byte("12000"), []byte("13000"), 1)
	w.writes[object.Key(prices)]++
	w.rest()
	if got := w.objects[allot.PriceCopyKey(prices, "sydney")]; !bytes.Contains(got, []byte("13000")) {
		t.Errorf("the copy has the old price: %s", got)
	}
}
