package gather

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/placement"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	maxWaiters = 16384
	// More than a crowd of waiters for one object are gone over only every crowdEvery.
	crowd      = 64
	crowdEvery = 40 * time.Millisecond
	// waiterLife is how long an operation waits without a repeat from its origin.
	waiterLife = 3 * time.Second
	// insistAfter is the wait after which an operation that has a busy object has
	// others brought back to it, instead of going after them.
	insistAfter = time.Second
	// unreachableAfter is how long nothing may be heard of a wanted object before
	// the operations that need it stop keeping their others.
	unreachableAfter = 1500 * time.Millisecond
)

// waiter is an operation that gathers its objects on this shelf.
type waiter struct {
	errand *wire.Errand
	age    wire.Age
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
func (w *waiter) renew(e *wire.Errand, now time.Duration) bool {
	if w.errand.Asker != e.Asker {
		return false
	}
	w.until = now + min(e.Left, waiterLife)
	return true
}

func (d *Desk) wait(e *wire.Errand) {
	if d.keeper.Draft.Sealed || !d.canKeep(e) {
		return
	}
	w := &waiter{errand: e, age: e.Age(), rank: e.Age(), since: d.router.Now, until: d.router.Now + min(e.Left, waiterLife)}
	if earlier := d.waiters[w.age]; earlier != nil {
		d.dismiss(earlier) // its origin repeats it if it still cares
	}
	d.waiters[w.age] = w
	d.waitingBytes += bulk(e)
	for i, key := range e.Op.Keys {
		c := d.claim(key)
		at, _ := slices.BinarySearchFunc(c.waiters, w, byRank)
		c.waiters = slices.Insert(c.waiters, at, w)
		if place := e.Sightings[i].Place; place.Moves > c.place.Moves {
			c.place = place
		}
		d.stir(key)
	}
}

func byRank(a, b *waiter) int { return cmp.Or(a.rank.Compare(b.rank), a.age.Compare(b.age)) }

func (d *Desk) dismiss(w *waiter) {
	if d.waiters[w.age] == w {
		d.waitingBytes -= bulk(w.errand)
	}
	delete(d.waiters, w.age)
	for _, key := range w.errand.Op.Keys {
		c := d.claims[key]
		if at, found := slices.BinarySearchFunc(c.waiters, w, byRank); found {
			c.waiters = slices.Delete(c.waiters, at, at+1)
		}
		d.stir(key)
	}
}

// runReady runs the operations that have been waiting for an object, oldest first.
func (d *Desk) runReady(key object.Key) {
	c := d.claims[key]
	if c == nil || c.tried || !d.Holds(key) {
		return
	}
	// A crowd around an object that stays is waiting for other objects, each of which
	// runs its own waiters as it arrives. To go over all in every round would leave
	// the holder no time for anything else.
	if len(c.waiters) > crowd && len(c.wants) == 0 && d.router.Now-c.triedAt < crowdEvery {
		return
	}
	for _, w := range slices.Clone(c.waiters) {
		if d.share.RoundFull() {
			d.postponed, c.tried = append(d.postponed, key), true
			return
		}
		if complete := !slices.ContainsFunc(w.errand.Op.Keys, d.lacks); d.waiters[w.age] == w && d.attempt(w.errand, w, complete) {
			d.dismiss(w)
		}
	}
	c.tried, c.triedAt = true, d.router.Now
}

func (d *Desk) lacks(key object.Key) bool { return !d.Holds(key) }

// keptFrom reports whether an object must stay for an operation older than age.
func (d *Desk) keptFrom(key object.Key, age wire.Age) bool {
	oldest := d.keeperOf(key)
	return oldest != nil && oldest.rank.Compare(age) < 0
}

// keeperOf finds the oldest waiter that needs an object and can hope to get all its others.
func (d *Desk) keeperOf(key object.Key) *waiter {
	if c := d.claims[key]; c != nil {
		for _, w := range c.waiters {
			if !slices.ContainsFunc(w.errand.Op.Keys, d.unreachable) {
				return w
			}
		}
	}
	return nil
}

func (d *Desk) unreachable(key object.Key) bool {
	c := d.claims[key]
	return c.askedAt != 0 && d.router.Now-c.heardAt > unreachableAfter && !d.Holds(key)
}

func (d *Desk) tickWaiters() {
	for _, w := range slices.SortedFunc(maps.Values(d.waiters), byRank) {
		if d.noteJam(w); d.router.Now > w.until || d.keeper.Draft.Sealed || d.pool(w.errand, w.until-d.router.Now) {
			d.dismiss(w)
		}
	}
	maps.DeleteFunc(d.jams, func(_ object.Key, at time.Duration) bool { return d.router.Now-at > jamMemory })
	d.formConvoy()
}

// formConvoy lets all overdue operations share the age of the oldest. When many
// want the same objects, these then cross an ocean once for a shelf's whole
// backlog, and not once for each operation. The oldest finishes and takes nobody
// else along after that, so no other shelf waits for ever.
func (d *Desk) formConvoy() {
	var convoy []*waiter
	for _, w := range d.waiters {
		if d.router.Now-w.since > insistAfter {
			convoy = append(convoy, w)
		}
	}
	if len(convoy) < 2 {
		return
	}
	first := slices.MinFunc(convoy, func(a, b *waiter) int { return a.age.Compare(b.age) }).age
	for _, w := range convoy {
		if first.Compare(w.rank) < 0 {
			w.rank = first
		}
	}
	for _, c := range d.claims {
		slices.SortFunc(c.waiters, byRank)
	}
}

// follow sends the waiters for a busy object after it, rather than have it dragged
// back. They take what is now known of it.
func (d *Desk) follow(key object.Key, c *claim, news wire.Sighting) {
	for _, w := range slices.Clone(c.waiters) {
		if e := w.errand; !d.adamant(w) {
			d.dismiss(w)
			if s := &e.Sightings[slices.Index(e.Op.Keys, key)]; news.Place.Moves >= s.Place.Moves {
				*s = news
			}
			e.Host = 0
			d.onErrand(e)
		}
	}
}

// rival describes a waiter's busiest object here, unless it will not be argued with.
func (d *Desk) rival(w *waiter) (rival wire.Sighting) {
	if d.pulls() || d.adamant(w) {
		return rival
	}
	return wire.Sighting{Place: object.Place{Shelf: d.id}, Seen: true, Rate: d.busiest(w), Mass: d.ledger.Mass(d.router.Now)}
}

// adamant reports whether a waiter has even busy objects brought to it. A long wait
// alone is no reason: behind a backlog all waits are long, and each light operation
// would drag the busy object away from thousands of others.
func (d *Desk) adamant(w *waiter) bool {
	return insists(w.errand) || d.router.Now-w.since >= insistAfter && d.busiest(w) >= placement.Busy
}

func (d *Desk) busiest(w *waiter) (rate float32) {
	for _, key := range w.errand.Op.Keys {
		rate = max(rate, d.ledger.Rate(key, d.router.Now))
	}
	return rate
}
