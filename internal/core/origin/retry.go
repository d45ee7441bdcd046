package origin

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Silence has two causes. If a request was lost, repeating it is the only cure. If
// it is in the queue of a proxy that has too much to do, repeating it makes that
// queue grow faster than it drains. So a request is repeated freely only on news
// that explains its loss. All other repeats come out of an allowance, which is
// ample for stray losses and small beside the first tries.

const (
	// resendAfter is well above any wait on a healthy cluster.
	resendAfter = 800 * time.Millisecond
	// resendDeferredAfter is for a call that is known to have arrived, and to wait for its turn.
	resendDeferredAfter = 3 * time.Second
	// inTransit is how long a request may simply be on its way.
	inTransit = 330 * time.Millisecond
	// newsTime lets the proxies on its way hear what this one has just heard.
	newsTime = 20 * time.Millisecond

	maxRetryBudget   = 256
	retriesPerSecond = 10
	retriesPerAnswer = 0.02
	// retriesPerCure is earned by a repeat that was needed, so that many real losses are soon made good.
	retriesPerCure = 1
	// maxBenignRetries is how many of a request's tries may be put down to lost leaders.
	maxBenignRetries = 6
)

type retryBudget struct {
	allowance float64
	at        time.Duration
	dueAt     time.Duration // when news has made some due, or 0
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

func (o *Origin) transmit(r *request) {
	r.sends++
	r.misses++
	r.sentAt, r.resendAt = o.router.Now, o.router.Now+resendAfter*time.Duration(min(r.misses+1, 4))/2
	r.send(r)
	r.leaderChanged = false
}

// benignRetry reports whether the try under way is the first since news of a leader.
func (r *request) benignRetry() bool {
	return r.sends > 1 && r.misses == 1 && r.sends <= maxBenignRetries
}

// Hurry takes the news that a shelf has a new leader. What was sent to the last
// one is repeated at once. Anything else may have gone there too, or by way of
// it, and is repeated as soon as it is overdue.
func (o *Origin) Hurry(shelf object.ShelfID) {
	soon := o.router.Now + newsTime
	there := func(key object.Key) bool { return o.router.Aim(&wire.Route{Key: key}) == shelf }
	for _, r := range o.order {
		if r.misses = 0; o.pending[r.id] != nil && slices.ContainsFunc(r.keys, there) {
			r.leaderChanged, r.resendAt = true, soon
			o.blame(r)
		} else {
			r.resendAt = min(r.resendAt, max(r.sentAt+inTransit, soon))
		}
	}
	o.retries.dueAt = cmp.Or(o.retries.dueAt, soon)
}

// blame counts a lost leader against an operation, and has the next tick end it
// if that makes it a suspect.
func (o *Origin) blame(r *request) {
	if r.losses == nil || !r.losses.add(o.router.Now) || !r.losses.suspect() {
		return
	}
	o.Abandoned++
	r.deadline = o.router.Now
}

// Wake is when Resend will next have something to do before a tick, if it will.
func (o *Origin) Wake() (at time.Duration, needed bool) { return o.retries.dueAt, o.retries.dueAt != 0 }

// Resend repeats the requests that news has made due.
func (o *Origin) Resend() {
	if at, needed := o.Wake(); needed && o.router.Now >= at {
		o.retries.dueAt = 0
		o.resend()
	}
}

func (o *Origin) resend() {
	var overdue []*request
	for _, r := range o.order {
		switch {
		case o.router.Now < r.resendAt || o.router.Now >= r.deadline || o.pending[r.id] == nil:
		case r.leaderChanged:
			o.retry(r)
		default:
			overdue = append(overdue, r)
		}
	}
	if allowed := int(o.retries.allowance); len(overdue) > allowed {
		// They take turns, or those for a shelf that is stuck would starve the rest.
		slices.SortStableFunc(overdue, func(a, b *request) int { return cmp.Compare(a.resendAt, b.resendAt) })
		overdue = overdue[:allowed]
	}
	o.retries.allowance -= float64(len(overdue))
	for _, r := range overdue {
		o.retry(r)
	}
}

func (o *Origin) retry(r *request) {
	o.Resends++
	o.transmit(r)
}
