package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestARequestEndsExactlyOnce(t *testing.T) {
	e := &env.Env{Now: time.Minute}
	requests, ends := newTracker(e, nil, 0), map[string]int{}
	start := func(name string) *request {
		return requests.start(nil, time.Second, func(*request) {}, func(wire.Message) bool {
			ends[name]++
			return true
		})
	}
	answered, silent := start("answered"), start("silent")
	requests.Hear(answered.id, &wire.Answer{})
	requests.Hear(answered.id, &wire.Answer{})
	e.Now += time.Second
	requests.tick()
	requests.Hear(silent.id, &wire.Answer{})
	if ends["answered"] != 1 || ends["silent"] != 1 || requests.Pending() != 0 {
		t.Errorf("they ended %v times, and %d are pending", ends, requests.Pending())
	}
}

func TestARequestIsNotSentAgainWhileItsHoldersQueueHasGrown(t *testing.T) {
	e := &env.Env{Now: time.Minute}
	requests := newTracker(e, nil, 0)
	w := requests.windows.of(1, plainLane, object.Normal)
	requests.startAt(requests.windows.enter(w, admission.Claim{}), nil, span{e.Now, e.Now + time.Hour}, func(*request) {}, nil)
	for range 100 {
		w.Heard(resendAfter/2, resendAfter/2, e.Now)
	}
	for _, want := range []uint64{0, 1} {
		e.Now += 2 * resendAfter
		requests.resend()
		if requests.Resends != want {
			t.Errorf("after %v it was sent again %d times", e.Now-time.Minute, requests.Resends)
		}
	}
}

func TestUnexplainedSilenceIsRetriedWithinTheBudgetAndInTurn(t *testing.T) {
	const count = 2 * maxRetryBudget
	e := &env.Env{Now: time.Minute}
	requests := newTracker(e, nil, 0)
	for range count {
		requests.start(nil, time.Hour, func(*request) {}, nil)
	}
	e.Now += resendAfter
	requests.tick()
	if requests.Resends != maxRetryBudget {
		t.Fatalf("%d were retried at once", requests.Resends)
	}
	for requests.Resends < count {
		e.Now += time.Second / retriesPerSecond
		requests.tick()
	}
	if last := requests.order[count-1]; last.sends != 2 {
		t.Errorf("after as many retries as requests, the last was sent %d times", last.sends)
	}
}
