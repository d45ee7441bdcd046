package origin

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Silence has two causes. If a request was lost, only a retry helps. If it is in the queue
// of a proxy that has too much to do, a retry makes that queue grow faster than it drains.
// So a request is retried freely only after a change of leader that explains its loss. All
// other retries come out of a budget, which is ample for stray losses and small beside the
// number of first tries. The budgets of all origins together would still bury one holder, so
// its answers have a say too: see admission.Contact.TakesRetry.

const (
	// resendAfter is well above any wait on a healthy cluster.
	resendAfter = 800 * time.Millisecond
	// resendDeferredAfter is for a call that is known to have arrived, and to wait for its turn.
	resendDeferredAfter = 3 * time.Second
	// inTransit is how long a request may simply be on its way.
	inTransit = 330 * time.Millisecond
	// newsTime delays a retry until the proxies on its way have heard of the new leader too.
	newsTime = 20 * time.Millisecond

	maxRetryBudget   = 256
	retriesPerSecond = 10
	retriesPerAnswer = 0.02
	// retriesPerCure is earned when a retry is answered, so that many real losses are soon made good.
	retriesPerCure = 1
	// maxBenignRetries is how many of a request's tries may be put down to lost leaders.
	maxBenignRetries = 6
)

// retryBudget is a token bucket. It fills with time and with answers.
type retryBudget struct {
	allowance float64
	at        time.Duration
	dueAt     time.Duration // when the retries after a change of leader are due, or 0
}

func (r *retryBudget) earn(n float64) { r.allowance = min(r.allowance+n, maxRetryBudget) }

func (r *retryBudget) heard(reply wire.Message) {
	if answer, ok := reply.(*wire.Answer); ok && answer.Retry {
		r.earn(retriesPerCure)
	} else {
		r.earn(retriesPerAnswer)
	}
}

func (r *retryBudget) tick(now time.Duration) {
	r.earn((now - r.at).Seconds() * retriesPerSecond)
	r.at = now
}

func (t *tracker) transmit(r *request) {
	r.sends++
	r.misses++
	r.sentAt = t.env.Now
	r.resendAt = t.env.Now + r.overdueAfter()*time.Duration(min(r.misses+1, 4))/2
	r.send(r)
	r.leaderChanged = false
}

// overdueAfter is longer behind a holder that is slow to answer.
func (r *request) overdueAfter() time.Duration { return max(resendAfter, r.slowest()) }

// slowest is how long a request is most likely still on its way, by its window.
func (r *request) slowest() time.Duration {
	if r.place.window == nil {
		return 0
	}
	return r.place.Slowest()
}

// benignRetry reports whether the try under way is the first since a change of leader.
func (r *request) benignRetry() bool {
	return r.sends > 1 && r.misses == 1 && r.sends <= maxBenignRetries
}

// hurry takes the news that a shelf has a new leader. What was sent to the last
// one is retried at once. Anything else may have gone there too, or by way of
// it, and is retried as soon as it is overdue.
func (t *tracker) hurry(shelf object.ShelfID) {
	soon := t.env.Now + newsTime
	there := func(key object.Key) bool { return t.router.Aim(&wire.Route{Key: key}) == shelf }
	for _, r := range t.order {
		r.misses = 0
		if t.pending[r.id] != nil && slices.ContainsFunc(r.keys, there) {
			r.leaderChanged = true
			r.resendAt = soon
			t.blame(r)
		} else {
			r.resendAt = min(r.resendAt, max(r.sentAt+inTransit, soon))
		}
	}
	t.retries.dueAt = cmp.Or(t.retries.dueAt, soon)
}

// blame counts a lost leader against an operation, and has the next tick end it
// if that makes it a suspect.
func (t *tracker) blame(r *request) {
	if r.losses == nil {
		return
	}
	counted := r.losses.add(t.env.Now)
	if counted && r.losses.suspect() {
		t.Abandoned++
		r.deadline = t.env.Now
	}
}

// Wake is when Resend will next have something to do before a tick, if it will.
func (t *tracker) Wake() (at time.Duration, needed bool) {
	return t.retries.dueAt, t.retries.dueAt != 0
}

// Resend sends the retries that a change of leader has made due.
func (t *tracker) Resend() {
	if at, needed := t.Wake(); needed && t.env.Now >= at {
		t.retries.dueAt = 0
		t.resend()
		t.windows.fill()
	}
}

func (t *tracker) resend() {
	var overdue []*request
	for _, r := range t.order {
		switch {
		case t.env.Now < r.resendAt || t.env.Now >= r.deadline || t.pending[r.id] == nil:
		case r.leaderChanged:
			t.windows.renew(&r.place)
			t.retry(r)
		case r.freeRetry:
			t.transmit(r)
		case t.env.Now-r.sentAt >= r.slowest(): // the holder may have slowed down since
			overdue = append(overdue, r)
		}
	}
	// They take turns, or those for a shelf that is stuck would starve the rest.
	slices.SortStableFunc(overdue, func(a, b *request) int { return cmp.Compare(a.resendAt, b.resendAt) })
	for _, r := range overdue {
		if t.retries.allowance >= 1 && (r.place.window == nil || r.place.TakesRetry(t.env.Now)) {
			t.retries.allowance--
			r.place.doubled = true
			t.retry(r)
		}
	}
}

func (t *tracker) retry(r *request) {
	t.Resends++
	t.transmit(r)
}
