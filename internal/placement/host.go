package placement

import (
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// outweighs is the factor by which one side must be busier to win on that alone.
const outweighs = 4

// side is the objects of an operation that are on one shelf.
type side struct {
	shelf   object.ShelfID
	objects int
	rate    float32 // of those that are busy
	mass    float32
}

// Host picks the shelf on which an operation should gather its objects, or 0 if
// none of them exists.
//
// The lighter goes to the heavier. Between sides that are about as busy, the
// shelf with more visitors wins: that preference reinforces itself, so objects
// that keep being needed together end up on one shelf instead of trading places.
// Where nothing is busy the fewest objects move, and in a tie the earlier keys.
func Host(sightings []wire.Sighting) object.ShelfID {
	var best side
	for _, s := range sightings {
		if candidate := sideOf(s.Place.Shelf, sightings); s.Seen && !s.Absent && !best.beats(candidate) {
			best = candidate
		}
	}
	return best.shelf
}

func sideOf(shelf object.ShelfID, sightings []wire.Sighting) side {
	sum := side{shelf: shelf}
	for _, s := range sightings {
		if s.Seen && !s.Absent && s.Place.Shelf == shelf {
			sum.objects++
			if sum.mass = s.Mass; s.Rate >= Busy {
				sum.rate += s.Rate
			}
		}
	}
	return sum
}

func (s side) beats(other side) bool {
	switch {
	case s.rate > other.rate*outweighs || other.rate > s.rate*outweighs:
		return s.rate > other.rate
	case s.rate > 0 && s.mass != other.mass:
		return s.mass > other.mass
	}
	return s.objects > other.objects
}

// Portable reports whether the objects that an errand has seen should go along
// to another region, unasked, to meet those that it has not. That saves a round
// trip if the guess is right, so it is done when they are light and few.
func Portable(sightings []wire.Sighting) bool {
	balance := 0
	for _, s := range sightings {
		switch {
		case !s.Seen:
			balance++
		case s.Rate >= Busy:
			return false
		case !s.Absent:
			balance--
		}
	}
	return balance >= 0
}
