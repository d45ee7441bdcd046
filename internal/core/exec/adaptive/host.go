package adaptive

import (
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

// Host picks the shelf on which an operation should gather its objects, or 0 if
// none of them exists.
//
// The lighter goes to the heavier. Between sides that are both busy, a shelf with
// far more remote operations wins, and otherwise the one that the atlas ranks first. All
// operations agree on that order, so objects that keep being needed together
// climb it and end up on one shelf, instead of trading places for ever. Where
// nothing is busy the fewest objects move, and in a tie the earlier keys.
func Host(hints []wire.ObjectHint, view *atlas.View) object.ShelfID {
	var best side
	for _, s := range hints {
		if candidate := sideOf(s.Place.Shelf, hints); s.Seen && !s.Absent && !best.beats(candidate, view) {
			best = candidate
		}
	}
	return best.shelf
}

func sideOf(shelf object.ShelfID, hints []wire.ObjectHint) side {
	sum := side{shelf: shelf}
	for _, s := range hints {
		if s.Seen && !s.Absent && s.Place.Shelf == shelf {
			sum.objects++
			sum.remoteRate = max(sum.remoteRate, s.RemoteRate)
			if s.Rate >= access.Busy {
				sum.rate = max(sum.rate, s.Rate)
			}
		}
	}
	return sum
}

func (s side) beats(other side, view *atlas.View) bool {
	switch {
	case s.rate > other.rate*rateFactor || other.rate > s.rate*rateFactor:
		return s.rate > other.rate
	case s.rate == 0:
		return s.objects > other.objects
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
