package shelf

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// FollowUpObserver is told of the follow-ups on a shelf as they come and go. One whose progress
// changes ends and is added again.
type FollowUpObserver interface {
	// Added tells of one that has been scheduled here, or whose carrier has arrived.
	Added(carrier *object.Object, f *object.FollowUp)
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

// Messages measures those for one endpoint. Bytes includes a stub for each, since most have one.
type Messages struct{ Count, Bytes int }

// Add counts one more, or with a sign of -1 one fewer.
func (m *Messages) Add(f *object.FollowUp, sign int) {
	m.Count += sign
	m.Bytes += sign * (2*followUpOverhead + f.Size())
}

// MessagesFor measures the follow-ups that are messages for an endpoint.
func (s *State) MessagesFor(endpoint string) Messages { return s.messages[endpoint] }

// AllMessages has the measure of each endpoint that has any, in no order.
func (s *State) AllMessages() iter.Seq[Messages] { return maps.Values(s.messages) }

// Calls counts the follow-ups that are calls.
func (s *State) Calls() int { return s.calls }

func (s *State) count(f *object.FollowUp, sign int) {
	s.followUps += sign
	if f.Message == nil {
		s.calls += sign
		return
	}
	if s.messages == nil {
		s.messages = map[string]Messages{}
	}
	waiting := s.messages[f.Message.Endpoint]
	waiting.Add(f, sign)
	s.messages[f.Message.Endpoint] = waiting
	if waiting.Count == 0 {
		delete(s.messages, f.Message.Endpoint)
	}
}

// Observe sets the state's one observer, which may be nil. Copies of the state have none.
func (s *State) Observe(observer FollowUpObserver) { s.observer = observer }

func (s *State) schedule(c *Schedule) {
	o := s.held(c.Key)
	o.FollowUps = append(slices.Clip(o.FollowUps), c.FollowUp)
	s.bytes += FollowUpsWeight(c.FollowUp)
	s.count(c.FollowUp, 1)
	if s.observer != nil {
		s.observer.Added(o, c.FollowUp)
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
	s.count(f, -1)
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
	for _, f := range o.FollowUps {
		s.count(f, 1)
		if s.observer != nil {
			s.observer.Added(o, f)
		}
	}
}

// followUpsLeft counts those of an object that has been removed.
func (s *State) followUpsLeft(o *object.Object) {
	for _, f := range o.FollowUps {
		s.count(f, -1)
		if s.observer != nil {
			s.observer.Left(f)
		}
	}
}
