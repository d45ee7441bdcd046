package atlas

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// rollOf makes an atlas with so many proxies in each region.
func rollOf(sizes ...int) *Atlas {
	a := &Atlas{Version: FirstReplicated}
	for region, size := range sizes {
		for range size {
			a.Proxies = append(a.Proxies, Proxy{ID: object.ProxyID(len(a.Proxies) + 1), Region: RegionID(region)})
		}
	}
	a.Electorate().Reset()
	return a
}

func TestNoTwoSidesAreMostAndNoRegionIsNeeded(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {2, 1, 1}, {1, 8, 1}, {2, 2, 4}, {5, 4, 1}, {3, 3, 3}, {6, 1, 1, 1}, {3, 1}, {2, 2}} {
		a := rollOf(sizes...)
		for side := range 1 << len(a.Proxies) {
			in := func(p *Proxy) bool { return side>>(p.ID-1)&1 == 1 }
			if a.Electorate().Most(in) && a.Electorate().Most(func(p *Proxy) bool { return !in(p) }) {
				t.Fatalf("of %v, both %b and the rest are most", sizes, side)
			}
		}
		for region := range RegionID(len(sizes)) {
			if a.Electorate().Most(func(p *Proxy) bool { return p.Region == region }) {
				t.Errorf("of %v, region %d is most", sizes, region)
			}
			if len(sizes) >= MinRegions && !a.Electorate().Most(func(p *Proxy) bool { return p.Region != region }) {
				t.Errorf("of %v, region %d cannot be lost", sizes, region)
			}
		}
	}
}

func TestRemovingTheOtherSideMakesNoMajority(t *testing.T) {
	a := rollOf(2, 2, 2, 2, 2)
	for i := range 5 {
		a.Proxies[i].State = Removed
	}
	for range 3 {
		a = a.Edit()
		a.Electorate().Advance(func(object.ProxyID) Version { return a.Version - 1 })
	}
	if a.Electorate().Most(func(*Proxy) bool { return true }) {
		t.Error("half of the roll has become most")
	}
}

// Alone, it would vouch for its own old disk.
func TestTheOnlyProxyThatIsUpSharesTheRollWithALeavingVoter(t *testing.T) {
	a := rollOf(1, 1, 1)
	a.Voters, a.Proxies[1].State, a.Proxies[2].State = []object.ProxyID{1, 2}, Leaving, Removed
	for a.Electorate().Advance(func(object.ProxyID) Version { return a.Version }) {
	}
	if a.Electorate().Most(func(p *Proxy) bool { return p.ID == 1 }) || !a.Electorate().Most(func(p *Proxy) bool { return p.ID <= 2 }) {
		t.Errorf("the roll is %+v", a.Roll)
	}
}
