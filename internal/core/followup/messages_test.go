package followup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
)

// try is one that the endpoint has seen.
type try struct {
	id   object.OpID
	from *sim.Machine
	at   time.Duration
}

// receive has the endpoint answer every try alike, after some time.
func (s stage) receive(result followup.Result, after time.Duration) *[]try {
	var tries []try
	s.Endpoint = func(from *sim.Machine, d followup.Delivery) (bool, followup.Result, time.Duration) {
		tries = append(tries, try{d.ID, from, s.Now()})
		return result.Error == "", result, after
	}
	return &tries
}

func (s stage) tell(key object.Key, endpoint string) *object.Operation {
	return s.Call("jobs", "tell", keys(key), nil, []byte(`"`+endpoint+`"`))
}

func TestAMessageLeavesOnlyAfterItsCommit(t *testing.T) {
	run(t, func(s stage) {
		key, tries := s.Create("osaka-2"), s.receive(followup.Result{}, time.Millisecond)
		resume := s.Stall("osaka-2")
		told := s.Submit("osaka-2", s.tell(key, "warehouse"))
		s.Advance(400 * time.Millisecond)
		if len(*tries) > 0 {
			s.T.Fatal("the message has left, and its operation may yet be lost")
		}
		resume()
		s.Finish(told)
		s.Advance(3 * time.Second)
		if len(*tries) != 1 {
			s.T.Errorf("the tries are %v", *tries)
		}
		s.expectCounts(wire.FollowUpCounts{})
	})
}

func TestTheNextHolderSendsAMessageAgainUnderItsID(t *testing.T) {
	run(t, func(s stage) {
		key, tries := s.Create("osaka-2"), s.receive(followup.Result{}, time.Second)
		id := s.Succeeded(s.Do("osaka-2", s.tell(key, "warehouse"))).Outcome.FollowUps[0].ID
		s.Await("a try", func() bool { return len(*tries) > 0 })
		(*tries)[0].from.Kill()
		s.Advance(5 * time.Second)
		if len(*tries) != 2 || (*tries)[0].id != id || (*tries)[1].id != id {
			s.T.Errorf("the tries are %v, and the message is %v", *tries, id)
		}
		s.expectCounts(wire.FollowUpCounts{})
	})
}

func TestTriesAtAMessageGrowApartUntilItsEndpointIsGone(t *testing.T) {
	run(t, func(s stage) {
		key, tries := s.Create("osaka-2"), s.receive(followup.Result{Error: "down"}, time.Millisecond)
		s.Succeeded(s.Do("osaka-2", s.tell(key, "warehouse")))
		s.Await("five tries", func() bool { return len(*tries) == 5 })
		for i, want := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second} {
			if gap := (*tries)[i+1].at - (*tries)[i].at; gap < want*9/10 || gap > want*3/2 {
				s.T.Errorf("try %d comes %v after the last, want about %v", i+2, gap, want)
			}
		}
		s.expectCounts(wire.FollowUpCounts{Pending: 1, Late: 1})
		tries = s.receive(followup.Result{Error: "gone", Final: true}, time.Millisecond)
		s.step(s.list(wire.Late).Found[0], object.RetryFollowUp)
		s.Advance(5 * time.Second)
		s.expectCounts(wire.FollowUpCounts{Failed: 1})
		if len(*tries) != 1 {
			s.T.Errorf("the further tries are %v", *tries)
		}
	})
}

func TestAnEndpointThatHangsGetsFewTriesAndHoldsUpNoOther(t *testing.T) {
	run(t, func(s stage) {
		key, tries := s.Create("osaka-2"), map[string]int{}
		s.Endpoint = func(_ *sim.Machine, d followup.Delivery) (bool, followup.Result, time.Duration) {
			tries[d.Message.Endpoint]++
			return true, followup.Result{}, time.Hour
		}
		for range 100 {
			s.Submit("osaka-2", s.tell(key, "hangs"))
		}
		s.Advance(2 * time.Second)
		s.Succeeded(s.Do("osaka-2", s.tell(key, "well")))
		s.Advance(100 * time.Millisecond)
		if tries["hangs"] != 64 || tries["well"] != 1 {
			s.T.Errorf("the tries are %v", tries)
		}
	})
}

func TestOneStubCarriesManyMessagesInTurnAndIsReclaimedInTheEnd(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		for range 20 {
			s.Succeeded(s.Do("osaka-2", s.tell(key, "warehouse")))
			s.Advance(10 * time.Millisecond)
		}
		objects := func() int { return s.Machine("osaka-2").Core().Stats().Objects }
		if objects() > 3 {
			s.T.Errorf("the shelf has %d objects", objects())
		}
		s.Await("the stubs to go", func() bool { return objects() == 1 })
	})
}

// With so many endpoints, each has 4 connections.
func TestAMessageThatIsDroppedWhileItWaitsForAConnectionNeverLeaves(t *testing.T) {
	run(t, func(s stage) {
		for i := range atlas.MaxEndpoints {
			s.Command("osaka-1", atlas.Command{PutEndpoint: &atlas.EndpointChange{Name: fmt.Sprint("e", i), Secret: []byte("secret")}})
		}
		key, tries := s.Create("osaka-2"), s.receive(followup.Result{}, 10*time.Second)
		for range 10 {
			s.Succeeded(s.Do("osaka-2", s.tell(key, "e0")))
		}
		s.Advance(time.Second)
		for _, f := range s.list(wire.Pending).Found[:8] {
			s.step(f, object.DropFollowUp)
		}
		before := len(*tries)
		s.Advance(30 * time.Second)
		if before != 4 || len(*tries) != 6 {
			s.T.Errorf("%d tries left at once, and %d in all; want 4, and then the 2 that were not dropped", before, len(*tries))
		}
		s.expectCounts(wire.FollowUpCounts{})
	})
}

func TestALongPauseThatAnEndpointAsksForIsKept(t *testing.T) {
	run(t, func(s stage) {
		key, tries := s.Create("osaka-2"), s.receive(followup.Result{Error: "closed", RetryAfter: 48 * time.Hour}, time.Millisecond)
		s.Succeeded(s.Do("osaka-2", s.tell(key, "warehouse")))
		s.Advance(5 * time.Second)
		(*tries)[0].from.Kill()
		s.Advance(10 * time.Second)
		if len(*tries) != 1 {
			s.T.Fatalf("there have been %d tries", len(*tries))
		}
		wait := s.list(wire.Pending).Found[0].FollowUp.Progress.RetryAt - s.Wall()
		if time.Duration(wait)*time.Millisecond < 47*time.Hour {
			s.T.Errorf("the next try is in %d ms", wait)
		}
	})
}
