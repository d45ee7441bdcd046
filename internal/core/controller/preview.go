package controller

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Preview shows where a controller would put the voters of a cluster that has just
// started: the atlas's own, and those of each proxy's shelf. The atlas must have its
// proxies and round trips, and no shelves.
func Preview(a *atlas.Atlas) (voters []object.ProxyID, shelves [][]object.ProxyID) {
	a = a.Edit()
	layout := newLayout(a)
	a.Voters = layout.atlasVoters(a.Voters)
	for _, p := range a.Proxies {
		shelves = append(shelves, layout.voters(&atlas.Shelf{Region: p.Region, Home: p.ID}))
	}
	return a.Voters, shelves
}
