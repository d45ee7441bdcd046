package allot_test

import (
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/library/allot"
)

// The shop and its rules take them for two blocks, and open_block accepts both. To refuse the second would be right too.
func TestBlocksThatDifferOnlyInTheirRegionSellNoSeatTwice(t *testing.T) {
	w := newWorld(t, 1, 100)
	other := shop.BlockKey(0, 0, "tokyo")
	w.objects[other] = shop.NewBlock(0, 0, 100)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	w.call("allot.open_block", allot.Terms{}, keys(other), counter, prices)
	w.rest()

	sold := map[string]map[int]bool{block(0): {}, other: {}}
	for n := range 10 {
		bought := w.atAllotments("sydney", shop.Checkout, 2, w.cart(n, "sydney"), block(0))
		w.must(bought)
		for _, line := range parse[shop.Order](t, bought.Result).Lines {
			for _, seat := range line.Seats {
				if sold[line.Block][seat] {
					t.Fatalf("seat %d of %s has been sold twice: %s", seat, line.Block, bought.Result)
				}
				sold[line.Block][seat] = true
			}
		}
	}
}

// Show 0 is on tour, and has a price book in each city. To refuse the second would be right too.
func TestEventsThatDifferOnlyInTheirRegionKeepTheirOwnPrices(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	cheap := shop.PricesKey(0, "tokyo")
	w.objects[cheap] = shop.NewPrices(0)
	w.must(w.call("shop.reprice", map[string]any{"tiers": []int{1, 1, 1, 1}}, keys(cheap)))
	w.call("allot.open_event", allot.Regions{Regions: []string{"sydney"}}, keys(cheap))
	w.rest()

	w.user = &object.User{Subject: "1"}
	bought := w.atAllotments("sydney", shop.Checkout, 2, w.cart(1, "sydney"), block(0))
	w.must(bought)
	if line, book := parse[shop.Order](t, bought.Result).Lines[0], parse[shop.Prices](t, w.objects[prices]); line.Price != book.Tiers[w.block(block(0)).Tier] {
		t.Errorf("a seat of %s costs %d, and its book has only ever had %v", line.Block, line.Price, book.Tiers)
	}
}

func TestABlockIsOpenedOnlyWithTheCounterAndThePricesOfItsOwnRegion(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney")
	farCounter, farPrices := shop.CounterKey(0, "tokyo"), shop.PricesKey(0, "tokyo")
	w.objects[farCounter], w.objects[farPrices] = shop.NewCounter(0), shop.NewPrices(0)
	w.must(w.call("allot.open_event", allot.Regions{Regions: []string{"sydney"}}, keys(farPrices)))
	for _, read := range [][]string{{farCounter, prices}, {counter, farPrices}} {
		if opened := w.call("allot.open_block", allot.Terms{}, keys(block(0)), read...); opened.Status != object.Rejected {
			t.Errorf("%s is opened with %v", block(0), read)
		}
	}
}

// The allotments of block/0@osaka/1 would be named as those of block/1/0@osaka are.
func TestAnEventWhoseRegionWouldMakeNamesAmbiguousIsNotOpened(t *testing.T) {
	for _, region := range []string{"-", "osaka/1"} {
		w, book := newWorld(t, 1, 100), shop.PricesKey(0, region)
		w.objects[book] = shop.NewPrices(0)
		if opened := w.call("allot.open_event", allot.Regions{Regions: []string{"sydney"}}, keys(book)); opened.Status != object.Rejected {
			t.Errorf("%s is opened", book)
		}
	}
}
