package shelf

import (
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// FollowUpObserver is told of the follow-ups on a shelf as they come and go. One whose progress
// changes ends and is added again.
type FollowUpObserver interface {
	// Added tells of one that has been scheduled here, or whose carrier has arrived.
	Added(carrier object.Key, f *object.FollowUp)
	// Ended tells of one that its carrier no longer has.
	Ended(f *object.FollowUp)
	// Left tells of one whose carrier has left the shelf.
	Left(f *object.FollowUp)
}

// followUpOverhead is what a follow-up takes in memory beyond its bytes, with its place in the leader's index.
const followUpOverhead = 400

// FollowUpsWeight estimates the memory that some follow-ups take on each replica.
func FollowUpsWeight(followUps ...*object.FollowUp) int {
	return followUpOverhead*len(followUps) + object.FollowUpBytes(followUps)
}

// FollowUps counts those that the shelf's objects carry.
func (s *State) FollowUps() int { return s.followUps }

// Observe sets the state's one observer, which may be nil. Copies of the state have none.
func (s *State) Observe(observer FollowUpObserver) { s.observer = observer }

func (s *State) schedule(c *Schedule) {
	o := s.held(c.Key)
	o.FollowUps = append(slices.Clip(o.FollowUps), c.FollowUp)
	s.bytes += FollowUpsWeight(c.FollowUp)
	s.followUps++
	if s.observer != nil {
		s.observer.Added(o.Key, c.FollowUp)
	}
}

func (s *State) finish(c *Finish) *object.FollowUp {
	o := s.held(c.Key)
	f := o.FollowUp(c.ID)
	if f == nil {
		panic(fmt.Sprintf("shelf %d: %s does not carry the follow-up %v", s.ID, c.Key, c.ID))
	}
	i := slices.Index(o.FollowUps, f)
	o.FollowUps = slices.Concat(o.FollowUps[:i], o.FollowUps[i+1:])
	s.bytes -= FollowUpsWeight(f)
	s.followUps--
	if s.observer != nil {
		s.observer.Ended(f)
	}
	return f
}

func (s *State) amend(c *Amend) {
	f := *s.finish(&Finish{Key: c.Key, ID: c.ID})
	f.Progress = c.Progress
	s.schedule(&Schedule{Key: c.Key, FollowUp: &f})
}

// followUpsArrived counts those of an object that has been added.
func (s *State) followUpsArrived(o *object.Object) {
	s.followUps += len(o.FollowUps)
	if s.observer != nil {
		for _, f := range o.FollowUps {
			s.observer.Added(o.Key, f)
		}
	}
}

// followUpsLeft counts those of an object that has been removed.
func (s *State) followUpsLeft(o *object.Object) {
	s.followUps -= len(o.FollowUps)
	if s.observer != nil {
		for _, f := range o.FollowUps {
			s.observer.Left(f)
		}
	}
}
