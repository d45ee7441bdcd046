package followup_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// flood sends messages to an endpoint until there are enough or it is refused, and returns how many it has sent.
func (s stage) flood(key object.Key, endpoint string, enough int) (sent int, refusal string) {
	for ; sent < enough; sent += object.MaxFollowUps {
		if outcome := s.Do("osaka-2", s.Call("jobs", "flood", keys(key), nil, []byte(`"`+endpoint+`"`))).Outcome; outcome.Status != object.Succeeded {
			return sent, outcome.Detail
		}
	}
	return sent, ""
}

func (s stage) hangEndpoints() { s.receive(followup.Result{Error: "down"}, time.Hour) }

var forGone = node.FollowUpChoice{State: wire.Pending, For: "gone"}

func TestAnEndpointThatIsDownStopsOnlyTheCallsThatSendToIt(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.hangEndpoints()
		s.Machine("osaka-2").SetMemory(32 << 20)
		s.Advance(time.Second)
		sent, refusal := s.flood(key, "gone", 50_000)
		if refusal != followup.EndpointFull {
			s.T.Fatalf("after %d messages the refusal is %q", sent, refusal)
		}
		s.Succeeded(s.Do("osaka-2", s.tell(key, "warehouse")))
		s.plan("osaka-2", plan{In: 1000, Write: keys(key), Times: 64}, s.Create("osaka-2"))

		if dropped := s.DropFollowUps("tokyo-1", forGone); dropped.Count != sent || dropped.Unfinished != nil {
			s.T.Errorf("of %d, dropped are %+v", sent, dropped)
		}
		if counts := s.list(wire.Pending).Counts; counts.Pending != 1+64 {
			s.T.Errorf("left are %+v", counts)
		}
		s.Succeeded(s.Do("osaka-2", s.tell(key, "gone")))
	})
}

func TestABulkDropGoesOnAtTheNextHolder(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.hangEndpoints()
		s.flood(key, "gone", 9000)
		steps := story.Watch(s.Stage, func(m story.Sent[*wire.DropResponse]) bool { return m.Message.Dropped > 0 })
		var dropped *node.Dropped
		s.Machine("tokyo-1").DropFollowUps(forGone, 10*time.Second, func(d node.Dropped) { dropped = &d })
		s.Await("the first step", func() bool { return len(steps.Seen) > 0 })
		s.Machine("osaka-2").Kill()
		s.Await("the answer", func() bool { return dropped != nil })
		if dropped.Status != object.Succeeded || dropped.Unfinished != nil {
			s.T.Errorf("the answer is %+v", dropped)
		}
		s.expectCounts(wire.FollowUpCounts{})
	})
}

func TestALateCopyOfABulkDropTakesNoNewMessage(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.hangEndpoints()
		s.flood(key, "gone", 1)
		requests := story.Watch(s.Stage, story.All[*wire.DropRequest])
		s.DropFollowUps("tokyo-1", forGone)
		s.Succeeded(s.Do("osaka-2", s.tell(key, "gone")))
		requests.Deliver(s.Stage)
		s.Advance(time.Second)
		s.expectCounts(wire.FollowUpCounts{Pending: 1})
	})
}

func TestABulkDropNamesAShelfThatDoesNotAnswer(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.plan("osaka-2", plan{In: 1000, Write: keys(key)}, key)
		s.plan("osaka-2", plan{In: 1000, Call: "jobs.stamp", Write: keys(key)}, key)
		story.Intercept(s.Stage, func(m story.Sent[*wire.DropRequest]) bool { return m.Message.To == s.Shelf("seoul-1") })
		dropped := s.DropFollowUps("tokyo-1", node.FollowUpChoice{For: "jobs.stamp"})
		if dropped.Count != 1 || len(dropped.Unfinished) != 1 || dropped.Unfinished[0] != s.Shelf("seoul-1") {
			s.T.Errorf("the answer is %+v", dropped)
		}
	})
}

func TestABulkDropOfFailedOnesSparesOneWhoseRetryHasYetToCommit(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.receive(followup.Result{Error: "gone", Final: true}, time.Millisecond)
		s.Succeeded(s.Do("osaka-2", s.tell(key, "gone")))
		s.Advance(time.Second)
		s.hangEndpoints()
		failed := s.list(wire.Failed).Found[0]
		naming := story.Intercept(s.Stage, func(m story.Sent[*wire.DropRequest]) bool { return len(m.Message.IDs) > 0 })
		s.Machine("osaka-1").DropFollowUps(node.FollowUpChoice{State: wire.Failed}, 2*time.Second, func(node.Dropped) {})
		s.Await("the step that names it", func() bool { return len(naming.Seen) > 0 })
		naming.End()
		s.Step(s.Machine("osaka-2"), failed, object.RetryFollowUp, func(node.Answer) {})
		s.Advance(2 * time.Millisecond)
		naming.Deliver(s.Stage)
		s.Advance(time.Second)
		s.expectCounts(wire.FollowUpCounts{Pending: 1})
	})
}
