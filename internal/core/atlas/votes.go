package atlas

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// NeedsMost reports whether that rule holds for this atlas. Before FirstReplicated, the first proxy decides alone.
func (e Electorate) NeedsMost() bool { return e.version >= FirstReplicated }

// votes sums the votes of those of some proxies of which something holds, and those of all. The removed never count for it.
func (e Electorate) votes(ids []object.ProxyID, holds func(*Proxy) bool) (have, all int) {
	weigh := e.weights(ids)
	for _, id := range ids {
		p := e.roster.proxy(id)
		all += weigh(p)
		if p.State != Removed && holds(p) {
			have += weigh(p)
		}
	}
	return have, all
}

// weights gives each of some proxies its share of their votes, scaled to whole numbers.
func (e Electorate) weights(ids []object.ProxyID) func(*Proxy) int {
	even := func(*Proxy) int { return 1 }
	if !e.NeedsMost() || len(ids) == 0 {
		return even
	}
	sizes, regions := map[RegionID]int{}, 0
	largest := e.roster.proxy(ids[0]).Region
	for _, id := range ids {
		region := e.roster.proxy(id).Region
		if sizes[region]++; sizes[region] == 1 {
			regions++
		}
		if sizes[region] > sizes[largest] {
			largest = region
		}
	}
	others := len(ids) - sizes[largest]
	if others == 0 || sizes[largest] < others {
		return even
	}
	allowed := others - 1
	if regions == 2 {
		allowed = others // one of two cannot have less than half, but neither need have more
	}
	return func(p *Proxy) int {
		if p.Region == largest {
			return allowed
		}
		return sizes[largest]
	}
}

// allOf reports whether something holds for all of some proxies that have not been removed.
func (e Electorate) allOf(ids []object.ProxyID, holds func(*Proxy) bool) bool {
	return !slices.ContainsFunc(ids, func(id object.ProxyID) bool { return e.roster.proxy(id).State != Removed && !holds(e.roster.proxy(id)) })
}

// mostOf reports whether something holds for over half of some proxies' votes. Without NeedsMost, it is
// enough that it holds for all that have not been removed.
func (e Electorate) mostOf(ids []object.ProxyID, holds func(*Proxy) bool) bool {
	have, all := e.votes(ids, holds)
	return 2*have > all || (len(ids) == 0 || !e.NeedsMost()) && e.allOf(ids, holds)
}

// NoMajority ends the refusal of whatever needs most of the roll.
const NoMajority = "The others may be running, and two clusters must never share one identity. Start them, or mend the network. " +
	"If they are gone for good, found a new cluster: see `fletch salvage --help`"
