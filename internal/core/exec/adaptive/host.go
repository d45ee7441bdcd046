package adaptive

import (
	"cmp"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Measurements are noisy and late, so they decide only when they are lopsided.
const (
	rateFactor   = 16
	remoteFactor = 4
	remoteNoise  = 25
)

// side is the objects of an operation that are on one shelf.
type side struct {
	shelf      object.ShelfID
	objects    int
	rate       float32 // of the busiest, if that is busy
	remoteRate float32
}

// Host picks the shelf on which an operation should gather its objects, or 0 if none of them
// is known to exist. Load tells the load of a shelf of this region.
//
// The lighter goes to the heavier. Where nothing is busy the fewest objects move. Between busy
// sides in one region that are not hot, the shelf with more room wins. Otherwise a shelf with far
// more remote operations does, or else the one that the atlas ranks first. All operations agree
// on that order, so objects that keep being needed together end up on one shelf, instead of
// trading places for ever.
func Host(hints []wire.ObjectHint, view *atlas.View, load func(object.ShelfID) float32) object.ShelfID {
	var best side
	for _, s := range hints {
		if candidate := sideOf(s.Place.Shelf, hints); located(s) && !best.beats(candidate, view, load) {
			best = candidate
		}
	}
	return best.shelf
}

// preferHot replaces a host that has nothing hot with the shelf of an object that the origin knows to be hot.
// Host underrates that shelf, whose remote operations the request has not seen. Its holder would decline
// to lend the object, and the request would learn that only after a round trip.
func preferHot(host object.ShelfID, hints []wire.ObjectHint) object.ShelfID {
	i := slices.IndexFunc(hints, func(hint wire.ObjectHint) bool { return !hint.Seen && located(hint) })
	if i < 0 || sideOf(host, hints).rate >= access.Hot {
		return host
	}
	return hints[i].Place.Shelf
}

// located reports whether a hint tells where an object is. One that is known to be hot
// need not have been seen.
func located(hint wire.ObjectHint) bool {
	return hint.Seen && !hint.Absent || hint.Rate >= access.Hot && hint.Place.Shelf != 0
}

func sideOf(shelf object.ShelfID, hints []wire.ObjectHint) side {
	sum := side{shelf: shelf}
	for _, s := range hints {
		if located(s) && s.Place.Shelf == shelf {
			sum.objects++
			sum.remoteRate = max(sum.remoteRate, s.RemoteRate)
			if s.Rate >= access.Busy {
				sum.rate = max(sum.rate, s.Rate)
			}
		}
	}
	return sum
}

func (s side) beats(other side, view *atlas.View, load func(object.ShelfID) float32) bool {
	switch {
	case s.rate > other.rate*rateFactor || other.rate > s.rate*rateFactor:
		return s.rate > other.rate
	case s.rate == 0:
		return s.objects > other.objects
	case max(s.rate, other.rate) < access.Hot && view.SameRegion(s.shelf, other.shelf):
		return cmp.Or(cmp.Compare(other.objects, s.objects), cmp.Compare(load(s.shelf), load(other.shelf))) < 0
	case s.outweighs(other) || other.outweighs(s):
		return s.remoteRate > other.remoteRate
	}
	return view.Outranks(s.shelf, other.shelf)
}

// outweighs reports whether a side's shelf has far more operations from other regions.
func (s side) outweighs(other side) bool {
	return s.remoteRate > (other.remoteRate+remoteNoise)*remoteFactor
}

// portable reports whether the objects that a request has seen should go along
// to another shelf of the region, unasked, to meet those that it has not. That saves a
// step if the guess is right, so it is done when they are light and few.
func portable(hints []wire.ObjectHint) bool {
	balance := 0
	for _, s := range hints {
		switch {
		case !s.Seen:
			balance++
		case s.Rate >= access.Busy:
			return false
		case !s.Absent:
			balance--
		}
	}
	return balance >= 0
}
