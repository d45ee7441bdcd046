package workload

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
	"github.com/halden-market/fletch/library/allot"
)

// Allotments say how the blocks of a workload's sales lend their seats. They lend to the whole
// fleet, since a box office does not know where its buyers will be.
type Allotments struct {
	// ByContinent gives each continent one allotment of a block, and not each region.
	//
	// Fewer buyers of a small block then have to ask it: 12% of holds against 19%, in the simulator.
	// It is off because the median hold took 55 ms against 24. Turn it on for a block too small to
	// lend to every region. See journal/allotments.md, whose figures are from when reads went by a
	// lease (bug 8).
	ByContinent bool `json:"by_continent,omitempty"`
	allot.Terms
}

// SaleEvents lists the events that have a sale in some phase.
func (l *Layout) SaleEvents() (events []int) {
	for _, p := range l.Phases {
		for _, sale := range p.Sales {
			events = append(events, sale.Event%l.Events)
		}
	}
	slices.Sort(events)
	return slices.Compact(events)
}

// SaleBlocks lists the keys of the blocks that an event's sales use.
func (l *Layout) SaleBlocks(event int) (keys []string) {
	blocks := 0
	for _, p := range l.Phases {
		for _, sale := range p.Sales {
			if sale.Event%l.Events == event {
				blocks = max(blocks, sale.Blocks, 1)
			}
		}
	}
	for block := range min(blocks, l.BlocksPerEvent) {
		keys = append(keys, l.blockKey(event, block))
	}
	return keys
}

// allotmentRegion is where the allotments of a region's buyers are: there, or in the region of
// its continent from which the farthest is nearest.
func (l *Layout) allotmentRegion(region int) int {
	if l.Allotments == nil || !l.Allotments.ByContinent {
		return region
	}
	var continent []int
	for other := range l.Regions {
		if places[other].Continent == places[region].Continent {
			continent = append(continent, other)
		}
	}
	reach := func(from int) (farthest time.Duration) {
		for _, to := range continent {
			farthest = max(farthest, world.RTT(from, to))
		}
		return farthest
	}
	return slices.MinFunc(continent, func(a, b int) int { return cmp.Compare(reach(a), reach(b)) })
}

// Openings yields the calls with which the box office opens the allotments of the events that
// start at a proxy. They must be made in turn, after its Stock.
func (l *Layout) Openings(region, proxy int) iter.Seq[*Op] {
	var ops []*Op
	call := func(function string, args any, keys ...string) {
		op := &Op{Kind: Create, Class: Class{Regional, Other}, Region: region, Proxy: proxy, cart: noCart}
		encoded, _ := json.Marshal(args) // strings and integers cannot fail
		op.Call = &object.Call{Module: allot.Module, Function: function, Args: encoded}
		op.Writes = 1
		for _, key := range keys {
			op.Keys = append(op.Keys, object.Key(key))
		}
		ops = append(ops, op)
	}
	for _, event := range l.SaleEvents() {
		if l.Allotments == nil || !slices.Contains(l.eventsAt(region, proxy), event) {
			continue
		}
		call(allot.OpenEvent, allot.Regions{Regions: l.allotmentRegions()}, l.pricesKey(event))
		for _, block := range l.SaleBlocks(event) {
			call(allot.OpenBlock, l.Allotments.Terms, block, l.CounterKey(event), l.pricesKey(event))
		}
	}
	return slices.Values(ops)
}

func (l *Layout) allotmentRegions() (names []string) {
	for region := range l.Regions {
		if l.allotmentRegion(region) == region {
			names = append(names, RegionName(region))
		}
	}
	return names
}

// allotmentsIn lists the keys of a region's allotments and copies of prices.
func (l *Layout) allotmentsIn(region int) (keys []string) {
	if l.Allotments == nil || l.allotmentRegion(region) != region {
		return nil
	}
	for _, event := range l.SaleEvents() {
		keys = append(keys, allot.PriceCopyKey(l.pricesKey(event), RegionName(region)))
		for _, block := range l.SaleBlocks(event) {
			keys = append(keys, allot.Key(block, RegionName(region)))
		}
	}
	return keys
}

// divert turns an operation of the exact shop to the allotments of a region, and keeps the
// original for the case that they cannot serve it.
func (op *Op) divert(region string) {
	exact := op.Operation
	allotment := func(block object.Key) object.Key { return object.Key(allot.Key(string(block), region)) }
	priceCopy := func(book object.Key) object.Key { return object.Key(allot.PriceCopyKey(string(book), region)) }
	switch {
	case op.Kind == ReadBlock:
		op.Keys = []object.Key{allotment(exact.Keys[0])}
	case op.Kind == ReadPrice:
		op.Keys = []object.Key{priceCopy(exact.Keys[0])}
	case op.Kind == HoldSeats, op.Kind == AbandonHold, op.Kind == ReleaseSeats:
		op.Keys = []object.Key{exact.Keys[0], allotment(exact.Keys[1])}
	case op.Kind == Checkout && exact.Call.Function != shop.Basket:
		op.Writes-- // the counter
		op.Keys = []object.Key{exact.Keys[0]}
		for _, block := range exact.Keys[1:op.Writes] {
			op.Keys = append(op.Keys, allotment(block))
		}
		op.Keys = append(op.Keys, priceCopy(exact.Keys[exact.Writes]))
	default:
		return
	}
	if exact.Call != nil {
		op.Call = &object.Call{Module: allot.Module, Function: exact.Call.Function, Args: exact.Call.Args}
	}
	if op.Kind.activity() == Holding && op.holdFor > 0 {
		op.Call.Function = shop.Reserve // the plain library's hold lasts for ever
	}
	op.exact = &exact
}

// firstPause follows the first "try again", and each further pause is twice as long. The clients'
// helpers do the same.
const firstPause = 250 * time.Millisecond

// Next returns what a shopper asks, after a pause, if an outcome is not her final answer. It is
// a new operation with an ID of its own, and takes this one's place: Done is only for the last.
func (op *Op) Next(outcome *object.Outcome) (next *Op, pause time.Duration) {
	switch {
	case op.exact != nil && needsTheBlock(outcome):
		next = new(*op)
		next.Operation = *op.exact
		next.exact = nil
	case outcome.Status == object.Rejected && outcome.Detail == shop.TryAgain:
		next = new(*op)
		next.ID = object.OpID{}
		next.paused = max(2*op.paused, firstPause)
	default:
		return nil, 0
	}
	return next, next.paused
}

// needsTheBlock reports whether an allotment has turned a buyer away, or a reader has found it closed.
func needsTheBlock(outcome *object.Outcome) bool {
	if len(outcome.Got) == 0 {
		return outcome.Status == object.Rejected && outcome.Detail == allot.AskTheBlock
	}
	var seen struct{ Open *bool }
	return json.Unmarshal(outcome.Got[0].JSON, &seen) != nil || seen.Open != nil && !*seen.Open
}
