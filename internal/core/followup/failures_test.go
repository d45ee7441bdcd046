package followup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

func (s stage) list(state node.FollowUpState) node.FollowUpPage {
	return s.FollowUps("seoul-3", node.FollowUpQuery{State: state, Limit: 1000})
}

func (s stage) expectCounts(want wire.FollowUpCounts) {
	s.T.Helper()
	if page := s.list(wire.Pending); page.Counts != want || len(page.Unanswered) > 0 {
		s.T.Fatalf("the counts are %+v without the shelves %v, want %+v", page.Counts, page.Unanswered, want)
	}
}

func (s stage) step(found node.Carried, action object.Action) object.Status {
	answer, done := s.NewPending()
	s.Step(s.Machine("frankfurt-1"), found, action, done)
	s.Await("an answer", func() bool { return answer.Answered })
	return answer.Outcome.Status
}

func TestACallThatSaysNoIsDoneAndOneWithAnErrorStays(t *testing.T) {
	run(t, func(s stage) {
		maker, key := s.Create("osaka-2"), s.Create("tokyo-2")
		s.plan("osaka-2", plan{Call: "jobs.decline", Write: keys(key)}, maker)
		s.plan("osaka-2", plan{Call: "jobs.crash", Write: keys(key), Times: 2}, maker)
		s.Advance(2 * time.Second)
		s.Holder(key).Kill()
		s.Advance(5 * time.Second)
		s.expectCounts(wire.FollowUpCounts{Failed: 2})
		s.Expect("seoul-3", key, "0")

		failed := s.list(wire.Failed).Found
		if progress := failed[0].FollowUp.Progress; progress.Tries != 1 || !strings.Contains(progress.Error, "division by zero") {
			s.T.Errorf("it is listed with %+v", progress)
		}
		s.Deploy("seoul-1", "jobs", strings.Replace(source, "1 // 0", "objects[0].value + 7", 1))
		if s.step(failed[0], object.RetryFollowUp) != object.Succeeded || s.step(failed[1], object.DropFollowUp) != object.Succeeded {
			s.T.Fatal("the operator is turned down")
		}
		s.Advance(2 * time.Second)
		s.Expect("seoul-3", key, "7")
		s.expectCounts(wire.FollowUpCounts{})
		if status := s.step(failed[0], object.RetryFollowUp); status != object.ConditionFailed {
			s.T.Errorf("a retry of one that is done ends with status %d", status)
		}
	})
}

func TestACallWaitsALittleForItsProcedureAndThenFails(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.plan("osaka-2", plan{Call: "soon.count", Write: keys(key)}, key)
		s.plan("osaka-2", plan{Call: "never.count", Write: keys(key)}, key)
		s.MustPut("osaka-2", key, "0")
		s.Advance(6 * time.Second)
		s.expectCounts(wire.FollowUpCounts{Pending: 2, Late: 2})
		s.Deploy("seoul-1", "soon", source)
		s.Advance(15 * time.Second)
		s.Expect("seoul-3", key, "1")
		s.expectCounts(wire.FollowUpCounts{Failed: 1})
	})
}

func TestCallsThatMultiplyDieOutAndARecurringJobDoesNot(t *testing.T) {
	run(t, func(s stage) {
		maker, bomb, job := s.Create("osaka-2"), s.Create("osaka-2"), s.Create("osaka-2")
		s.plan("osaka-2", plan{Call: "jobs.fork", Write: keys(bomb), Args: []int{0, 0}}, maker)
		s.plan("osaka-2", plan{Call: "jobs.recur", Write: keys(job)}, maker)
		s.Advance(20 * time.Second)
		s.Expect("seoul-3", bomb, "1023")
		if counts := s.list(wire.Failed).Counts; counts.Failed != object.FullAllowance || s.number(job) < 18 {
			s.T.Errorf("the counts are %+v, and the job has done its work %d times", counts, s.number(job))
		}
	})
}

func TestAListingHasEachFollowUpOnceAndInOrder(t *testing.T) {
	run(t, func(s stage) {
		want := 0
		for i, at := range []string{"osaka-1", "osaka-2", "tokyo-1", "virginia-3"} {
			key := s.Create(at)
			for n := range 1 + 2*i {
				s.plan(at, plan{In: float64(1000 + n), Write: keys(key), Times: 1 + 7*n}, key)
				want += 1 + 7*n
			}
		}
		s.Advance(time.Second)
		query, listed := node.FollowUpQuery{Limit: 30}, 0
		for more := true; more; {
			page := s.FollowUps("seoul-2", query)
			for _, found := range page.Found {
				if found.FollowUp.ID.Compare(query.After) <= 0 {
					s.T.Fatalf("%v comes after %v", found.FollowUp.ID, query.After)
				}
				query.After = found.FollowUp.ID
				listed++
			}
			more = page.More
		}
		s.expectCounts(wire.FollowUpCounts{Pending: want})
		if late := s.list(wire.Late).Found; listed != want || len(late) > 0 {
			s.T.Errorf("%d of %d are listed, and %d as late", listed, want, len(late))
		}
		if page := s.List("seoul-2", node.Query{Limit: 5}); len(page.Keys) != 4 || page.Next != "" {
			s.T.Errorf("the stubs that carry them show in a listing of keys: %+v", page)
		}
	})
}

func TestAListingKeepsItsDeadlineThoughItsProxyWasPaused(t *testing.T) {
	run(t, func(s stage) {
		const timeout = 2 * time.Second
		key := s.Create("osaka-1")
		s.plan("osaka-1", plan{In: 1000, Write: keys(key), Times: 2}, key)
		// One shelf holds up the first step, and the one that has more is silent in the second.
		story.Intercept(s.Stage, func(m story.Sent[*wire.FollowUpsRequest]) bool {
			return m.Message.To == s.Shelf("tokyo-1") || m.Message.Query.Limit > 1
		})
		origin := s.Machine("osaka-2")
		var page *node.FollowUpPage
		origin.FollowUps(node.FollowUpQuery{Limit: 10}, timeout, func(p node.FollowUpPage) { page = &p })
		s.Advance(timeout / 4)
		origin.Pause()
		s.Advance(timeout)
		origin.Resume()
		s.Advance(timeout / 8)
		if page == nil || len(page.Found) != 1 || !page.More {
			s.T.Errorf("after its deadline, the page is %+v", page)
		}
	})
}

func TestAPauseDoesNotOutlastClocksThatWereAhead(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		s.plan("osaka-2", plan{Call: "soon.count", Write: keys(key)}, key)
		s.MustPut("osaka-2", key, "0")
		for _, wrongBy := range []time.Duration{24 * time.Hour, 0} {
			for _, m := range s.Machines() {
				m.SetWallError(wrongBy)
			}
			s.Advance(2 * time.Second)
		}
		s.Deploy("seoul-1", "soon", source)
		s.Advance(15 * time.Second)
		s.Expect("seoul-3", key, "1")
	})
}

// Clocks that were wrong can shut an object to new IDs. Old IDs show the same, and are easier to come by.
func TestAFollowUpCanBeDroppedThoughItsCarrierFindsTheIDTooOld(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		old := s.NewID()
		s.plan("osaka-2", plan{Call: "jobs.crash", Write: keys(key)}, key)
		s.Advance(7 * time.Minute)
		s.MustPut("osaka-2", key, "1")
		found := s.list(wire.Failed).Found[0]
		for _, want := range []struct {
			action object.Action
			status object.Status
		}{{object.RetryFollowUp, object.TooOld}, {object.DropFollowUp, object.Succeeded}} {
			answer, done := s.NewPending()
			s.StepWithID(s.Machine("osaka-1"), old, found, want.action, done)
			s.Await("an answer", func() bool { return answer.Answered })
			if answer.Outcome.Status != want.status {
				s.T.Errorf("action %d ends with status %d, want %d", want.action, answer.Outcome.Status, want.status)
			}
		}
		s.expectCounts(wire.FollowUpCounts{})
	})
}
