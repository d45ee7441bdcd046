package admit

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Clients that come back as soon as they are refused would otherwise keep the oldest from ever being told.
func TestAFloodHoldsNoRefusalBackForEver(t *testing.T) {
	const poll, crowd = 50 * time.Millisecond, 2000
	v := &visitors{t: t}
	v.arrive(object.Low, crowd)
	for v.now < 4*DefaultTimeout {
		v.poll(poll)
		v.arrive(object.Low, 2*refusalsPerPoll)
	}
	if first := slices.Index(v.told[:crowd], false); first >= 0 {
		t.Errorf("after %v, request %d is still untold", v.now, first)
	}
}

// A crowd comes a little faster than it can be refused, for a minute. Each request has the default timeout.
func TestAFloodHoldsNoRefusalBackPastItsTimeout(t *testing.T) {
	const poll = 50 * time.Millisecond
	v := &visitors{t: t}
	var came []time.Duration
	for v.now < time.Minute {
		v.arrive(object.Low, refusalsPerPoll*5/4)
		for len(came) < len(v.told) {
			came = append(came, v.now)
		}
		v.poll(poll)
	}
	late, longest := 0, time.Duration(0)
	for request, told := range v.told {
		if waited := v.now - came[request]; !told && waited > DefaultTimeout+time.Second {
			late++
			longest = max(longest, waited)
		}
	}
	if late > 0 {
		t.Errorf("%d requests with a timeout of %v are still unanswered after it, the oldest after %v", late, DefaultTimeout, longest)
	}
}

// A proxy has a third of a core. Reading and refusing a crowd then makes every poll too long, whatever the quotas are.
func TestACrowdThatMustBeRefusedLeavesMostOfTheTimeForWork(t *testing.T) {
	const reading, answering, work, round = 45 * time.Microsecond, 75 * time.Microsecond, 1050 * time.Microsecond, 10 * time.Millisecond
	for _, priority := range []object.Priority{object.Normal, Unverified} {
		for _, perSecond := range []float64{1700, 4300} { // twice and five times its capacity
			v := &visitors{t: t, now: time.Hour}
			var useful time.Duration
			for took := round; v.now < time.Hour+10*time.Second; v.poll(took) {
				came := int(perSecond * took.Seconds())
				v.arrive(priority, came)
				useful += time.Duration(len(v.started)) * (reading + work + answering)
				took = round + time.Duration(came)*reading + time.Duration(len(v.started))*(work+answering) + time.Duration(len(v.refused))*answering
			}
			if useful < 5*time.Second {
				t.Errorf("offered %v a second at entrance %d, it works for %v of ten seconds", perSecond, priority, useful)
			}
		}
	}
}

func TestTheStartsThatACrowdEarnsGoToTheHighestPriorityThatWaits(t *testing.T) {
	v := &visitors{t: t, now: time.Hour}
	for range 50 {
		v.arrive(object.Normal, refusalsPerPoll/2)
		v.arrive(Unverified, refusalsPerPoll/2)
		v.poll(60 * time.Millisecond)
	}
	if known, unknown := v.doorway.entrances[object.Normal].quota(), v.doorway.entrances[Unverified].quota(); known < PerPoll || unknown != fewestPerPoll {
		t.Errorf("verified writes have a quota of %v, and unverified requests one of %v", known, unknown)
	}
}
