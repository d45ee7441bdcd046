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
