package controller

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// A shelf's voters at home are one short of a quorum, so any other voter can be a courier. A message
// that waits for a commit then takes the shortest way that leads through a voter. Nearby voters are
// seldom on the way to another continent, and Settings.FarVoter gives the shelf one that is.

// withFarVoter chooses as many voters at home as it may, one in each of the nearest regions, and
// the last where it shortens most ways. The regions are in the order of byDistance. The result
// is nil if the home lacks proxies, or the world regions.
func (l *layout) withFarVoter(regions []atlas.RegionID, staying []object.ProxyID, size int) []object.ProxyID {
	home, atHome := regions[0], (size-1)/2
	voters := l.pick(home, staying, nil, atHome)
	others := slices.DeleteFunc(slices.Clone(regions[1:]), func(region atlas.RegionID) bool {
		return len(l.proxies[region]) == 0 && len(l.in(region, staying)) == 0
	})
	nearby := size - atHome - 1
	if len(voters) < atHome || len(others) <= nearby {
		return nil
	}
	near, rest := others[:nearby:nearby], others[nearby:]
	for _, region := range append(near, l.bestShortCut(home, near, rest, staying)) {
		voters = append(voters, l.pick(region, staying, voters, 1)...)
	}
	return voters
}

// bestShortCut finds the region among rest through which the ways from home to all of rest are
// shortest, given those through near. It is the first of equals. Round trips are measured and
// waver, so a region that has a voter keeps it unless another is clearly better.
func (l *layout) bestShortCut(home atlas.RegionID, near, rest []atlas.RegionID, staying []object.ProxyID) atlas.RegionID {
	way := func(via, to atlas.RegionID) time.Duration {
		return l.atlas.RoundTrip(home, via) + l.atlas.RoundTrip(via, to)
	}
	saved := make([]time.Duration, len(rest))
	for _, to := range rest {
		usual := way(near[0], to)
		for _, via := range near[1:] {
			usual = min(usual, way(via, to))
		}
		for i, via := range rest {
			saved[i] += max(usual-way(via, to), 0)
		}
	}
	for i, via := range rest {
		if len(l.in(via, staying)) > 0 {
			saved[i] += saved[i]/4 + time.Duration(len(rest))*time.Millisecond
		}
	}
	return rest[slices.Index(saved, slices.Max(saved))]
}
