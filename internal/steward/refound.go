package steward

import (
	"errors"
	"slices"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
)

// Refound makes the first atlas of a new generation from the newest of the last, for a
// cluster whose atlas has no leader and cannot elect one. All proxies must have just shown
// their copies, but for some that are stopped for good. Those may know a later version,
// so they are removed. Agreed is the last version that the others know to be committed.
func Refound(agreed, newest *atlas.Atlas, stopped []object.ProxyID) (*atlas.Atlas, error) {
	next := newest.Edit()
	next.Version = newest.Version.NextGeneration()
	for i := range next.Proxies {
		switch p := &next.Proxies[i]; {
		case slices.Contains(stopped, p.ID):
			p.State = atlas.Removed
		case p.State < atlas.Leaving:
			p.State = atlas.Up
		}
	}
	for i := range next.Shelves {
		// A version that is lost may have opened it, and a shelf that is being founded is
		// discarded as empty if its voters are slow to turn up.
		if s := &next.Shelves[i]; s.State == atlas.Founding && mayHaveOpened(s, agreed, stopped) {
			s.State = atlas.Open
		}
	}
	layout := newLayout(next)
	next.FormerStewards = nil
	if next.Stewards = layout.stewards(nil); next.Stewards == nil {
		// Too few regions are left to outlive the loss of another. The voters move once there are more.
		next.Stewards = layout.youngest(2)
	}
	if len(next.Stewards) < atlas.MinRegions {
		return nil, errors.New("the atlas needs three proxies that are up, in at least two regions")
	}
	return next, nil
}

// mayHaveOpened reports whether a new shelf can have had all but one of its voters. None
// that still runs has founded a shelf that was only proposed, and none would if it were open.
func mayHaveOpened(s *atlas.Shelf, agreed *atlas.Atlas, stopped []object.ProxyID) bool {
	return agreed.Shelf(s.ID) != nil || len(leftOut(slices.Clone(s.Voters), stopped)) <= 1
}
