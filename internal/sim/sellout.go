package sim

import (
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// AddSellOut adds a rush of so many reads and calls on two objects, in which most calls are rejected.
// It lowers every threshold of load, so that those reads are shared and those calls stay with their carts.
func (p *Plan) AddSellOut(requests int) {
	p.Thresholds = Thresholds{Power: 0.45, Share: 1}
	p.Load.SellOut = requests
}

// sellOut's calls are rejected while their cart's number is a multiple of five. A rejection tells the versions
// of all its objects, so the history shows whether it saw them at one instant.
func (cs *clients) sellOut(length time.Duration) {
	const cartsPerRegion, longest = 40, 8 * time.Second
	carts := map[string][]object.Key{}
	for i, region := range cs.regions {
		for range cartsPerRegion {
			carts[region.Name] = append(carts[region.Name], cs.newKey(keepPrefix, cs.regions[i:i+1]))
		}
	}
	stock := []object.Key{cs.newKey(keepPrefix, cs.regions[:1]), cs.newKey(keepPrefix, cs.regions[:1])}
	span := min(length, longest)
	begin := cs.rng.between(0, length-span)
	for range cs.SellOut {
		region := pick(cs.rng, cs.regions...).Name
		cs.later(begin+cs.rng.between(0, span), func() { cs.shop(pick(cs.rng, carts[region]...), stock, cs.originIn(region)) })
	}
}

func (cs *clients) shop(cart object.Key, stock []object.Key, m *Machine) {
	switch n := cs.rng.IntN(100); {
	case n < 40:
		cs.readAt(pick(cs.rng, stock...), m)
	case n < 44:
		cs.readAt(cart, m)
	case n < 50:
		cs.sendAt(cs.put(pick(cs.rng, stock...), cs.newValue()), m)
	case n < 58:
		cs.sendAt(cs.put(cart, strconv.AppendInt(nil, int64(5*len(cs.clientOps)+pick(cs.rng, 0, 0, 0, 4)), 10)), m)
	default:
		keys := append([]object.Key{cart}, stock[cs.rng.IntN(len(stock)):]...)
		call := &object.Call{Module: module, Function: "spread", Args: []byte("2")}
		cs.sendAt(&object.Operation{ID: cs.newID(), Epoch: cs.cluster.atlas.Epoch(), Keys: keys, Writes: 2, Call: call}, m)
	}
}
