package origin

import (
	"log/slog"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

var anyKey = []object.Key{"k"}

// loneTracker is that of a cluster's only proxy.
func loneTracker() *tracker {
	only := &atlas.Atlas{Regions: []atlas.Region{{Name: "a"}}, Proxies: []atlas.Proxy{{ID: 1, Name: "a-1"}}}
	e := env.New(1, atlas.NewView(only), time.Minute, slog.New(slog.DiscardHandler), func(object.ProxyID, wire.Message) {})
	return newTracker(e, locate.NewRouter(e), 0)
}

// firstRetry is how long a request goes unanswered before it is sent again. It leaves some time after its
// window has seen answers that waited in a queue, and then hears of a loss.
func firstRetry(wait, idle time.Duration) time.Duration {
	const tick, network = 10 * time.Millisecond, 20 * time.Millisecond
	requests := loneTracker()
	e := requests.env
	w := requests.windows.of(1, plainLane, object.Normal)
	for range 50 {
		w.Enter(e.Now)
		w.Answered(network+wait, wait, e.Now)
	}
	for end := e.Now + idle; e.Now < end; e.Now += tick {
		requests.tick()
	}
	left := e.Now
	r := requests.startAt(requests.windows.enter(w, admission.Claim{}), anyKey, span{left, left + time.Minute}, func(*request) {}, nil)
	requests.Doubt()
	for r.sends == 1 {
		e.Now += tick
		requests.tick()
	}
	return e.Now - left
}

func TestNewsOfALossHastensRetriesUnlessTheyWaitInAQueue(t *testing.T) {
	if after := firstRetry(0, 0); after != inTransit {
		t.Errorf("with no queue, the retry came after %v", after)
	}
	if after := firstRetry(admission.Target, 0); after < 4*admission.Target {
		t.Errorf("behind a queue, the retry came after %v", after)
	}
}

func TestAQueueThatIsLongGoneDelaysNoRetry(t *testing.T) {
	if after := firstRetry(2*admission.Patience/3, time.Minute); after >= lostAfter {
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
	b := &burst{tracker: loneTracker()}
	e := b.env
	b.window = b.windows.of(1, plainLane, object.Normal)
	for range size {
		p := b.windows.enter(b.window, admission.Claim{})
		b.sent = append(b.sent, b.startAt(p, anyKey, span{e.Now, e.Now + time.Minute}, func(*request) {}, func(wire.Message) bool { return true }))
	}
	return b
}

func (b *burst) advance(length time.Duration) {
	for end := b.env.Now + length; b.env.Now < end; {
		b.env.Now += 10 * time.Millisecond
		b.tick()
	}
}

func TestSilenceAloneFreesNoPlaceAndIsRetriedOnlyAsALastResort(t *testing.T) {
	const size = 100
	b := newBurst(size)
	use := b.window.Use()
	if b.advance(lostAfter - 10*time.Millisecond); b.Resends != 0 {
		t.Fatalf("%d were sent again into the silence", b.Resends)
	}
	if b.advance(lostAfter); b.Resends != size || b.window.Use() != use {
		t.Errorf("%d of %d were sent again, and the window's use went from %.1f to %.1f", b.Resends, size, use, b.window.Use())
	}
}

func TestAFewSilentRequestsAreRetriedSoon(t *testing.T) {
	b := newBurst(admission.FirstSize)
	if b.advance(longestTrip - 10*time.Millisecond); b.Resends != 0 {
		t.Fatalf("%d were sent again that may be on their way", b.Resends)
	}
	if b.advance(10 * time.Millisecond); b.Resends != admission.FirstSize {
		t.Errorf("%d were sent again", b.Resends)
	}
}

func TestAWaitAtTheGateShortensThatForAWindow(t *testing.T) {
	const atGate = 400
	b, refused := newBurst(admission.FirstSize), false
	b.windows.apply(b.window, admission.Claim{}, spanOf(object.Attempt{Waited: atGate}, time.Minute, b.env.Now), func(_ place, refusal *wire.Answer) {
		refused = refusal != nil
	})
	if b.advance(admission.Patience - atGate*time.Millisecond); !refused {
		t.Error("it still waits when its client is about to send a copy")
	}
}

func TestAProxyThatIsShortOfTimeAsksItsRefusedBackSlowly(t *testing.T) {
	lastTurn := func(delay time.Duration) (turn time.Duration) {
		b := newBurst(0)
		b.env.Delay = delay
		for shopper := range object.Caller(5000) {
			turn = b.windows.fullRefusal(b.window, admission.Claim{Caller: shopper, User: true}, b.env.Now).RetryAfter
		}
		return turn
	}
	if idle, full := lastTurn(0), lastTurn(fitness.FullAt); idle > 2*time.Second || full < 30*time.Second {
		t.Errorf("the last of a crowd is asked back in %v by an idle proxy, and in %v by a full one", idle, full)
	}
}

func TestALinksLossHasEachRequestUnderWayRetriedOnce(t *testing.T) {
	const size = 100
	b := newBurst(size)
	b.Doubt()
	b.Doubt()
	b.Hear(b.sent[0].id, &wire.Answer{})
	later := b.start(anyKey, time.Minute, func(*request) {}, nil)
	if b.advance(inTransit - 10*time.Millisecond); b.Resends != 0 {
		t.Fatalf("%d were sent again that may be on their way", b.Resends)
	}
	if b.advance(time.Second); b.Resends != size-1 || later.sends != 1 {
		t.Errorf("%d of %d were sent again, and a later one %d times", b.Resends, size-1, later.sends-1)
	}
}

func TestStuckRequestsDoNotShutAWindowForGood(t *testing.T) {
	b, left := newBurst(admission.FirstSize), 0
	for range admission.FirstSize {
		b.advance(admission.Patience / 4)
		b.windows.apply(b.window, admission.Claim{}, span{b.env.Now, b.env.Now + time.Minute}, func(p place, refusal *wire.Answer) {
			if refusal == nil {
				left++
				b.windows.answered(&p, &wire.Answer{})
			}
		})
	}
	if left != admission.FirstSize {
		t.Errorf("%d of %d have left", left, admission.FirstSize)
	}
}

func TestAWindowIsOpenToANewLeaderBeforeThatHasAnswered(t *testing.T) {
	b := newBurst(100)
	b.advance(longestTrip)
	for _, r := range b.sent {
		r.leaderChanged, r.resendAt = true, 0
	}
	b.advance(10 * time.Millisecond)
	room := 0
	for ; b.window.HasRoom(); room++ {
		b.window.Enter(b.env.Now)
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
	if b.window.Enter(b.env.Now); b.window.Use() > 0.5/admission.FirstSize {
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

func TestARequestWithoutAWindowStaysLowAtANewLeader(t *testing.T) {
	b := newBurst(0)
	var sent []object.Priority
	r := b.start(anyKey, time.Minute, func(r *request) { sent = append(sent, r.route("k").Priority) }, nil)
	r.leaderChanged, r.resendAt = true, 0
	if b.resend(); len(sent) != 2 || sent[1] != object.Low {
		t.Errorf("it was sent as %v", sent)
	}
}

func TestNewsOfAnotherShelfsLeaderHastensRetriesToo(t *testing.T) {
	b := newBurst(1)
	b.hurry(2)
	if b.advance(inTransit - 10*time.Millisecond); b.Resends != 0 {
		t.Fatal("it was sent again, and may be on its way")
	}
	if b.advance(10 * time.Millisecond); b.Resends != 1 {
		t.Errorf("it was sent again %d times", b.Resends)
	}
}

func TestRequestsThatLeftByNoWindowAreRetriedOnlyThroughOne(t *testing.T) {
	b := newBurst(0)
	for range 1000 {
		b.start(anyKey, time.Minute, func(*request) {}, nil)
	}
	b.Doubt()
	if b.advance(inTransit); b.Resends != admission.FirstSize {
		t.Errorf("%d were sent again", b.Resends)
	}
}

func TestAQueueThatExplainsTheSilenceGetsNoRetries(t *testing.T) {
	const queue = 3 * lostAfter / 2
	b := newBurst(100)
	b.advance(time.Second)
	for _, r := range b.sent[:20] {
		b.Hear(r.id, &wire.Answer{Waited: queue})
	}
	if b.advance(queue - time.Second); b.Resends != 0 {
		t.Errorf("%d were sent again", b.Resends)
	}
	if b.advance(lostAfter); b.Resends != 80 {
		t.Errorf("once the holder has fallen silent, %d were sent again", b.Resends)
	}
}

func TestAFullHoldersSuccessorGetsNoMoreThanItDid(t *testing.T) {
	b := newBurst(admission.FirstSize)
	b.advance(time.Second)
	b.Hear(b.sent[0].id, &wire.Answer{Waited: time.Second})
	for _, r := range b.sent {
		r.leaderChanged, r.resendAt = true, 0
	}
	if b.resend(); b.window.HasRoom() {
		t.Error("the news made room")
	}
}

func TestASilentHolderOfHotObjectsGetsOneRetryAtATime(t *testing.T) {
	b := newBurst(admission.FirstSize)
	for _, r := range b.sent {
		r.place.hot = true
	}
	if b.advance(2*longestTrip - 10*time.Millisecond); b.Resends != 1 {
		t.Fatalf("%d were sent again into the silence", b.Resends)
	}
	b.Hear(b.sent[0].id, &wire.Answer{Shelf: 1})
	if b.advance(lostAfter - longestTrip); b.Resends < admission.FirstSize {
		t.Errorf("after an answer, only %d have been sent again", b.Resends)
	}
}

// answerAfter has a request of a window of its own answered, which says that it has waited for some part of its trip.
func (b *burst) answerAfter(trip, waited time.Duration) {
	r := b.start(anyKey, time.Minute, func(*request) {}, func(wire.Message) bool { return true })
	r.firstSent -= trip
	b.Hear(r.id, &wire.Answer{Waited: waited})
}

func TestAQueueThatAnotherWindowHasMetHoldsRetriesBackForTwiceTheTrip(t *testing.T) {
	const trip = 3 * time.Second / 2
	b := newBurst(admission.FirstSize)
	b.answerAfter(trip, 2*admission.Target)
	b.Doubt()
	if b.advance(queueSwing*trip - 10*time.Millisecond); b.Resends != 0 {
		t.Fatalf("%d were sent again into the queue", b.Resends)
	}
	if b.advance(10 * time.Millisecond); b.Resends != 1 {
		t.Errorf("then %d were sent again into the silence at once", b.Resends)
	}
	if b.advance((queueMemory - queueSwing) * trip); b.queues.before(anyKey...) != 0 {
		t.Error("the queue is never forgotten")
	}
}

func TestALongTripWithoutAQueueHoldsNoRetryBack(t *testing.T) {
	b := newBurst(1)
	b.answerAfter(lostAfter, 0)
	if b.advance(longestTrip); b.Resends != 1 {
		t.Errorf("it was sent again %d times", b.Resends)
	}
}

func TestAQueueHoldsBackNoRetryToANewLeader(t *testing.T) {
	b := newBurst(1)
	b.answerAfter(lostAfter, lostAfter)
	b.sent[0].leaderChanged, b.sent[0].resendAt = true, 0
	if b.resend(); b.Resends != 1 {
		t.Errorf("it was sent again %d times", b.Resends)
	}
}
