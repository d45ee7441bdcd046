package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

// firstRetry is how long a request goes unanswered before it is sent again. It leaves some time after its
// window has seen answers that waited in a queue, and then hears that some other shelf has a new leader.
func firstRetry(wait, idle time.Duration) time.Duration {
	const tick, network = 10 * time.Millisecond, 20 * time.Millisecond
	e := &env.Env{Now: time.Minute}
	requests := newTracker(e, nil, 0)
	w := requests.windows.of(1, plainLane, object.Normal)
	for range 50 {
		w.Heard(network+wait, wait, e.Now)
	}
	for end := e.Now + idle; e.Now < end; e.Now += tick {
		requests.tick()
	}
	left := e.Now
	r := requests.startAt(requests.windows.enter(w, admission.Claim{}), nil, span{left, left + time.Minute}, func(*request) {}, nil)
	requests.hurry(2)
	for r.sends == 1 {
		e.Now += tick
		requests.tick()
	}
	return e.Now - left
}

func TestNewsOfALeaderHastensRetriesUnlessTheyWaitInAQueue(t *testing.T) {
	if after := firstRetry(0, 0); after != inTransit {
		t.Errorf("with no queue, the retry came after %v", after)
	}
	if after := firstRetry(admission.Target, 0); after < 4*admission.Target {
		t.Errorf("behind a queue, the retry came after %v", after)
	}
}

func TestAQueueThatIsLongGoneDelaysNoRetry(t *testing.T) {
	if after := firstRetry(time.Second, time.Minute); after > 3*time.Second {
		t.Errorf("the retry came after %v", after)
	}
}
