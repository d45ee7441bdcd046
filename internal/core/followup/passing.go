package followup

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// visitTime is longer than an object stays on a shelf that it visits, even one with a standing queue.
const visitTime = 400 * time.Millisecond

// passing has the timers of objects that have just come for a visit. They are nearly always gone again
// within milliseconds, so to index them would be wasted. To start
// one that is due would be worse, since the visit is most likely the one that runs it.
type passing map[*object.FollowUp]visitor

type visitor struct {
	carrier object.Key
	since   time.Duration
}

// remove reports whether a follow-up was among them.
func (p passing) remove(f *object.FollowUp) (v visitor, found bool) {
	v, found = p[f]
	delete(p, f)
	return v, found
}

// indexVisitors indexes the follow-ups that have been passing for at least some time.
func (s *Schedule) indexVisitors(stayed time.Duration) {
	var staying []*object.FollowUp
	for f, v := range s.passing {
		if s.env.Now-v.since >= stayed {
			staying = append(staying, f)
		}
	}
	slices.SortFunc(staying, func(a, b *object.FollowUp) int { return a.ID.Compare(b.ID) })
	for _, f := range staying {
		v, _ := s.passing.remove(f)
		s.add(v.carrier, f)
	}
}
