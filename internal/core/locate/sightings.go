package locate

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// maxSightings bounds their memory. One that is forgotten costs another read.
const maxSightings = 1 << 16

// sightings are the objects that holders have answered about since the latest shelf was stranded. Any other
// may have moved to that shelf unnoticed, wherever its arrow leads. These cannot have: nobody gives it any more.
type sightings struct {
	stranded []object.ShelfID
	seen     *Arrows // nil while no shelf is stranded
}

// review takes the shelves that are stranded now.
func (s *sightings) review(stranded []object.ShelfID) {
	if len(stranded) == 0 {
		s.seen = nil
	} else if slices.ContainsFunc(stranded, func(id object.ShelfID) bool { return !slices.Contains(s.stranded, id) }) {
		s.seen = NewArrows(maxSightings)
	}
	s.stranded = stranded
}

func (s *sightings) note(a object.Arrow) {
	if s.seen != nil {
		s.seen.Turn(a.Key, a.Place)
	}
}

func (s *sightings) has(key object.Key) bool { return s.seen != nil && s.seen.Place(key).Shelf != 0 }

// MayBeStranded reports whether an object may be on a stranded shelf. That is true of all that have not been
// sighted. Objects move within their region more often than arrows tell, so it is also true of all in the region of one.
func (r *Router) MayBeStranded(key object.Key) bool {
	if !r.Outages.AnyStranded() {
		return false
	}
	route := wire.Route{Key: key}
	there := r.env.View.Shelf(r.Aim(&route))
	return route.Place.Shelf == 0 || !r.sightings.has(key) || there != nil && r.Outages.StrandedIn(there.Region)
}
