package access

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// LedTo records that a call has waited beside a busy object for another that it found, which has come from some region.
//
// An index may lead to hundreds of objects in turn. None is its companion, yet its callers wait for one fetch after
// another, so the way to those objects can matter more than the way to the callers. Each such wait therefore counts as
// a use from the region of the object that was fetched. While they come from this region they cost little, so they
// do not show what leaving would cost, and they keep the index here as ties do.
func (s *Stats) LedTo(key object.Key, from atlas.RegionID, user object.Caller, now time.Duration) {
	switch u := s.uses[key]; {
	case u == nil || u.Rate(now) < Busy:
	case from == s.region:
		u.Hold(now)
	case s.waited.add(key, user, now):
		u.addDemand(from, 1, now)
		s.nominate(u)
	}
}
