package allot_test

import (
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/library/allot"
)

// She holds seats at the block and releases them at an allotment, which her rules allow.
func TestAShopperCannotFillAnAllotmentBeyondItsMost(t *testing.T) {
	const most = 20
	w := newWorld(t, 1, 1000)
	w.open(allot.Terms{Most: most}, "sydney")
	w.rest()
	w.user = &object.User{Subject: "1"}
	cart := w.cart(1, "sydney")
	for range 40 {
		w.must(w.atBlocks(shop.Hold, 10, cart, block(0)))
		if w.atAllotments("sydney", shop.Release, 0, cart, block(0)).Detail == allot.AskTheBlock {
			w.must(w.atBlocks(shop.Release, 0, cart, block(0)))
		}
		w.rest()
	}
	if free := w.allotment(block(0), "sydney").Free; free > most {
		t.Errorf("at rest, an allotment of at most %d seats has %d", most, free)
	}
}

// It takes no hostile shopper. Reserves drain an allotment, it is refilled, and then they all expire.
func TestReservesThatExpireDoNotFillAnAllotmentBeyondItsMost(t *testing.T) {
	const most = 20
	w := newWorld(t, 1, 1000)
	w.open(allot.Terms{Most: most}, "sydney")
	w.rest()
	for n := range 10 {
		w.must(w.atAllotments("sydney", shop.Reserve, 6, w.cart(n, "sydney"), block(0)))
		for i := 0; i < len(w.pending); i++ {
			if w.pending[i].Call.Function != allot.Expire {
				w.follow(i)
				i = -1
			}
		}
	}
	w.rest()
	w.checkSeats()
	w.checkLoans()
	w.checkTotals()
	if free, held := w.allotment(block(0), "sydney").Free, w.held(block(0)).count; free > most || held > 0 {
		t.Errorf("at rest, an allotment of at most %d seats has %d, and %d are still held", most, free, held)
	}
}

func TestARefillThatMeetsAReleaseDoesNotFillAnAllotmentBeyondItsMost(t *testing.T) {
	const most = 20
	w := newWorld(t, 1, 1000)
	w.open(allot.Terms{Most: most}, "sydney")
	w.rest()
	for n := range 2 {
		w.must(w.atAllotments("sydney", shop.Hold, 6, w.cart(n, "sydney"), block(0)))
	}
	w.must(w.atAllotments("sydney", shop.Release, 0, w.cart(0, "sydney"), block(0)))
	w.rest()
	w.checkSeats()
	w.checkLoans()
	if free := w.allotment(block(0), "sydney").Free; free > most {
		t.Errorf("at rest, an allotment of at most %d seats has %d", most, free)
	}
}
