package merge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// ErrSpoiled says that a cut can no longer be completed, though a later one may be.
var ErrSpoiled = errors.New("the cut is spoiled")

// Shelves lists the shelves whose parts a cut needs.
//
// The list is final only by an atlas that was the newest after all of them had committed their markers.
// Until then a new shelf may open and be given objects. And one that ends may take its part with it, or
// make its givers drop their parcels on the atlas's word, which carries no marker.
// That atlas also gives the setup, which must be the same as at the markers.
func Shelves(a *atlas.Atlas, cut atlas.Version) (ids []object.ShelfID, err error) {
	if slices.ContainsFunc(a.Cuts, func(c atlas.Cut) bool { return c.Number == cut && c.SetupChanged }) {
		return nil, fmt.Errorf("%w: the procedures, tokens, issuers, origins or endpoints have changed meanwhile", ErrSpoiled)
	}
	for i := range a.Shelves {
		switch s := &a.Shelves[i]; {
		case s.Recovering():
			return nil, fmt.Errorf("%w: shelf %d is lost, and its objects are not back yet", ErrSpoiled, s.ID)
		case s.Ended() && s.Changed >= cut:
			return nil, fmt.Errorf("%w: shelf %d is now %v", ErrSpoiled, s.ID, s.State)
		case !s.Ended() && s.State != atlas.Creating:
			ids = append(ids, s.ID)
		}
	}
	return ids, nil
}

// Floor is a version above any that a cluster can reach after it had some highest one, in any
// time for which a backup is kept. Clients may have seen those, and must never see them again
// with other values.
func Floor(highest object.Version) object.Version { return highest + 1<<32 }

// OwnFloor is the floor of one restore, given a random number. It is above Floor.
//
// Two restored clusters know nothing of each other, so only chance can keep their versions apart: a condition
// on one's version holds in the other once in 2³². The draw leaves the epoch alone, or a client that
// goes from one to the other could bring an ID of an epoch that the second never reaches.
func OwnFloor(highest object.Version, draw uint32) object.Version {
	return (Floor(highest)>>32+1)<<32 + object.Version(draw)
}
