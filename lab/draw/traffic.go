package draw

import (
	"maps"
	"math"
	"slices"

	"github.com/halden-market/fletch/lab/workload"
)

// Undisturbed traffic stays within what the shipped workloads ask of 400 proxies.
const (
	mostBlocks       = 800_000
	mostRate         = 150_000
	mostWrites       = 55_000 // a second
	mostRatePerEvent = 50
	mostSaleRate     = 6_000 // of all sales together
)

// shop draws the objects.
func (d rng) shop() *workload.Workload {
	events := d.magnitude(3000, 100_000)
	if d.chance(0.15) {
		events = d.magnitude(40, 3000)
	}
	w := &workload.Workload{
		Events: int(events), BlocksPerEvent: int(d.magnitude(2, min(60, mostBlocks/events))),
		SeatsPerBlock: 5_000_000, Carts: int(d.magnitude(400_000, 1_200_000)),
	}
	// A small shop of small blocks would sell out, and leave no checkouts to judge.
	if w.Events*w.BlocksPerEvent >= 100_000 {
		w.SeatsPerBlock = oneOf(d, 400, 1000, 50_000, 5_000_000, 5_000_000)
	}
	return w
}

// traffic draws all of a phase but its length and its faults.
func (d rng) traffic(w *workload.Workload) workload.Phase {
	least := 1 + d.IntN(2)
	p := workload.Phase{
		Mix: d.mix(), CheckoutBlocks: []int{least, least + oneOf(d, 0, 0, 1, 1, 2, 4, workload.MaxCheckoutBlocks-least)},
		EventZipf: d.between(0, 1.2), BlockZipf: d.between(0, 1.2), RegionZipf: d.share(0.9),
		CrossEvent: d.share(0.6), Remote: d.share(0.8), Roam: d.share(0.4), Duplicate: d.share(0.15),
	}
	// The more that the first regions send, and the more operations are remote, the less there is room for.
	most := min(mostRate, mostWrites/writeShare(p.Mix)) * (1 - p.RegionZipf/2) * (1 - p.Remote/2)
	p.Rate = math.Round(min(most, mostRatePerEvent*float64(w.Events)) * d.between(0.5, 1))

	sales := oneOf(d, 0, 1, 1, 1, 2, 4, 12)
	for range sales {
		p.Sales = append(p.Sales, d.sale(w, d.magnitude(100, mostSaleRate/float64(sales))))
	}
	if sales > 0 && d.chance(0.25) {
		onlookers := d.sale(w, d.magnitude(2000, 10_000))
		onlookers.Event = p.Sales[0].Event
		onlookers.Mix = workload.Mix{workload.ReadBlock: 55, workload.ReadPrice: 45}
		onlookers.Watchers = int(onlookers.Rate / 2)
		onlookers.WatchAll, onlookers.Visitors = onlookers.Watchers%2 == 0, math.Round(onlookers.Rate/200) // no draw, so that seeds keep their other traffic
		p.Sales = append(p.Sales, onlookers)
	}
	return p
}

func (d rng) mix() workload.Mix {
	mix := workload.Mix{
		workload.ReadBlock: d.magnitude(10, 60), workload.ReadPrice: d.magnitude(3, 25), workload.ReadCart: d.magnitude(3, 25),
		workload.EditCart: d.magnitude(4, 30), workload.HoldSeats: d.magnitude(3, 15), workload.ReleaseSeats: d.magnitude(1, 5),
		workload.Checkout: d.magnitude(5, 30), workload.Reprice: d.share(1),
	}
	if d.chance(0.3) {
		mix[workload.OpenCart] = d.magnitude(1, 5)
		mix[workload.AbandonCart] = mix[workload.OpenCart]
	}
	return mix
}

// mostSecondsWithHolds lets the lab fetch the receipts of all follow-ups before they expire.
const mostSecondsWithHolds = 120

// pickSeats has the shoppers of one workload in ten pick their seats on the map.
func (d rng) pickSeats(phases []workload.Phase) {
	if !d.chance(0.1) {
		return
	}
	mean := d.magnitude(20, 400)
	for i := range phases {
		phases[i].PickedSeat = mean
	}
}

// abandonHolds leaves some of the holds of one workload in five to expire. Each is then two writes, so it replaces two holds.
func (d rng) abandonHolds(phases []workload.Phase) {
	if !d.chance(0.2) {
		return
	}
	share, seconds := d.between(0.05, 0.25), d.magnitude(1, 30)
	for i := range phases {
		mix := maps.Clone(phases[i].Mix)
		mix[workload.AbandonHold] = math.Ceil(share * mix[workload.HoldSeats])
		mix[workload.HoldSeats] -= 2 * mix[workload.AbandonHold]
		phases[i].Mix, phases[i].HoldFor = mix, seconds
	}
}

func writeShare(mix workload.Mix) float64 {
	var all float64
	for kind := range workload.AbandonCart + 1 { // in order, so that the sum is always rounded alike
		all += mix[kind]
	}
	return 1 - (mix[workload.ReadBlock]+mix[workload.ReadPrice]+mix[workload.ReadCart])/all
}

func (d rng) sale(w *workload.Workload, rate float64) workload.Sale {
	return workload.Sale{
		Rate: rate, Event: oneOf(d, d.IntN(min(w.Events, 40)), d.IntN(w.Events)),
		Blocks: int(d.magnitude(1, float64(w.BlocksPerEvent))), From: d.places(),
		// Where there are enough proxies, none gets over 250 a second.
		Proxies: int(d.magnitude(math.Ceil(rate/250), 400)),
		Mix: workload.Mix{
			workload.ReadBlock: d.magnitude(10, 50), workload.ReadPrice: d.magnitude(1, 10), workload.EditCart: d.magnitude(1, 10),
			workload.HoldSeats: d.magnitude(15, 50), workload.ReleaseSeats: d.magnitude(3, 12), workload.Checkout: d.magnitude(12, 40),
		},
	}
}

// places always has one of the first ten regions, so that a small fleet can play it too.
func (d rng) places() []string {
	if d.chance(0.15) {
		return []string{workload.RegionName(d.IntN(10))}
	}
	places := []string{oneOf(d, "asia", "europe", "north-america")}
	for _, continent := range []string{"asia", "europe", "north-america", "south-america", "oceania", "africa", "middle-east"} {
		if d.chance(0.35) && !slices.Contains(places, continent) {
			places = append(places, continent)
		}
	}
	return places
}
