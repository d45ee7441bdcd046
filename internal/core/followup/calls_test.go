package followup_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestACallRunsAtItsTimeAndNotBefore(t *testing.T) {
	run(t, func(s stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		f := s.plan("frankfurt-2", plan{In: 10, Call: "jobs.stamp", Write: keys(cart, block)}, cart, block)
		if planned := object.Millis(s.number(cart)); f.Due() != planned+10_000 {
			s.T.Fatalf("it was planned at %d, and is due at %d", planned, f.Due())
		}
		s.Advance(8 * time.Second)
		s.Expect("seoul-3", block, "0")
		s.Advance(3 * time.Second)
		if late := object.Millis(s.number(block)) - f.Due(); late < 0 || late > 600 {
			s.T.Errorf("it ran %d ms after its time", late)
		}
	})
}

func TestARejectedOperationSchedulesNothing(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		outcome := s.Do("osaka-2", s.planOp(plan{Write: keys(key), Regret: true}, key)).Outcome
		if outcome.Status != object.Rejected || outcome.Error {
			s.T.Fatalf("the outcome is %+v", outcome)
		}
		s.Advance(2 * time.Second)
		s.Expect("seoul-3", key, "0")
	})
}

func TestACallRunsOnceLongAfterReceiptsHaveExpired(t *testing.T) {
	run(t, func(s stage) {
		maker, counter := s.Create("osaka-2"), s.Create("virginia-1")
		attempts := story.Watch(s.Stage, func(m story.Sent[*wire.OpRequest]) bool { return m.Message.Op.RunsFollowUp() })
		s.plan("osaka-2", plan{In: 1, Write: keys(counter)}, maker)
		s.Advance(40 * time.Second)
		attempts.End()
		s.repeat(attempts)
		s.Advance(3 * time.Second)
		s.Expect("seoul-3", counter, "1")
	}, story.ReceiptsFor(10*time.Second))
}

func TestNeitherObjectMovesForACallThatNamesOnlyAnother(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		here, there := s.Create("virginia-2"), s.Create("osaka-2")
		moved := story.Watch(base, func(m story.Sent[*wire.Parcel]) bool { return story.Carries(here)(m) || story.Carries(there)(m) })
		for n := range 40 {
			s.plan("virginia-2", plan{Write: keys(there)}, here)
			s.Advance(400 * time.Millisecond)
			s.Expect("osaka-2", there, strconv.Itoa(n+1))
		}
		if moved.Any() {
			t.Errorf("%v moved", moved.Seen[0].Message.Parcel.Keys())
		}
	})
}

func TestWhatACallCreatesIsBornInTheRegionOfItsKey(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, unused, stub, retried := s.Create("osaka-2"), s.UnusedKey("virginia-2"), s.UnusedKey("virginia-2"), s.UnusedKey("virginia-2")
		s.Do("virginia-3", s.Call("jobs", "decline", keys(stub), nil, nil))
		s.Do("virginia-3", s.Call("jobs", "decline", keys(retried), nil, nil))
		// A retry carries nothing, and so has to choose where its objects meet.
		story.Intercept(base, func(m story.Sent[*wire.OpRequest]) bool {
			return m.Message.Op.RunsFollowUp() && m.Message.Op.Keys[0] == retried && !m.Message.Route.Retry
		})
		for _, made := range keys(unused, stub, retried) {
			s.plan("osaka-2", plan{Write: keys(made)}, maker)
			s.Advance(3 * time.Second)
			s.Expect("seoul-3", made, "1")
			if holder := s.Holder(made); holder.Region != "virginia" {
				t.Errorf("%s is at %s", made, holder)
			}
		}
	})
}

func TestACallOutlivesItsCarriersMoveDeletionAndHolder(t *testing.T) {
	run(t, func(s stage) {
		cart, counter := s.Create("osaka-2"), s.Create("seoul-2")
		s.plan("osaka-2", plan{In: 40, Write: keys(cart, counter)}, cart)
		s.MustPut("tokyo-2", cart, "5")
		holder := s.Holder(cart)
		s.MustPut("tokyo-2", cart, "")
		holder.Kill()
		s.Advance(45 * time.Second)
		s.Expect("seoul-3", cart, "1")
		s.Expect("seoul-3", counter, "1")
	}, story.ReceiptsFor(10*time.Second))
}

func TestALateAttemptDoesNotRunACallThatHasFailed(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, key := s.Create("osaka-2"), s.Create("osaka-3")
		attempts := story.Watch(base, func(m story.Sent[*wire.OpRequest]) bool { return m.Message.Op.RunsFollowUp() })
		s.plan("osaka-2", plan{Call: "jobs.crash", Write: keys(key)}, maker)
		s.Advance(time.Second)
		s.Deploy("osaka-1", "jobs", strings.Replace(source, "1 // 0", "7", 1))
		attempts.End()
		s.repeat(attempts)
		s.Advance(3 * time.Second)
		s.Expect("seoul-3", key, "0")
	})
}

func TestACallWaitsForTheClocksOfTheShelfWhereItRuns(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, key := s.Create("osaka-2"), s.Create("virginia-2")
		f := s.plan("osaka-2", plan{In: 3, Call: "jobs.stamp", Write: keys(key)}, maker)
		for _, m := range append(s.In("osaka"), s.In("tokyo")...) {
			m.SetWallError(700 * time.Millisecond)
		}
		s.Advance(5 * time.Second)
		if ran := object.Millis(s.number(key)); ran < f.Due() {
			t.Errorf("it has run at %d, and is due at %d", ran, f.Due())
		}
	})
}

// A call that is due stays in its queue when its carrier leaves. Here it is being put off behind others
// that are stuck, and its carrier is back, under earlier clocks, before its turn comes.
func TestACallRunsThoughClocksStepBackWhileItsCarrierIsAway(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source)
		maker, cart, far := s.Create("osaka-2"), s.Create("osaka-2"), s.Create("virginia-2")
		s.plan("osaka-2", plan{In: 1, Write: keys(far)}, maker)
		s.plan("osaka-2", plan{In: 2.8, Write: keys(far), Times: 4}, maker)
		f := s.plan("osaka-2", plan{In: 3, Write: keys(cart, far)}, cart)
		reconnect := story.Intercept(base, func(m story.Sent[wire.KeyRouted]) bool { return m.To.Name == "virginia-2" }).End
		s.Advance(time.Duration(f.Due()-s.Wall())*time.Millisecond + 10*time.Millisecond)

		left := story.Watch(base, story.Carries(cart))
		away := s.Submit("tokyo-2", s.WriteOp(cart, "10"))
		s.Await("the cart's parcel", left.Any)
		for _, m := range s.Machines() {
			m.SetWallError(-3 * time.Second)
		}
		s.Finish(away)
		s.MustPut("osaka-2", cart, "20")

		s.Advance(15 * time.Second)
		reconnect()
		s.Advance(15 * time.Second)
		s.Expect("seoul-3", cart, "21")
	}, story.Pull)
}

// Here the call is put off because its shelf's holder has yet to hear of its code. So it waits by the
// monotonic clock, and its turn comes when its carrier is back and it is no longer due.
func TestACallThatWasPutOffRunsThoughClocksStepBackWhileItsCarrierIsAway(t *testing.T) {
	const ms = time.Millisecond
	for _, leavesAfter := range []time.Duration{0, 10 * ms, 50 * ms, 300 * ms, 400 * ms} { // the carrier's trip takes nearly as long as the call waits
		t.Run(leavesAfter.String(), func(t *testing.T) { stepBackWhileAway(t, leavesAfter) })
	}
}

func stepBackWhileAway(t *testing.T, leavesAfter time.Duration) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		machines := s.In("osaka")
		home := machines[slices.IndexFunc(machines, func(m *sim.Machine) bool { return !slices.Contains(s.Atlas().Voters, m.ID()) })]
		cart, far := s.Create("tokyo-2"), s.Create("virginia-2")
		inform := s.Watch(func(_, to *sim.Machine, m wire.Message) bool {
			_, isAtlas := m.(atlas.Update)
			return !isAtlas || to != home
		})
		s.Machine("tokyo-2").Command(atlas.Command{Deploy: &atlas.Module{Name: "jobs", Source: source}}, sim.Timeout, func(node.CommandResult) {})
		s.Await("the deploy", func() bool { return s.Machine("tokyo-2").SavedAtlas().Module("jobs") != nil })
		f := s.plan("tokyo-2", plan{In: 1, Write: keys(cart, far)}, cart)
		s.MustPut(home.Name, cart, "5")
		reconnect := story.Intercept(base, func(m story.Sent[wire.KeyRouted]) bool { return m.To.Name == "virginia-2" }).End
		attempts := story.Intercept(base, func(m story.Sent[*wire.OpRequest]) bool { return m.Message.Op.RunsFollowUp() })
		s.Advance(time.Duration(f.Due()-s.Wall())*time.Millisecond + leavesAfter)

		left := story.Watch(base, story.Carries(cart))
		away := s.Submit("tokyo-2", s.WriteOp(cart, "10"))
		s.Await("the cart's parcel", left.Any)
		for _, m := range s.Machines() {
			m.SetWallError(-3 * time.Second)
		}
		s.Finish(away)
		s.MustPut(home.Name, cart, "20")
		if attempts.Any() {
			t.Fatal("the call was not put off")
		}
		inform()

		// The attempt's requests are lost, or they would take the cart to a shelf that schedules the call anew.
		moved := story.Watch(base, story.Carries(cart))
		s.Advance(15 * time.Second)
		if moved.Any() {
			t.Fatal("the cart has left again")
		}
		attempts.End()
		reconnect()
		s.Advance(15 * time.Second)
		s.Expect("seoul-3", cart, "21")
	}, story.Pull)
}

// repeat has requests arrive again, without the numbers by which they would be known for copies.
func (s stage) repeat(requests *story.Tap[*wire.OpRequest]) {
	for _, late := range requests.Seen {
		again := late.Message.Copy()
		again.Routing().Serial = 0
		s.Inject(late.From, late.To, again)
	}
}
