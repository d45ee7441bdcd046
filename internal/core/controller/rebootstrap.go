package controller

import (
	"errors"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Rebootstrap makes the first atlas of a new generation from the newest of the last, for a
// cluster whose atlas has no leader and cannot elect one. All proxies must have just shown
// their copies, except for some that are stopped for good. Those may know a later version,
// so they are removed. Agreed is the last version that the others know to be committed.
func Rebootstrap(agreed, newest *atlas.Atlas, stopped []object.ProxyID, generation uint32) (*atlas.Atlas, error) {
	next := newest.Edit()
	next.Version = max(newest.Version.NextGeneration(), atlas.FirstOf(generation))
	next.Entry = object.Mark{}
	for i := range next.Proxies {
		switch p := &next.Proxies[i]; {
		case slices.Contains(stopped, p.ID):
			p.State = atlas.Removed
		case p.State < atlas.Leaving:
			p.State, p.SilentIn = atlas.Up, 0
		}
	}
	for i := range next.Shelves {
		// A version that is lost may have opened it, and a shelf that is being created is
		// discarded as empty if its voters are slow to turn up.
		switch s := &next.Shelves[i]; {
		case next.Losses().Hidden(s):
			doubtSuccessor(next, s, stopped)
		case s.State == atlas.Creating && mayHaveOpened(s, agreed, stopped):
			s.State = atlas.Open
		}
	}
	layout := newLayout(next)
	next.FormerVoters = nil
	next.Voters = layout.atlasVoters(nil)
	if next.Voters == nil {
		// Too few regions are left to outlive the loss of another. The voters move once there are more.
		next.Voters = layout.youngest(2)
	}
	if len(next.Voters) < atlas.MinRegions {
		// Nobody can join or finish leaving without the atlas, so whoever is left must do.
		for _, p := range next.Proxies {
			if p.State == atlas.Leaving && len(layout.in(p.Region, next.Voters)) < 2 {
				next.Voters = append(next.Voters, p.ID)
			}
		}
	}
	if len(next.Voters) == 0 || len(layout.in(next.Proxy(next.Voters[0]).Region, next.Voters)) == len(next.Voters) {
		return nil, errors.New("the atlas needs proxies in at least two regions")
	}
	next.Electorate().Reset()
	return next, nil
}

// mayHaveOpened reports whether a new shelf can have had all but one of its voters, which
// it needs to open. The proxies that still run have not created a shelf that they never saw
// agreed.
func mayHaveOpened(s *atlas.Shelf, agreed *atlas.Atlas, stopped []object.ProxyID) bool {
	return agreed.Shelf(s.ID) != nil || len(leftOut(slices.Clone(s.Voters), stopped)) <= 1
}
