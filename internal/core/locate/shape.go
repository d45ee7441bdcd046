package locate

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// Shape joins regions into a tree with short paths, and returns each one's
// parent. The root is its own.
//
// A minimum spanning tree makes long chains, and a star sends neighbours through
// a far centre. Shape grows blends of the two (Prim-Dijkstra) from the most
// central regions, and keeps the one whose paths are shortest.
func Shape(regions int, roundTrip func(a, b atlas.RegionID) time.Duration) []atlas.RegionID {
	var best []atlas.RegionID
	var least float64
	for _, root := range central(regions, roundTrip, 6) {
		for _, blend := range []float64{0.2, 0.4, 0.6, 0.8} {
			if parents, cost := grow(regions, roundTrip, root, blend); best == nil || cost < least {
				best, least = parents, cost
			}
		}
	}
	return best
}

// central lists the regions that are nearest to all others, the nearest first.
func central(regions int, roundTrip func(a, b atlas.RegionID) time.Duration, most int) []atlas.RegionID {
	ids, total := make([]atlas.RegionID, regions), make([]time.Duration, regions)
	for a := range ids {
		ids[a] = atlas.RegionID(a)
		for b := range ids {
			total[a] += roundTrip(atlas.RegionID(a), atlas.RegionID(b))
		}
	}
	slices.SortStableFunc(ids, func(a, b atlas.RegionID) int { return cmp.Compare(total[a], total[b]) })
	return ids[:min(most, regions)]
}

// grow builds one tree. Its cost is the sum of its squared path lengths, which
// weighs the longest most.
func grow(regions int, roundTrip func(a, b atlas.RegionID) time.Duration, root atlas.RegionID, blend float64) (parents []atlas.RegionID, cost float64) {
	parents = slices.Repeat([]atlas.RegionID{root}, regions)
	paths, offer := make([][]float64, regions), make([]float64, regions)
	var outside, inside []atlas.RegionID
	for i := range atlas.RegionID(regions) {
		paths[i], offer[i] = make([]float64, regions), roundTrip(root, i).Seconds()
		outside = append(outside, i)
	}
	offer[root] = -1
	for len(outside) > 0 {
		at := 0
		for i, region := range outside {
			if offer[region] < offer[outside[at]] {
				at = i
			}
		}
		next := outside[at]
		outside = slices.Delete(outside, at, at+1)
		for _, other := range inside {
			path := roundTrip(next, parents[next]).Seconds() + paths[parents[next]][other]
			paths[next][other], paths[other][next] = path, path
			cost += path * path
		}
		inside = append(inside, next)
		for _, region := range outside {
			if price := blend*paths[root][next] + roundTrip(next, region).Seconds(); price < offer[region] {
				offer[region], parents[region] = price, next
			}
		}
	}
	return parents, cost
}
