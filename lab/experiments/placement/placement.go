package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
)

// fleet is a cluster on the world's first regions, whose proxies joined one from each region in turn.
type fleet struct {
	*atlas.Atlas
	perRegion int
	random    *rand.Rand
}

func newFleet(o Options, replicas int) *fleet {
	a := &atlas.Atlas{Settings: atlas.Settings{Replicas: replicas}, Voters: []object.ProxyID{1}}
	for from, region := range world.Regions()[:o.Regions] {
		a.Regions = append(a.Regions, atlas.Region{Name: region.Name})
		for to := range o.Regions {
			a.Regions[from].RoundTrips = append(a.Regions[from].RoundTrips, world.RTT(from, to))
		}
	}
	for i := range o.Regions * o.Proxies {
		a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(i + 1), Region: atlas.RegionID(i % o.Regions)})
	}
	return &fleet{a, o.Proxies, rand.New(rand.NewPCG(o.Seed, 1))}
}

// layout has the voters of each proxy's shelf, that proxy first.
type layout [][]object.ProxyID

// placements all keep the rule that a region has fewer than half of a shelf's voters.
var placements = []struct {
	name string
	lay  func(*fleet) layout
}{
	{"controller", (*fleet).byController},
	{"random", (*fleet).atRandom},
	{"aligned", (*fleet).aligned},
	{"copysets", (*fleet).inCopysets},
}

func (f *fleet) byController() layout {
	_, shelves := controller.Preview(f.Atlas)
	return shelves
}

func (f *fleet) ids() (ids []object.ProxyID) {
	for _, p := range f.Proxies {
		ids = append(ids, p.ID)
	}
	return ids
}

func (f *fleet) distance(a, b object.ProxyID) time.Duration {
	return f.RoundTrip(f.Proxy(a).Region, f.Proxy(b).Region)
}

// fill gives a home the first candidates that the rule allows.
func (f *fleet) fill(home object.ProxyID, candidates []object.ProxyID) []object.ProxyID {
	voters, seats := []object.ProxyID{home}, map[atlas.RegionID]int{f.Proxy(home).Region: 1}
	for _, id := range candidates {
		if region := f.Proxy(id).Region; len(voters) < f.Settings.Replicas && seats[region] < f.Settings.Replicas/2 && !slices.Contains(voters, id) {
			voters = append(voters, id)
			seats[region]++
		}
	}
	return voters
}

func (f *fleet) atRandom() (l layout) {
	for _, home := range f.ids() {
		ids := f.ids()
		f.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		l = append(l, f.fill(home, ids))
	}
	return l
}

// aligned uses the nearest regions too, but splits every region into the same
// numbered teams, and keeps a shelf to one number.
func (f *fleet) aligned() (l layout) {
	size := f.Settings.Replicas / 2
	team := func(id object.ProxyID) int { return min(int(id-1)/len(f.Regions)/size, f.perRegion/size-1) }
	for _, home := range f.ids() {
		ids := slices.DeleteFunc(f.ids(), func(id object.ProxyID) bool { return team(id) != team(home) })
		slices.SortStableFunc(ids, func(a, b object.ProxyID) int { return cmp.Compare(f.distance(home, a), f.distance(home, b)) })
		l = append(l, f.fill(home, ids))
	}
	return l
}

// inCopysets splits the fleet into groups, whose shelves all have that group for
// their voters (Cidon and others, 2013). Each takes the nearest proxies still free.
func (f *fleet) inCopysets() layout {
	l := make(layout, len(f.Proxies))
	taken := func(id object.ProxyID) int { return min(len(l[id-1]), 1) }
	for _, first := range f.ids() {
		if l[first-1] != nil {
			continue
		}
		ids := f.ids()
		slices.SortStableFunc(ids, func(a, b object.ProxyID) int {
			return cmp.Or(cmp.Compare(taken(a), taken(b)), cmp.Compare(f.distance(first, a), f.distance(first, b)))
		})
		group := f.fill(first, ids)
		for _, home := range group {
			if l[home-1] == nil {
				l[home-1] = f.fill(home, group)
			}
		}
	}
	return l
}
