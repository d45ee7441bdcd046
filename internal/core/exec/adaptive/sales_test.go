package adaptive_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/world"
)

// farSale is a hot object in Osaka, far from the region of its name, and a proxy in Frankfurt that knows it to be hot.
type farSale struct {
	shop
	buyer *sim.Machine
	carts []object.Key
}

const saleKey = "sale@virginia"

func openFarSale(t *testing.T) farSale {
	s := openShop(t, 3)
	buyer := s.in(int(frankfurt))[0]
	s.write(s.in(int(osaka))[0], saleKey)
	return farSale{s, buyer, s.create(buyer, "first", "second")}
}

// sell keeps the sale hot for a while.
func (s farSale) sell(d time.Duration) {
	const gap = 4 * time.Millisecond
	for n := range int(d / gap) {
		s.write(s.in(int([]atlas.RegionID{osaka, tokyo, seoul}[n%3]))[0], saleKey)
		s.Advance(gap)
	}
}

func (s farSale) begin() {
	s.sell(2 * time.Second)
	s.write(s.buyer, saleKey)
	s.sell(time.Second)
}

func (s farSale) expectOneCrossing(cart, event object.Key) {
	s.t.Helper()
	basket := s.write(s.buyer, cart, saleKey, event)
	s.sell(time.Second)
	if most := world.RTT(int(frankfurt), int(osaka)) + commits; basket.took == 0 || basket.took > most {
		s.t.Errorf("the basket took %v, want at most %v", basket.took, most)
	}
	if basket.holder == s.buyer.ID() {
		s.t.Error("the sale came to the basket")
	}
}

func TestABasketAsksAThirdRegionWhileItCrossesToASale(t *testing.T) {
	s := openFarSale(t)
	event := s.create(s.in(int(london))[1], "event")[0]
	s.begin()
	s.expectOneCrossing(s.carts[0], event)
}

func TestABasketsEventFollowsItAsSoonAsItIsBackFromTheSale(t *testing.T) {
	s := openFarSale(t)
	event := s.create(s.buyer, "event")[0]
	s.begin()
	s.write(s.buyer, s.carts[0], saleKey, event)
	s.sell(world.RTT(int(frankfurt), int(osaka)))
	s.expectOneCrossing(s.carts[1], event)
}
