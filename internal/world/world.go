// Package world is the map that emulated clusters and the console use: forty
// regions, where they are, and the round trips between them.
//
// A production cluster needs none of it. It measures its own round trips, and
// its regions may have any names.
package world

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Region is a place on the map.
type Region struct {
	Name      string  `json:"name"`
	Continent string  `json:"continent"`
	Lat       float64 `json:"lat"`
	Lon       float64 `json:"lon"`
}

// source is a copy of the repository's world.json, which embed cannot reach.
//
//go:embed world.json
var source []byte

type chart struct {
	Regions []Region    `json:"regions"`
	RTT     [][]float64 `json:"rtt_ms"`
	index   map[string]int
}

var load = sync.OnceValue(func() *chart {
	c := &chart{index: map[string]int{}}
	if err := json.Unmarshal(source, c); err != nil {
		panic(fmt.Sprintf("world: embedded world.json: %v", err))
	}
	for i, r := range c.Regions {
		c.index[r.Name] = i
	}
	return c
})

// Regions lists all regions. A cluster of n regions uses the first n.
func Regions() []Region { return slices.Clone(load().Regions) }

// Index finds a region's position in Regions.
func Index(name string) (int, bool) {
	i, known := load().index[name]
	return i, known
}

// RTT is the round trip between two positions in Regions. It is 0 inside a region.
func RTT(i, j int) time.Duration {
	return time.Duration(load().RTT[i][j] * float64(time.Millisecond))
}

// Between is the round trip between two named regions, or 0 if either is not on
// the map.
func Between(a, b string) time.Duration {
	i, knownA := Index(a)
	j, knownB := Index(b)
	if !knownA || !knownB {
		return 0
	}
	return RTT(i, j)
}

// ByDistance lists the first n regions but from, nearest to from first.
func ByDistance(from, n int) []int {
	var others []int
	for i := range n {
		if i != from {
			others = append(others, i)
		}
	}
	slices.SortStableFunc(others, func(a, b int) int { return int(RTT(from, a) - RTT(from, b)) })
	return others
}
