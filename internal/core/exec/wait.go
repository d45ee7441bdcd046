package exec

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/exec/adaptive"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	maxWaiters = 16384
	// More than a crowd of waiters for one object are gone over only every crowdEvery.
	crowd      = 64
	crowdEvery = 40 * time.Millisecond
	// waiterLife is how long an operation waits without a repeat from its origin.
	waiterLife = 3 * time.Second
	// pinAfter is the wait after which an operation that has a busy object has
	// others brought back to it, instead of going after them.
	pinAfter = time.Second
	// unreachableAfter is how long nothing may be heard of a wanted object before
	// the operations that need it stop keeping their others.
	unreachableAfter = 1500 * time.Millisecond
)

// waiter is an operation that gathers its objects on this shelf.
type waiter struct {
	opRequest *wire.OpRequest
	age       wire.Age
	// rank is its place in queues: its own age, or that of the convoy that it is in.
	rank  wire.Age
	since time.Duration
	// until is when nobody may be waiting for it any more. Its client's retry is as
	// old as it is, so the objects would otherwise go to each attempt in turn.
	until time.Duration
	// searched lists the spills that are known not to have its receipt.
	searched   []object.Spill
	searchedAt time.Duration
}

// renew takes a repeat of the errand, unless it is a different request under the same ID.
func (w *waiter) renew(e *wire.OpRequest, now time.Duration) bool {
	if w.opRequest.ReplyTo != e.ReplyTo {
		return false
	}
	w.until = now + min(e.Left, waiterLife)
	return true
}

func (x *Executor) wait(e *wire.OpRequest) {
	if x.leader.Draft.Sealed || !x.canKeep(e) {
		return
	}
	w := &waiter{opRequest: e, age: e.Age(), rank: e.Age(), since: x.router.Now, until: x.router.Now + min(e.Left, waiterLife)}
	if earlier := x.waiters[w.age]; earlier != nil {
		x.dismiss(earlier) // its origin repeats it if it still cares
	}
	x.waiters[w.age] = w
	x.waitingBytes += bulk(e)
	for i, key := range e.Op.Keys {
		c := x.queue(key)
		at, _ := slices.BinarySearchFunc(c.waiters, w, byRank)
		c.waiters = slices.Insert(c.waiters, at, w)
		if place := e.ObjectHints[i].Place; place.Moves > c.place.Moves {
			c.place = place
		}
		x.markDirty(key)
	}
}

func byRank(a, b *waiter) int { return cmp.Or(a.rank.Compare(b.rank), a.age.Compare(b.age)) }

func (x *Executor) dismiss(w *waiter) {
	if x.waiters[w.age] == w {
		x.waitingBytes -= bulk(w.opRequest)
	}
	delete(x.waiters, w.age)
	for _, key := range w.opRequest.Op.Keys {
		c := x.queues[key]
		if at, found := slices.BinarySearchFunc(c.waiters, w, byRank); found {
			c.waiters = slices.Delete(c.waiters, at, at+1)
		}
		x.markDirty(key)
	}
}

// runReady runs the operations that have been waiting for an object, oldest first.
func (x *Executor) runReady(key object.Key) {
	c := x.queues[key]
	if c == nil || c.tried || !x.Holds(key) {
		return
	}
	// A crowd around an object that stays is waiting for other objects, each of which
	// runs its own waiters as it arrives. To go over all in every round would leave
	// the holder no time for anything else.
	if len(c.waiters) > crowd && len(c.wants) == 0 && x.router.Now-c.triedAt < crowdEvery {
		return
	}
	for _, w := range slices.Clone(c.waiters) {
		if x.share.RoundFull() {
			x.postponed, c.tried = append(x.postponed, key), true
			return
		}
		if complete := !slices.ContainsFunc(w.opRequest.Op.Keys, x.lacks); x.waiters[w.age] == w && x.attempt(w.opRequest, w, complete) {
			x.dismiss(w)
		}
	}
	c.tried, c.triedAt = true, x.router.Now
}

func (x *Executor) lacks(key object.Key) bool { return !x.Holds(key) }

// keptFrom reports whether an object must stay for an operation older than age.
func (x *Executor) keptFrom(key object.Key, age wire.Age) bool {
	oldest := x.oldestWaiter(key)
	return oldest != nil && oldest.rank.Compare(age) < 0
}

// oldestWaiter finds the oldest waiter that needs an object and can hope to get all its others.
func (x *Executor) oldestWaiter(key object.Key) *waiter {
	if c := x.queues[key]; c != nil {
		for _, w := range c.waiters {
			if !slices.ContainsFunc(w.opRequest.Op.Keys, x.unreachable) {
				return w
			}
		}
	}
	return nil
}

func (x *Executor) unreachable(key object.Key) bool {
	c := x.queues[key]
	return c.askedAt != 0 && x.router.Now-c.heardAt > unreachableAfter && !x.Holds(key)
}

func (x *Executor) tickWaiters() {
	for _, w := range slices.SortedFunc(maps.Values(x.waiters), byRank) {
		if x.noteJam(w); x.router.Now > w.until || x.leader.Draft.Sealed || x.pool(w.opRequest, w.until-x.router.Now) {
			x.dismiss(w)
		}
	}
	maps.DeleteFunc(x.jams, func(_ object.Key, at time.Duration) bool { return x.router.Now-at > jamMemory })
	x.inheritPriority()
}

// inheritPriority lets all overdue operations share the age of the oldest. When many
// want the same objects, these then cross an ocean once for a shelf's whole
// backlog, and not once for each operation. The oldest finishes and takes nobody
// else along after that, so no other shelf waits for ever.
func (x *Executor) inheritPriority() {
	var overdue []*waiter
	for _, w := range x.waiters {
		if x.router.Now-w.since > pinAfter {
			overdue = append(overdue, w)
		}
	}
	if len(overdue) < 2 {
		return
	}
	first := slices.MinFunc(overdue, func(a, b *waiter) int { return a.age.Compare(b.age) }).age
	for _, w := range overdue {
		if first.Compare(w.rank) < 0 {
			w.rank = first
		}
	}
	for _, c := range x.queues {
		slices.SortFunc(c.waiters, byRank)
	}
}

// follow sends the waiters for a busy object after it, rather than have it dragged
// back. They take what is now known of it.
func (x *Executor) follow(key object.Key, c *keyQueue, news wire.ObjectHint) {
	for _, w := range slices.Clone(c.waiters) {
		if e := w.opRequest; !x.pinned(w) {
			x.dismiss(w)
			if s := &e.ObjectHints[slices.Index(e.Op.Keys, key)]; news.Place.Moves >= s.Place.Moves {
				*s = news
			}
			e.Host = 0
			x.onOpRequest(e)
		}
	}
}

// takerLoad describes a waiter's busiest object here, unless it will not be argued with.
func (x *Executor) takerLoad(w *waiter) (load wire.ObjectHint) {
	if x.pulls() || x.pinned(w) {
		return load
	}
	return wire.ObjectHint{Place: object.Place{Shelf: x.id}, Seen: true, Rate: x.busiest(w), RemoteRate: x.stats.RemoteRate(x.router.Now)}
}

// pinned reports whether a waiter has even busy objects brought to it. A long wait
// alone is no reason: behind a backlog all waits are long, and each light operation
// would drag the busy object away from thousands of others.
func (x *Executor) pinned(w *waiter) bool {
	return chasedEnough(w.opRequest) || x.router.Now-w.since >= pinAfter && x.busiest(w) >= adaptive.Busy
}

func (x *Executor) busiest(w *waiter) (rate float32) {
	for _, key := range w.opRequest.Op.Keys {
		rate = max(rate, x.stats.Rate(key, x.router.Now))
	}
	return rate
}
