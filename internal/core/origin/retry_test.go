package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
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

// burst is requests that have left together through one window.
type burst struct {
	*tracker
	window *window
	sent   []*request
}

func newBurst(size int) *burst {
	e := &env.Env{Now: time.Minute}
	b := &burst{tracker: newTracker(e, nil, 0)}
	b.window = b.windows.of(1, plainLane, object.Normal)
	for range size {
		p := b.windows.enter(b.window, admission.Claim{})
		b.sent = append(b.sent, b.startAt(p, nil, span{e.Now, e.Now + time.Minute}, func(*request) {}, func(wire.Message) bool { return true }))
	}
	return b
}

func (b *burst) advance(length time.Duration) {
	for end := b.env.Now + length; b.env.Now < end; {
		b.env.Now += 10 * time.Millisecond
		b.tick()
	}
}

func TestASilentHolderGetsFewRetriesUntilItAnswersOne(t *testing.T) {
	b := newBurst(100)
	if b.advance(resendAfter + admission.Patience); b.Resends == 0 || b.Resends > 3*admission.Probes {
		t.Fatalf("%d were sent again into the silence", b.Resends)
	}
	b.Hear(b.sent[0].id, &wire.Answer{Retry: true})
	b.advance(10 * time.Millisecond)
	for i, r := range b.sent {
		if r.sends == 1 {
			t.Fatalf("request %d was not sent again, though the first had been lost", i)
		}
	}
}

func TestNothingIsSentAgainWhileOverdueRequestsAreBeingAnswered(t *testing.T) {
	b := newBurst(100)
	b.advance(resendAfter)
	probes := b.Resends
	for _, r := range b.sent[probes:] {
		b.Hear(r.id, &wire.Answer{})
		b.advance(20 * time.Millisecond)
	}
	if b.Resends > probes {
		t.Errorf("%d were sent again after the probes", b.Resends-probes)
	}
}

func TestAWindowIsOpenToANewLeaderBeforeThatHasAnswered(t *testing.T) {
	b := newBurst(100)
	b.advance(resendAfter)
	for _, r := range b.sent {
		r.leaderChanged, r.resendAt = true, 0
	}
	b.advance(10 * time.Millisecond)
	room := 0
	for ; b.window.HasRoom(); room++ {
		b.window.Enter()
	}
	if room != admission.FirstSize {
		t.Errorf("there is room for %d", room)
	}
}

func TestAQuickFailoverOpensAWindowAndItsBacklogDoesNotShrinkIt(t *testing.T) {
	const failover = 600 * time.Millisecond
	b := newBurst(admission.FirstSize)
	b.advance(failover)
	for _, r := range b.sent {
		r.leaderChanged, r.resendAt = true, 0
	}
	if b.resend(); !b.window.HasRoom() {
		t.Error("the news made no room")
	}
	for _, r := range b.sent {
		b.Hear(r.id, &wire.Answer{Waited: failover})
	}
	if b.window.Enter(); b.window.Use() > 0.5/admission.FirstSize {
		t.Errorf("the window has shrunk to %.1f", 1/b.window.Use())
	}
}

func TestARefusedRequestReturnsAheadOfNewcomers(t *testing.T) {
	b := newBurst(admission.FirstSize)
	var served []object.Caller
	claimOf := func(caller object.Caller) admission.Claim {
		return admission.Claim{Priority: object.Normal, Caller: caller, User: true, Cost: admission.WriteCost}
	}
	b.windows.fullRefusal(b.window, claimOf(1), b.env.Now)
	b.env.Now += time.Second
	for caller := range object.Caller(3) {
		b.windows.apply(b.window, claimOf(caller), span{b.env.Now, b.env.Now + time.Minute}, func(place, *wire.Answer) { served = append(served, caller) })
	}
	if b.windows.leave(&b.sent[0].place); len(served) != 1 || served[0] != 1 {
		t.Errorf("the first place went to %v", served)
	}
}
