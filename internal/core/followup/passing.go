package followup

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// visitTime is longer than an object stays on a shelf that it visits, even one with a standing queue.
// On a swamped shelf it may stay for as long as a request can wait, and then a commit.
const (
	visitTime        = 400 * time.Millisecond
	swampedVisitTime = 2 * time.Second
)

// passing has the timers of objects that have just come for a visit. They are nearly always gone again
// within milliseconds, and a hot shelf sees ten thousand a second. To index them would be wasted. To start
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

// longestVisit is how long a timer may be passing.
func (s *Schedule) longestVisit() time.Duration {
	if s.executor.Swamped() {
		return swampedVisitTime
	}
	return visitTime
}

// homesTurn is how long a visitor's due call is left to its home. Behind a sale's backlog thousands are late,
// and their homes' attempts are all under way. The home's turn then allows for a visit that was on, and for the call's own.
func (s *Schedule) homesTurn() object.Millis {
	if s.executor.Swamped() {
		return object.Millis(2 * swampedVisitTime.Milliseconds())
	}
	return lookAgain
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
