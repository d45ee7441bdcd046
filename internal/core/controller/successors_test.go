package controller

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// mostInherited is the most shelves of one region that name the same voter first among those abroad.
func mostInherited(a *atlas.Atlas) (most int) {
	type inheritance struct {
		from atlas.RegionID
		by   object.ProxyID
	}
	counts := map[inheritance]int{}
	for _, s := range a.Shelves {
		abroad := slices.IndexFunc(s.Voters, func(id object.ProxyID) bool { return a.Proxy(id).Region != s.Region })
		this := inheritance{s.Region, s.Voters[abroad]}
		counts[this]++
		most = max(most, counts[this])
	}
	return most
}

// replanAll reports whether any shelf's voters changed.
func replanAll(a *atlas.Atlas) (changed bool) {
	l := newLayout(a)
	for i := range a.Shelves {
		s := &a.Shelves[i]
		voters := l.voters(s)
		changed = changed || !slices.Equal(voters, s.Voters)
		s.Voters = voters
	}
	return changed
}

func TestARegionsShelvesHaveDifferentSuccessorsAbroad(t *testing.T) {
	for _, c := range []struct {
		regions, proxies, replicas int
		far                        bool
	}{{40, 10, 5, false}, {6, 3, 5, false}, {40, 10, 5, true}, {6, 3, 3, false}} {
		// Each region starts with two proxies, and the first shelves' voters can only be those.
		for _, first := range []int{2, c.proxies} {
			a := cluster(c.replicas, slices.Repeat([]int{c.proxies}, c.regions)...)
			a.Settings.FarVoter = c.far
			for i, p := range a.Proxies {
				a.Shelves = append(a.Shelves, atlas.Shelf{Region: p.Region, Home: p.ID})
				if i%c.proxies >= first {
					a.Proxies[i].State = atlas.Absent
				}
			}
			replanAll(a)
			for i := range a.Proxies {
				a.Proxies[i].State = atlas.Up
			}
			for plans := 0; replanAll(a); plans++ {
				if plans > 5 {
					t.Fatalf("%+v: the plan does not settle", c)
				}
			}
			if most := mostInherited(a); most != 1 {
				t.Errorf("%+v, starting with %d: one proxy would succeed to %d shelves", c, first, most)
			}
		}
	}
}
