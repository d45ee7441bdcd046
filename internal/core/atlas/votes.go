package atlas

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// A cluster goes on only where most of its roll is. Everything that could let a part of it go on alone
// needs most of the roll's votes: the leader's vouching for its atlas, a removal, and a recovery of the atlas.
// A proxy that is removed keeps its vote until the roll has changed, and that takes most votes too.
// Any two such majorities share a proxy, and that has one atlas. So two sides of a cut never both serve
// under the cluster's identity, whatever their operators say. A smaller part can only found a new cluster.
//
// The loss of any one region must then leave most votes. So a region that has half of the proxies or more
// gets one vote fewer than the others together, and its proxies share those.

// NeedsMost reports whether that rule holds for this atlas. Before FirstReplicated, the first proxy decides alone.
func (a *Atlas) NeedsMost() bool { return a.Version >= FirstReplicated }

// votes sums the votes of those of some proxies of which something holds, and those of all. The removed never count for it.
func (a *Atlas) votes(ids []object.ProxyID, holds func(*Proxy) bool) (have, all int) {
	weigh := a.weights(ids)
	for _, id := range ids {
		p := a.Proxy(id)
		all += weigh(p)
		if p.State != Removed && holds(p) {
			have += weigh(p)
		}
	}
	return have, all
}

// weights gives each of some proxies its share of their votes, scaled to whole numbers.
func (a *Atlas) weights(ids []object.ProxyID) func(*Proxy) int {
	even := func(*Proxy) int { return 1 }
	if !a.NeedsMost() || len(ids) == 0 {
		return even
	}
	sizes, regions := map[RegionID]int{}, 0
	largest := a.Proxy(ids[0]).Region
	for _, id := range ids {
		region := a.Proxy(id).Region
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
func (a *Atlas) allOf(ids []object.ProxyID, holds func(*Proxy) bool) bool {
	return !slices.ContainsFunc(ids, func(id object.ProxyID) bool { return a.Proxy(id).State != Removed && !holds(a.Proxy(id)) })
}

// mostOf reports whether something holds for over half of some proxies' votes. Without NeedsMost, it is
// enough that it holds for all that have not been removed.
func (a *Atlas) mostOf(ids []object.ProxyID, holds func(*Proxy) bool) bool {
	have, all := a.votes(ids, holds)
	return 2*have > all || (len(ids) == 0 || !a.NeedsMost()) && a.allOf(ids, holds)
}

// NoMajority ends the refusal of whatever needs most of the roll.
const NoMajority = "The others may be running, and two clusters must never share one identity. Start them, or mend the network. " +
	"If they are gone for good, found a new cluster: see `fletch salvage --help`"
