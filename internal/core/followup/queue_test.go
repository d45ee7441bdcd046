package followup_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// Both calls are of one procedure, as are the timers of all holds in a shop.
func TestCallsForAnOverloadedObjectHoldUpNoCallForAnother(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, trouble := range map[string]func(stage){
		"a full holder":              func(s stage) { s.reportFull("osaka-2", longestWait) },
		"a shelf that cannot commit": func(s stage) { s.Stall("virginia-2") },
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(base *story.Stage) {
				s := stage{base}
				s.Deploy("osaka-1", "jobs", source)
				maker, quiet, far := s.Create("osaka-2"), s.Create("osaka-2"), s.Create("virginia-2")
				due := s.Now() + 30*time.Second
				in := func() float64 { return (due - s.Now()).Seconds() }
				for range 10240 / object.MaxFollowUps {
					s.plan("osaka-2", plan{In: in(), Call: "jobs.stamp", Write: keys(far), Times: object.MaxFollowUps}, maker)
				}
				f := s.plan("osaka-2", plan{In: in() + 1, Call: "jobs.stamp", Write: keys(quiet)}, maker)
				s.Advance(due - s.Now() - time.Second)
				trouble(s)
				stamp := func() int {
					n, _ := strconv.Atoi(string(s.Succeeded(s.Get("osaka-2", quiet)).Outcome.Got[0].JSON))
					return n
				}
				for range 120 {
					if s.Advance(time.Second); stamp() != 0 {
						break
					}
				}
				// At 5,000 a second, the whole wave has been started after 2 s.
				if late := object.Millis(stamp()) - f.Due(); late < 0 || late > followup.LateAfter {
					t.Errorf("the call on a quiet object of a healthy shelf has run %d ms after its time", late)
				}
			})
		})
	}
}

// The way out of the cluster is blocked, so that every try takes its whole 15 s.
func TestEndpointsThatHangHoldUpNoCall(t *testing.T) {
	story.Run(t, func(base *story.Stage) {
		s := stage{base}
		s.Deploy("osaka-1", "jobs", source+`
def announce(objects, args, ctx):
    for n in range(32):
        ctx.send("partner-%d" % n, args)
`)
		s.Endpoint = func(*sim.Machine, followup.Delivery) (bool, followup.Result, time.Duration) {
			return false, followup.Result{Error: "no answer"}, 15 * time.Second
		}
		maker, other := s.Create("osaka-2"), s.Create("osaka-2")
		for range 100 {
			s.Succeeded(s.Do("osaka-2", s.Call("jobs", "announce", keys(maker), nil, nil)))
		}
		f := s.plan("osaka-2", plan{Call: "jobs.stamp", Write: keys(other)}, maker)
		s.Advance(40 * time.Second)
		if late := object.Millis(s.number(other)) - f.Due(); late < 0 || late > 1000 {
			t.Errorf("a call for 0 seconds later has run %d ms after its time", late)
		}
	})
}
