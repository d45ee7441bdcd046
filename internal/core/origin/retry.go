package origin

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Silence has two causes. If a request was lost, only a retry helps. If it is in the queue of a proxy that has too much
// to do, a retry makes that queue grow faster than it drains. Its age cannot tell the two apart. So it is sent again on
// news that explains a loss: a shelf has a new leader, or a link has lost messages. Holders drop nothing that is awaited.
//
// Some losses leave no news here, as on a link between two other proxies. A request that is one of a few in its window
// is therefore sent again after longestTrip, which can fill no queue. For a crowd there is lostAfter. The windows keep waits
// far below that, and such a retry has a place in one. So even then a holder gets only a window's worth in that time.
// But each of many origins has several windows for one holder, so no retry but that to a new leader goes while a queue explains the silence.

const (
	// lostAfter leaves a request that was silently lost a second for its retry, of the three that a bad day allows.
	lostAfter = 2 * time.Second
	// longestTrip is well above any wait on a healthy cluster.
	longestTrip = 800 * time.Millisecond
	// resendDeferredAfter is for a call that is known to have arrived, and to wait for its turn.
	resendDeferredAfter = 3 * time.Second
	// inTransit is how long a request may simply be on its way.
	inTransit = 330 * time.Millisecond
	// newsTime delays a retry until the proxies on its way have heard of the new leader too.
	newsTime = 20 * time.Millisecond
	// maxBenignRetries is how many of a request's tries may be put down to lost leaders.
	maxBenignRetries = 6
)

func (t *tracker) transmit(r *request) {
	r.firstSent, r.lastSent = cmp.Or(r.firstSent, t.env.Now), t.env.Now
	r.sends++
	r.misses++
	r.resendAt = t.env.Now + r.patience()
	r.send(r)
	r.leaderChanged, r.inDoubt = false, false
}

// patience is how long a try is given without news. Requests for no object, such as commands, are few, and
// wait behind no crowd. Whoever cannot serve one drops it.
func (r *request) patience() time.Duration {
	if len(r.keys) == 0 {
		return longestTrip
	}
	return lostAfter
}

// seemsLost reports whether a request has been under way for longer than most of its window's take, and there is either news
// of a loss or no crowd that a retry would add to. Whatever has put off its resendAt, such as its size, puts this off as much.
func (r *request) seemsLost(now time.Duration) bool {
	age, w := now-(r.resendAt-r.patience()), r.place.window
	switch {
	case w == nil:
		return r.inDoubt && age >= max(inTransit, 2*r.sharedTrip)
	case r.inDoubt:
		return age >= max(inTransit, w.Slowest())
	}
	return w.Light(now) && age >= max(longestTrip, w.Slowest())
}

// mayBeQueued reports whether a full holder's answers show that its queue is long enough to explain a request's silence.
func (r *request) mayBeQueued(now time.Duration) bool {
	w := r.place.window
	return w != nil && w.Full(now) && now-(r.resendAt-r.patience()) < w.Slowest()
}

// behindQueue is the same by the answers to any other requests, in whichever window.
func (t *tracker) behindQueue(r *request) bool {
	return t.env.Now-r.lastSent < queueSwing*t.queues.before(r.keys...)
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
		}
	}
	t.newsDue = cmp.Or(t.newsDue, soon)
	t.Doubt()
}

// Doubt takes the news that messages have been lost. Each request under way may be among them, and is retried once it is overdue.
func (t *tracker) Doubt() {
	for _, r := range t.order {
		r.inDoubt = true
	}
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
	return t.newsDue, t.newsDue != 0
}

// Resend sends the retries that a change of leader has made due.
func (t *tracker) Resend() {
	if at, needed := t.Wake(); needed && t.env.Now >= at {
		t.newsDue = 0
		t.resend()
		t.windows.fill()
	}
}

func (t *tracker) resend() {
	for _, r := range t.order {
		switch now := t.env.Now; {
		case now >= r.deadline || t.pending[r.id] == nil:
		case r.leaderChanged:
			if now >= r.resendAt && (r.sends == 1 || t.findPlace(r)) {
				t.windows.renew(&r.place)
				t.retry(r)
			}
		case (r.seemsLost(now) || now >= r.resendAt && !r.mayBeQueued(now)) && !t.behindQueue(r) && t.findPlace(r) && t.mayProbe(r):
			t.retry(r)
		}
	}
}

// findPlace reports whether a request may be retried. One that has left by no window, such as a read that was merged
// with others, needs a place in one for that: a retry goes alone, and nothing else bounds how many there are.
func (t *tracker) findPlace(r *request) bool {
	return t.shares(r) || t.takePlace(r)
}

// takePlace reports whether a request has a place or needs none, once it has taken any that is free.
func (t *tracker) takePlace(r *request) bool {
	if r.place.leftAt != 0 || len(r.keys) == 0 {
		return true
	}
	w := t.windows.choose(r.keys, object.Low)
	if !w.HasRoom() {
		return false
	}
	r.place = t.windows.enter(w, admission.Claim{Priority: object.Low})
	return true
}

// mayProbe lets one retry at a time go to a silent holder of hot objects or of a long queue, and counts it. Each origin may have
// only a few requests there, but all origins have, and their retries together would keep a weak holder from ever answering one.
func (t *tracker) mayProbe(r *request) bool {
	w, now := r.place.window, t.env.Now
	if w == nil || !w.Silent(now) || !r.place.hot && !t.queues.long(r.keys...) || t.shares(r) {
		return true
	}
	if now < w.probeAt {
		return false
	}
	w.probeAt = now + longestTrip
	return true
}

// shares reports whether the next try of a read would join a shared one, and so cost its holder nothing.
func (t *tracker) shares(r *request) bool {
	return r.mayShare && !r.detoured && t.router.RushedShelf(r.keys[0]) != 0
}

func (t *tracker) retry(r *request) {
	t.Resends++
	t.transmit(r)
}
