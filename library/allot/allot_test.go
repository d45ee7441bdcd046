package allot_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/property"
	"github.com/halden-market/fletch/library/allot"
)

func regions(count int) (names []string) {
	for i := range count {
		names = append(names, "r"+strconv.Itoa(i))
	}
	return names
}

// TestAnyInterleaving mixes buyers of both shops, the box office and follow-ups in any order.
func TestAnyInterleaving(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	property.Check(t, func(r *property.Rand) {
		w := newWorld(t, r.Between(1, 2), property.Pick(r, 12, 30, 60, 150, 1001))
		s := sale{w, r, regions(r.Between(1, 4))}
		w.open(s.terms(), s.regions...)
		haste := r.Between(1, 6) // of follow-ups, in eighths of all steps
		for range r.Between(20, 150) {
			if len(w.pending) > 0 && r.IntN(8) < haste {
				w.follow(r.IntN(len(w.pending)))
			} else {
				s.step()
			}
			w.checkSeats()
			w.checkLoans()
		}
		w.rest()
		w.checkSeats()
		w.checkTotals()
	})
}

// sale draws what people do.
type sale struct {
	*world
	rand    *property.Rand
	regions []string
}

func (s sale) terms() allot.Terms {
	return allot.Terms{Percent: property.Pick(s.rand, 0, 10, 90), Least: property.Pick(s.rand, 0, 1, 12), Most: property.Pick(s.rand, 0, 0, 15)}
}

func (s sale) step() {
	r := s.rand
	b := property.Pick(r, s.blocks...)
	switch n := r.IntN(40); n {
	case 0:
		s.must(s.call("shop.reprice", shop.Args{Tiers: []int64{1 + r.Int64N(99), 1 + r.Int64N(99), 1, 1}}, keys(prices)))
	case 1:
		if outcome := s.call("allot.close_block", nil, keys(b)); outcome.Detail != "it lends nothing" {
			s.must(outcome)
		}
	case 2:
		s.open(s.terms(), property.Pick(r, s.regions...), "late")
	default:
		function, seats, blocks := property.Pick(r, shop.Hold, shop.Reserve, shop.Release, shop.Checkout), r.Between(1, 10), keys(b)
		if function == shop.Checkout && n%2 == 0 {
			seats = 0
		} else if function == shop.Checkout && n%4 == 1 {
			blocks = s.blocks
		}
		cart := s.cart(r.IntN(4), home)
		if r.IntN(6) == 0 || s.atAllotments(property.Pick(r, s.regions...), function, seats, cart, blocks...).Detail == allot.AskTheBlock {
			s.atBlocks(function, seats, cart, blocks...)
		}
	}
}

// TestEverySeatIsSold has buyers in some regions only, so the others' seats must come back.
func TestEverySeatIsSold(t *testing.T) {
	t.Parallel()
	property.Check(t, func(r *property.Rand) {
		w := newWorld(t, 1, property.Pick(r, 30, 100, 200))
		s := sale{w, r, regions(property.Pick(r, 1, 3, 8, 20))}
		w.open(s.terms(), s.regions...)
		buying := s.regions[:r.Between(1, len(s.regions))]
		for steps, soldOut := 0, false; !soldOut; steps++ {
			if steps > 20_000 {
				t.Fatalf("the sale never ends: %s", w.objects[block(0)])
			}
			if len(w.pending) > 0 && r.IntN(2) == 0 {
				w.follow(r.IntN(len(w.pending)))
				continue
			}
			seats := r.Between(1, 4)
			soldOut = s.buy(property.Pick(r, buying...), seats).Detail == shop.SoldOut && seats == 1
		}
		w.rest()
		w.checkSeats()
		w.checkTotals()
		if b := w.block(block(0)); b.Sold != b.Seats {
			t.Fatalf("%d of %d seats were sold", b.Sold, b.Seats)
		}
	})
}

func (w *world) buy(region string, seats int) object.Outcome {
	w.t.Helper()
	cart := w.cart(0, region)
	outcome := w.atAllotments(region, shop.Checkout, seats, cart, block(0))
	if outcome.Detail == allot.AskTheBlock {
		return w.atBlocks(shop.Checkout, seats, cart, block(0))
	}
	return outcome
}

// With prompt refills a lone busy region sells nearly all by itself, though 39 others were lent to.
func TestGrantsFollowDemandAndShrinkWithTheStock(t *testing.T) {
	w := newWorld(t, 1, 5000)
	w.open(allot.Terms{}, regions(40)...)
	w.rest()
	var refills []int // what it had after each
	for free := 0; ; {
		w.rest()
		if now := w.allotment(block(0), "r0").Free; now > free {
			refills = append(refills, now)
		}
		if w.atAllotments("r0", shop.Checkout, 4, w.cart(0, "r0"), block(0)).Status != object.Succeeded {
			break
		}
		free = w.allotment(block(0), "r0").Free
	}
	if b := w.block(block(0)); b.Sold < 4950 || slices.Max(refills) < 10*refills[0] || refills[len(refills)-1] > 10 || len(refills) > 60 {
		t.Errorf("%d seats were sold at the allotment, which was filled to %v", b.Sold, refills)
	}
}

func TestSoldOutWaitsForAnAllotmentThatCouldTakeARelease(t *testing.T) {
	w := newWorld(t, 1, 20)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	holder, buyer := w.cart(1, "sydney"), w.cart(2, home)
	w.must(w.atAllotments("sydney", shop.Hold, 5, holder, block(0)))
	w.follow(0) // the block hears that the allotment is empty, and closes it
	for w.block(block(0)).Free > 0 {
		w.must(w.atBlocks(shop.Checkout, 1, buyer, block(0)))
	}
	w.must(w.atAllotments("sydney", shop.Release, 0, holder, block(0)))
	for w.block(block(0)).Free == 0 {
		expect(t, w.atBlocks(shop.Checkout, 1, buyer, block(0)), shop.TryAgain)
		w.follow(len(w.pending) - 1) // the grant that closes it overtakes a refill
	}
	w.rest()
	expect(t, w.atBlocks(shop.Hold, 7, holder, block(0)), `{"block":"event/0/block/0@osaka","count":7,"seats":[1,2,3,4,5,6,7]}`)
	expect(t, w.atBlocks(shop.Checkout, 1, buyer, block(0)), shop.SoldOut)
	expect(t, w.atAllotments("sydney", shop.Release, 0, holder, block(0)), allot.AskTheBlock)
}

func TestSoldOutWaitsForSeatsThatTheClosingReportHasOvertaken(t *testing.T) {
	w := newWorld(t, 1, 1000)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	buy := func() object.Outcome { return w.atBlocks(shop.Checkout, 1, w.cart(0, home), block(0)) }
	w.must(w.call("allot.open_block", allot.Terms{Percent: 10}, keys(block(0)), counter, prices))
	for w.pending[0].Call.Function != "settle" { // it returns most of its seats, in a report that will be the last to arrive
		w.follow(0)
	}
	for buy().Status == object.Succeeded {
		for len(w.pending) > 1 {
			w.follow(1)
		}
	}
	if w.allotment(block(0), "sydney").Open || w.free(block(0)).count < 400 {
		t.Fatalf("%d seats are free, and the allotment is %s", w.free(block(0)).count, w.objects[allot.Key(block(0), "sydney")])
	}
	expect(t, buy(), shop.TryAgain)
}

func expect(t *testing.T, outcome object.Outcome, want string) {
	t.Helper()
	if got := string(outcome.Result) + outcome.Detail; got != want {
		t.Fatalf("\n got %s\nwant %s", got, want)
	}
}

func TestOldPricesThatArriveLateChangeNothing(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	for _, price := range []int64{7, 9} {
		w.must(w.call("shop.reprice", shop.Args{Tiers: []int64{price, 1, 1, 1}}, keys(prices)))
	}
	w.follow(1)
	w.follow(0)
	expect(t, w.buy("sydney", 2), `{"total":18,"lines":[{"block":"event/0/block/0@osaka","count":2,"price":9,"seats":[1,2]}]}`)
}

func TestALateRefillDoesNotOpenAClosedAllotment(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	isRefill := func(f *object.FollowUp) bool { return f.Call.Function == "receive" }
	for !slices.ContainsFunc(w.pending, isRefill) {
		if len(w.pending) > 0 {
			w.follow(0)
		} else {
			w.must(w.buy("sydney", 4))
		}
	}
	late := w.pending
	w.pending = nil
	w.must(w.call("allot.close_block", nil, keys(block(0))))
	w.rest()
	if b := w.block(block(0)); w.allotment(block(0), "sydney").Open || b.Lent == 0 {
		t.Fatalf("no seats are on their way to a closed allotment: the block is %s", w.objects[block(0)])
	}
	w.pending = late
	w.rest()
	w.checkSeats()
	if b := w.block(block(0)); w.allotment(block(0), "sydney").Open || b.Loans != 0 || b.Free != b.Seats-b.Sold {
		t.Errorf("the block is %s, and the allotment %s", w.objects[block(0)], w.objects[allot.Key(block(0), "sydney")])
	}
}

func TestAnOldClosingReportDoesNotHideAnAllotmentThatIsOpenAgain(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney")
	w.rest()
	w.must(w.call("allot.close_block", nil, keys(block(0))))
	for w.allotment(block(0), "sydney").Open { // until its closing report is on its way
		w.follow(0)
	}
	late := w.pending
	w.pending = nil
	w.must(w.call("allot.open_block", allot.Terms{}, keys(block(0)), counter, prices))
	w.rest()
	w.pending = late
	w.rest()
	w.must(w.call("allot.close_block", nil, keys(block(0))))
	w.rest()
	if b := w.block(block(0)); b.Free != 100 {
		t.Errorf("the block is %s", w.objects[block(0)])
	}
}

func TestAnOldRequestOpensNoAllotmentThatTheBlockWouldForget(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, "sydney", "tokyo")
	w.rest()
	for w.allotment(block(0), "sydney").Free > 10 {
		w.must(w.buy("sydney", 4))
	}
	request := w.pending[len(w.pending)-1]
	w.pending = w.pending[:len(w.pending)-1]
	w.must(w.call("allot.close_block", nil, keys(block(0))))
	w.rest()
	w.must(w.call("allot.open_block", allot.Terms{}, keys(block(0)), counter, prices))
	invitation := w.pending[0] // Sydney's
	w.pending = w.pending[1:]
	w.rest()
	w.pending = append(w.pending, request)
	w.rest()
	w.must(w.call("allot.close_block", nil, keys(block(0))))
	w.pending = append(w.pending, invitation)
	w.rest()
	if b := w.block(block(0)); b.Loans != 0 {
		t.Errorf("the block is %s", w.objects[block(0)])
	}
}

// A block that is empty gets a few seats back before its review has run. world.follow would notice a fork.
func TestAnAnswerToAGrantNeverForks(t *testing.T) {
	w := newWorld(t, 1, 100)
	w.open(allot.Terms{}, regions(8)...)
	w.rest()
	w.must(w.call("allot.open_block", allot.Terms{Least: 1, Most: 1}, keys(block(0)), counter, prices))
	for w.pending[0].Call.Function != "settle" {
		w.follow(0)
	}
	w.pending[0].Allowance = 2 // as if it answered one of many grants
	for w.block(block(0)).Free > 0 {
		w.must(w.atBlocks(shop.Checkout, 1, w.cart(0, home), block(0)))
	}
	w.rest()
	w.checkSeats()
}

func TestClosingABlockBringsAllItsSeatsHome(t *testing.T) {
	w := newWorld(t, 1, 1000)
	w.open(allot.Terms{}, regions(60)...)
	w.must(w.call("allot.close_block", nil, keys(block(0))))
	w.rest()
	if b := w.block(block(0)); b.Free != 1000 || b.Loans != 0 || len(b.Taken()) != 0 {
		t.Errorf("the block is %s", w.objects[block(0)])
	}
}

func TestAHoldExpiresWhetherOrNotItsAllotmentIsStillOpen(t *testing.T) {
	for _, closes := range []bool{false, true} {
		w := newWorld(t, 1, 100)
		w.open(allot.Terms{}, "sydney")
		w.rest()
		w.must(w.atAllotments("sydney", shop.Reserve, 3, w.cart(1, "sydney"), block(0)))
		expiry := w.pending[0]
		w.pending = w.pending[1:]
		if closes {
			w.must(w.call("allot.close_block", nil, keys(block(0))))
		}
		w.rest()
		w.pending = append(w.pending, expiry)
		w.rest()
		w.checkTotals()
		if free := w.free(block(0)).count; free != 100 {
			t.Errorf("%d seats are free", free)
		}
	}
}

func TestAReserveExpiresWithItsOwnSeatsAlone(t *testing.T) {
	for _, at := range keys("the block", "an allotment", "an allotment that closes") {
		t.Run(at, func(t *testing.T) {
			w := newWorld(t, 1, 100)
			w.open(allot.Terms{}, "sydney")
			w.rest()
			cart := w.cart(1, "sydney")
			call := func(function string, seats int) {
				if at == "the block" {
					w.must(w.atBlocks(function, seats, cart, block(0)))
				} else {
					w.must(w.atAllotments("sydney", function, seats, cart, block(0)))
				}
			}
			var timers []*object.FollowUp
			reserve := func(seats int) {
				call(shop.Reserve, seats)
				i := slices.IndexFunc(w.pending, func(f *object.FollowUp) bool { return string(f.Keys[0]) == cart })
				timers = append(timers, w.pending[i])
				w.pending = slices.Delete(w.pending, i, i+1)
			}
			reserve(1)
			call(shop.Checkout, 0)
			reserve(1)
			call(shop.Release, 0)
			reserve(2)
			call(shop.Hold, 1)
			reserve(4)
			if at == "an allotment that closes" {
				w.must(w.call("allot.close_block", nil, keys(block(0))))
			}
			for i, want := range []int{7, 7, 5, 1} {
				w.rest()
				w.pending = append(w.pending, timers[i])
				w.rest()
				w.checkSeats()
				w.checkTotals()
				if got := w.held(block(0)).count; got != want {
					t.Fatalf("after timer %d the cart holds %d seats, want %d", i, got, want)
				}
			}
		})
	}
}

func TestAShopperCanOnlyBuy(t *testing.T) {
	w := newWorld(t, 1, 1000)
	w.open(allot.Terms{}, "sydney", "tokyo")
	w.rest()
	mine, hers := w.cart(1, "sydney"), w.cart(2, "sydney")
	allotment, priceCopy := allot.Key(block(0), "sydney"), allot.PriceCopyKey(prices, "sydney")
	cheap := "event/1/price-copy@sydney"
	w.objects[cheap] = []byte(`{"kind":"price-copy","revision":0,"tiers":[1,1,1,1]}`)
	type attempt struct {
		procedure   string
		write, read []string
	}
	forged := map[string]any{"seats": 1, "revision": 9, "tiers": []int{1, 1, 1, 1}, "regions": keys("mine")}
	try := func(who string, attempts []attempt) {
		for _, a := range attempts {
			if outcome := w.call(a.procedure, forged, a.write, a.read...); outcome.Status == object.Succeeded {
				t.Errorf("%s could call %v", who, a)
			}
		}
	}
	nobodys := []attempt{
		{"allot.checkout", keys(mine, allotment), keys(cheap)},
		{"allot.checkout", keys(mine, allotment), keys(allot.PriceCopyKey(prices, "tokyo"))},
		{"allot.checkout", keys(mine, allotment), nil},
		{"allot.checkout", keys(mine, allot.Key(block(0), "mars")), keys(allot.PriceCopyKey(prices, "mars"))},
		{"allot.hold", keys(mine, block(0)), nil},
		{"shop.hold", keys(mine, allotment), nil},
		{"shop.checkout", keys(mine, block(0), counter), keys(priceCopy)},
		{"allot.copy_prices", keys(priceCopy), nil},
		{"allot.check_copy", keys(prices), nil},
		{"allot.receive", keys(allotment), nil},
		{"allot.expire", keys(mine, allotment), nil},
		{"shop.expire", keys(mine, block(0)), nil},
		{"allot.hold", keys(mine, allotment), keys(hers)},
		{"allot.invite", keys(allotment), nil},
		{"allot.join", keys(block(0)), nil},
		{"allot.report", keys(allotment), nil},
		{"allot.settle", keys(block(0)), nil},
		{"allot.review", keys(block(0)), nil},
	}
	try("the box office", nobodys)
	w.user = &object.User{Subject: "1"}
	try("a shopper", append(nobodys,
		attempt{"allot.hold", keys(hers, allotment), nil},
		attempt{"allot.checkout", keys(hers, allotment), keys(priceCopy)},
		attempt{"allot.open_event", keys(prices), nil},
		attempt{"allot.close_block", keys(block(0)), nil},
	))
	for _, function := range keys(shop.Hold, shop.Release, shop.Hold) {
		w.must(w.atAllotments("sydney", function, 1, mine, block(0)))
	}
	expect(t, w.atAllotments("sydney", shop.Checkout, 0, mine, block(0)),
		`{"total":12000,"lines":[{"block":"event/0/block/0@osaka","count":1,"price":12000,"seats":[1]}]}`)
	expect(t, w.atAllotments("mars", shop.Hold, 1, mine, block(0)), allot.AskTheBlock)
	expect(t, w.atAllotments("mars", shop.Checkout, 1, mine, block(0)), allot.AskTheBlock)
}

func TestTheBoxOfficeHearsWhatIsWrong(t *testing.T) {
	w := newWorld(t, 1, 100)
	expect(t, w.call("allot.open_block", nil, keys(block(0)), counter, prices), "no price book for event/0/block/0@osaka that open_event has been called on")
	expect(t, w.call("allot.open_event", allot.Regions{Regions: regions(61)}, keys(prices)), "an event has allotments in at most 60 regions")
	expect(t, w.call("allot.close_block", nil, keys(block(0))), "it lends nothing")
	w.must(w.call("allot.open_event", allot.Regions{Regions: regions(2)}, keys(prices)))
	expect(t, w.call("allot.open_block", allot.Terms{Percent: 100}, keys(block(0)), counter, prices), "percent is 0 to 90")
	expect(t, w.call("allot.open_block", map[string]int{"size": 1}, keys(block(0)), counter, prices), "no term size: try percent, least, most, report_after")
	expect(t, w.call("allot.open_block", nil, keys(block(0)), prices, counter), fmt.Sprint("no counter for ", block(0)))
}
