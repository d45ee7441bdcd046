package workload

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
)

// Layout is a workload laid over a fleet: Proxies proxies in each of the first
// Regions regions of the world. Event i is at home in region i mod Regions, and
// cart i belongs there too.
type Layout struct {
	Workload
	Regions, Proxies int
	// HotFirst names the seat block first among the written keys, so that it
	// carries the receipts in place of the cart.
	//
	// No gain was measured. It is off because it adds to the work of the busiest holder. Turn it on
	// to test a hot object with many receipts. See journal/receipts.md.
	HotFirst bool
	// Direct sends each operation of the play first to the proxy that probably holds its first
	// key, as a service's client can, and not to its shopper's usual one. It is off because
	// that is not the contract's traffic. Turn it on to measure services. client.Config.Direct
	// has the gain, from journal/fewer-packets.md.
	Direct bool
	// Plain makes it the shop without time, shop.PlainSource.
	Plain bool
	// Finding has the plain shop's checkouts find their keys: see Op.AsSent.
	Finding bool
	// Users gives each cart's shopper a token of her own, for all that the shop allows her.
	Users bool
	// Idle is how many more shoppers are connected to each proxy, and do nothing.
	Idle int
	// Allotments is nil if the shoppers of sales use the exact shop, as all others do.
	Allotments *Allotments
}

var places = world.Regions()

// RegionName names a region by its position in the world.
func RegionName(region int) string { return places[region].Name }

// Lay fits a workload to a fleet, for the exact shop. However far it was scaled down, every region
// gets an event and every proxy a cart.
func (w *Workload) Lay(regions, proxies int) (*Layout, error) {
	if regions < 1 || regions > len(places) || proxies < 1 {
		return nil, fmt.Errorf("a fleet has 1 to %d regions, each of at least one proxy", len(places))
	}
	l := &Layout{Workload: *w, Regions: regions, Proxies: proxies, Users: true}
	l.Events = max(w.Events, regions)
	l.Carts = max(w.Carts, regions*proxies)
	for i, p := range w.Phases {
		for _, sale := range p.Sales {
			if len(l.outlets(sale)) == 0 {
				return nil, fmt.Errorf("phase %d has a sale from %v, which is none of the first %d regions", i+1, sale.From, regions)
			}
		}
	}
	return l, nil
}

// Objects is the number of objects that are loaded.
func (l *Layout) Objects() int { return l.Events*(l.BlocksPerEvent+2) + l.Carts }

// Home is an event's first home. Events are numbered modulo their number.
func (l *Layout) Home(event int) int { return event % l.Events % l.Regions }

// CounterKey names an event's counter.
func (l *Layout) CounterKey(event int) string {
	return shop.CounterKey(event%l.Events, RegionName(l.Home(event)))
}

func (l *Layout) pricesKey(event int) string { return shop.PricesKey(event, RegionName(l.Home(event))) }

func (l *Layout) blockKey(event, block int) string {
	return shop.BlockKey(event, block, RegionName(l.Home(event)))
}

func (l *Layout) cartKey(region int, cart int32) string {
	return shop.CartKey(l.cartNumber(region, cart), RegionName(region))
}

// cartNumber is that in a cart's key, given its position in its region.
func (l *Layout) cartNumber(region int, cart int32) int { return int(cart)*l.Regions + region }

// CartsAt yields the numbers of the carts that are loaded for a proxy's shoppers.
func (l *Layout) CartsAt(region, proxy int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for cart := proxy; cart < l.share(l.Carts, region); cart += l.Proxies {
			if !yield(cart*l.Regions + region) {
				return
			}
		}
	}
}

// share is how many of n things, dealt out in turn, fall to a region.
func (l *Layout) share(n, region int) int { return (n - region + l.Regions - 1) / l.Regions }

// floor is the least wait of a write from one region on an event of another, or of its own.
func (l *Layout) floor(region, home int) time.Duration {
	if region != home {
		return world.RTT(region, home)
	}
	if others := world.ByDistance(region, l.Regions); len(others) > 0 {
		return world.RTT(region, others[0])
	}
	return 0
}

// outlet is a proxy, as a place that a sale's shoppers use.
type outlet struct{ region, proxy int }

// outlets deals a sale's proxies evenly among the places that it comes from, and
// within a continent evenly among its regions.
func (l *Layout) outlets(sale Sale) []outlet {
	from := sale.From
	if len(from) == 0 {
		from = []string{""}
	}
	var hands [][]outlet
	for _, place := range from {
		hands = append(hands, l.outletsIn(place))
	}
	var all []outlet
	for turn := range l.Regions * l.Proxies {
		for _, hand := range hands {
			if turn < len(hand) && !slices.Contains(all, hand[turn]) {
				all = append(all, hand[turn])
			}
		}
	}
	if sale.Proxies > 0 && sale.Proxies < len(all) {
		return all[:sale.Proxies]
	}
	return all
}

func (l *Layout) outletsIn(place string) (hand []outlet) {
	for proxy := range l.Proxies {
		for region, r := range places[:l.Regions] {
			if place == "" || place == r.Name || place == r.Continent {
				hand = append(hand, outlet{region, proxy})
			}
		}
	}
	return hand
}

// Demand is the most operations a second that any phase sends to each proxy of a
// region, apart from sales and in them.
func (l *Layout) Demand(region int) (usual float64, sales []float64) {
	sales = make([]float64, l.Proxies)
	for _, p := range l.Phases {
		senders := zipf(l.Regions, p.RegionZipf)
		usual = max(usual, max(p.Rate, p.finalRate())*senders.of(region)/senders.total()/float64(l.Proxies))
		for proxy, rate := range l.saleRates(p.Sales, region) {
			sales[proxy] = max(sales[proxy], rate)
		}
	}
	return usual, sales
}

// saleRates is what some sales together send to each proxy of a region.
func (l *Layout) saleRates(sales []Sale, region int) []float64 {
	rates := make([]float64, l.Proxies)
	for _, sale := range sales {
		outlets := l.outlets(sale)
		for _, o := range outlets {
			if o.region == region {
				rates[o.proxy] += sale.Rate / float64(len(outlets))
			}
		}
	}
	return rates
}

// Stock yields the transactions that create the objects which start at one
// proxy: the events that drew it, and its shoppers' carts.
func (l *Layout) Stock(region, proxy int) iter.Seq[*Op] {
	return func(yield func(*Op) bool) {
		var op *Op
		for key, value := range l.objectsAt(region, proxy) {
			if op == nil {
				op = &Op{Kind: Create, Class: Class{Regional, Other}, Region: region, Proxy: proxy, cart: noCart}
				op.Txn = &object.Txn{}
			}
			op.Txn.Put = append(op.Txn.Put, object.Put{Key: op.Writes, Value: value()})
			op.Keys = append(op.Keys, object.Key(key))
			op.Writes++
			if op.Writes == object.MaxKeys {
				if !yield(op) {
					return
				}
				op = nil
			}
		}
		if op != nil {
			yield(op)
		}
	}
}

var emptyCart = shop.NewCart()

// objectsAt yields the key of each object that starts at a proxy, and a way to
// make its first value.
func (l *Layout) objectsAt(region, proxy int) iter.Seq2[string, func() []byte] {
	return func(yield func(string, func() []byte) bool) {
		for _, event := range l.eventsAt(region, proxy) {
			if !l.objectsOf(event, yield) {
				return
			}
		}
		for cart := proxy; cart < l.share(l.Carts, region); cart += l.Proxies {
			if !yield(l.cartKey(region, int32(cart)), func() []byte { return emptyCart }) {
				return
			}
		}
	}
}

// eventsAt lists the events that are created through a proxy.
func (l *Layout) eventsAt(region, proxy int) (events []int) {
	creators := rand.New(rand.NewPCG(l.Seed, uint64(region)))
	for event := region; event < l.Events; event += l.Regions {
		if creators.IntN(l.Proxies) == proxy {
			events = append(events, event)
		}
	}
	return events
}

func (l *Layout) objectsOf(event int, yield func(string, func() []byte) bool) bool {
	for block := range l.BlocksPerEvent {
		if !yield(l.blockKey(event, block), func() []byte { return shop.NewBlock(event, block, l.SeatsPerBlock) }) {
			return false
		}
	}
	return yield(l.CounterKey(event), func() []byte { return shop.NewCounter(event) }) &&
		yield(l.pricesKey(event), func() []byte { return shop.NewPrices(event) })
}
