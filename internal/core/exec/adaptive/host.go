package adaptive

import (
	"cmp"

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
	roams      bool
}

// Host picks the shelf on which an operation should gather its objects, or 0 if
// none of them exists.
//
// The lighter goes to the heavier. Between sides that are both busy, a shelf with
// far more remote operations wins, and otherwise the one that the atlas ranks first. All
// operations agree on that order, so objects that keep being needed together
// climb it and end up on one shelf, instead of trading places for ever. Where
// nothing is busy the fewest objects move, and in a tie the earlier keys.
func Host(hints []wire.ObjectHint, view *atlas.View, load func(object.ShelfID) (float32, bool)) object.ShelfID {
	var best side
	for _, s := range hints {
		if candidate := sideOf(s.Place.Shelf, hints); located(s) && !best.beats(candidate, view, load) {
			best = candidate
		}
	}
	for _, s := range hints {
		if other := sideOf(s.Place.Shelf, hints); centreOn > 0 && other.shelf != best.shelf && other.roams && best.roams && best.rate <= other.rate*factorK && other.rate <= best.rate*factorK &&
			(roamsOn > 0 || best.remoteRate <= (other.remoteRate+remoteNoise)*remoteFactor) {
			return view.Centre()
		}
	}
	return best.shelf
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
			sum.roams = sum.roams || s.Roams
			sum.remoteRate = max(sum.remoteRate, s.RemoteRate)
			if s.Rate >= access.Busy {
				sum.rate = max(sum.rate, s.Rate)
			}
		}
	}
	return sum
}

func (s side) beats(other side, view *atlas.View, load func(object.ShelfID) (float32, bool)) bool {
	switch {
	case s.rate > other.rate*rateFactor || other.rate > s.rate*rateFactor:
		return s.rate > other.rate
	case s.rate == 0:
		return s.objects > other.objects
	case max(s.rate, other.rate) < access.Hot && view.SameRegion(s.shelf, other.shelf):
		a, _ := load(s.shelf)
		b, _ := load(other.shelf)
		return cmp.Or(cmp.Compare(other.objects, s.objects), cmp.Compare(a, b)) < 0
	case roamsOn > 0 && s.roams != other.roams:
		return s.roams
	case roamsOn > 0 && (s.rate > other.rate*factorK || other.rate > s.rate*factorK):
		return s.rate > other.rate
	case roamsOn > 0:
	case s.remoteRate > (other.remoteRate+remoteNoise)*remoteFactor || other.remoteRate > (s.remoteRate+remoteNoise)*remoteFactor:
		return s.remoteRate > other.remoteRate
	}
	return view.Outranks(s.shelf, other.shelf)
}

// portable reports whether the objects that a request has seen should go along
// to another region, unasked, to meet those that it has not. That saves a round
// trip if the guess is right, so it is done when they are light and few.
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

var centreOn = knob("CENTRE", 1)
var roamsOn = knob("ROAMS", 0)
var factorK = knob("FACTOR", 4)
