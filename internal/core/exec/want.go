package exec

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/exec/adaptive"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// askAgainAfter is how long a want may go without its object before it is repeated.
	askAgainAfter = 700 * time.Millisecond
	// requestLag is how long a visiting object waits for the errand that it came with.
	requestLag = 400 * time.Millisecond
	// detourWeight is how much longer a want must have waited than a nearer one, for
	// each unit of extra distance, to be served first.
	detourWeight = 8
	// starveAfter is well beyond one tour of the world.
	starveAfter = 5 * time.Second
)

// keyQueue is everyone who is after one object, as far as this shelf is concerned.
type keyQueue struct {
	waiters []*waiter    // here, oldest first
	wants   []*wire.Want // from other shelves, oldest first; only while it is here
	wantsAt time.Duration
	// tried is set once the waiters have had their chance in this round.
	tried bool
	// triedAt is when they last had it, or 0 if the object has arrived since.
	triedAt time.Duration
	// awaited is until when a visitor that nobody has claimed stays.
	awaited time.Duration
	// busy is set if the object was, when it last left.
	busy bool
	tour

	// While it is elsewhere: the best guess where, and the state of our own want.
	place    object.Place
	askedFor wire.Age
	askedAt  time.Duration // 0 if no want is out
	heardAt  time.Duration
}

func (x *Executor) queue(key object.Key) *keyQueue {
	c := x.queues[key]
	if c == nil {
		c = &keyQueue{}
		x.queues[key] = c
	}
	return c
}

func (x *Executor) expect(key object.Key) { x.queue(key).awaited = x.router.Now + requestLag }

func (x *Executor) onWant(m *wire.Want) {
	key := m.Route.Key
	if !x.Holds(key) {
		if m.Taker == x.id && x.queues[key] == nil {
			return
		}
		if m.Taker != x.id && !x.leader.CanGive(m.Taker) {
			x.node.Park(m) // its shelf has spoken, so it is probably just coming back
			return
		}
		x.leader.Allocate(key)
		x.Arrived([]object.Key{key}, nil)
	}
	if m.Taker == x.id {
		return
	}
	if here := x.hint(x.object(key)); m.TakerLoad.Seen && here.Rate >= adaptive.Busy &&
		adaptive.Host([]wire.ObjectHint{here, m.TakerLoad}, x.router.View) == x.id {
		x.router.SendToShelf(&wire.WantAck{Taker: m.Taker, Key: key, Declined: here})
		return
	}
	c := x.queue(key)
	if x.pulls() && !x.admit(c, m) {
		return
	}
	if m.Route.Retry {
		x.router.SendToShelf(&wire.WantAck{Taker: m.Taker, Key: key})
	}
	c.wants, c.wantsAt = locate.EnqueueWant(c.wants, m), x.router.Now
	x.markDirty(key)
}

func (x *Executor) onQueued(m *wire.WantAck) {
	c := x.queues[m.Key]
	if c == nil || x.Holds(m.Key) {
		return
	}
	if m.LastSeen.Shelf != 0 {
		if m.LastSeen.Moves > c.place.Moves {
			c.heardAt, c.place = x.router.Now, m.LastSeen
		}
		return
	}
	if c.heardAt = x.router.Now; m.Declined.Seen {
		c.askedAt, c.place = 0, m.Declined.Place
		x.follow(m.Key, c, m.Declined)
		x.markDirty(m.Key)
	}
}

// dispose decides whether an object on the shelf stays, and if not where it goes.
func (x *Executor) dispose(key object.Key, leaving *departures) {
	if leaving.has(key) {
		return
	}
	if home := x.router.View.Shelf(x.object(key).Home); home != nil && x.stats.ShouldStay(key, home.Region, x.router.Now) {
		x.leader.Stay(key)
	}
	if c := x.queues[key]; c != nil {
		if x.pulls() {
			if x.drive(key, leaving) {
				return
			}
		} else if want := x.nextTaker(key, c); want != nil {
			c.wants = slices.DeleteFunc(c.wants, func(w *wire.Want) bool { return w == want })
			leaving.add(want.Taker, x.transfer(key, want.Taker, want.Age.Origin))
			return
		}
		if len(c.waiters)+len(c.wants) > 0 || x.router.Now < c.awaited || c.remembers(x.router.Now) {
			return
		}
		delete(x.queues, key)
	}
	if to := x.belongs(key); to != 0 {
		leaving.add(to, shelf.Transfer{Key: key})
	}
}

// nextTaker picks the want to satisfy now, if any, under adaptive placement.
// An object that is kept goes only to an older operation. Otherwise near takers
// come first, so that it tours a region before it crosses an ocean, but every want
// gains on them as it ages.
func (x *Executor) nextTaker(key object.Key, c *keyQueue) (next *wire.Want) {
	if len(c.wants) == 0 {
		return nil
	}
	oldest := x.oldestWaiter(key)
	var soonest object.Millis
	for _, want := range c.wants {
		if oldest != nil && (next != nil || x.precedes(oldest, want)) {
			break
		}
		due := want.Age.ID.Time() + detourWeight*object.Millis(x.router.View.ShelfRoundTrip(x.id, want.Taker).Milliseconds())
		if x.leader.CanGive(want.Taker) && (next == nil || due < soonest) {
			next, soonest = want, due
		}
		if next != nil && x.starves(next.Age) {
			break
		}
	}
	return next
}

// starves reports whether an operation has waited so long that its wants are served
// strictly by age and follow their objects directly, or under pull that it may be pooled.
// Touring by distance is faster for operations on one object, but seldom brings several
// to one shelf at once.
func (x *Executor) starves(age wire.Age) bool { return x.elapsed(age.ID.Time(), starveAfter) }

// elapsed reports whether a moment is known to be more than some time ago, by the replicas' clocks.
func (x *Executor) elapsed(since object.Millis, span time.Duration) bool {
	wall, known := x.leader.Wall()
	return known && wall-since > object.Millis(span.Milliseconds())
}

// precedes reports whether a waiter here goes before a want. Repeats of one errand
// may wait on two shelves, and must not each give way to the other.
func (x *Executor) precedes(w *waiter, want *wire.Want) bool {
	return cmp.Or(w.rank.Compare(want.Age), cmp.Compare(x.id, want.Taker)) < 0
}

// belongs names another shelf that an unclaimed object should go to, or returns 0.
func (x *Executor) belongs(key object.Key) object.ShelfID {
	view, now := x.router.View, x.router.Now
	home := view.Shelf(x.object(key).Home)
	if home == nil {
		if origin, follows := x.stats.Follows(key, now); follows && !x.pulls() && x.leader.CanGive(x.router.ShelfOf(origin)) {
			x.Counts.Migrations++
			return x.router.ShelfOf(origin)
		}
		return 0
	}
	switch to := view.Successor(home.ID); {
	case to == x.id || to == 0:
		x.leader.Stay(key)
	case x.leader.CanGive(to):
		return to
	case !slices.Contains(x.stuck, key):
		x.stuck = append(x.stuck, key)
	}
	return 0
}

// pursue acts for those who are after an object that is not on the shelf.
func (x *Executor) pursue(key object.Key) {
	c := x.queues[key]
	if c == nil {
		return
	}
	c.awaited = 0
	wants := c.wants
	c.wants = nil
	for _, want := range wants {
		// Its hops go on counting: a want that never ended would outlive its
		// operation, and keep calling the object to a shelf where nobody waits.
		want.Route.Retry, want.Route.Place = x.starves(want.Age), object.Place{Shelf: x.id}
		x.Serve(want)
	}
	if c.busy && !x.pulls() {
		c.busy = false
		x.follow(key, c, wire.ObjectHint{Place: x.leader.Draft.Forwards[key], Counted: true})
	}
	if x.Holds(key) {
		return // the name was unused again, and has been lent anew
	}
	if len(c.waiters) == 0 {
		delete(x.queues, key)
	} else if c.askedAt == 0 || c.waiters[0].rank.Compare(c.askedFor) < 0 {
		x.ask(key, c, false)
	}
}

// ask sends one want on behalf of all who wait here for an object.
func (x *Executor) ask(key object.Key, c *keyQueue, again bool) {
	if c.askedAt == 0 {
		c.heardAt = x.router.Now
	}
	c.askedAt, c.askedFor = x.router.Now, c.waiters[0].rank
	if note := x.leader.Draft.Forwards[key]; note.Moves > c.place.Moves {
		c.place = note
	}
	if c.place.Shelf == x.id && !again && !x.pulls() {
		return // it was sent ahead of its errand
	}
	want := &wire.Want{Route: wire.Route{Key: key, Place: c.place, Consulted: true, Retry: again}, Taker: x.id, Age: c.askedFor, TakerLoad: x.takerLoad(c.waiters[0])}
	if x.pulls() {
		want.With, want.KnownMoves = x.alsoLacks(c.waiters[0], key), max(c.place.Moves, x.router.Arrows.Place(key).Moves)
	}
	if again && x.router.Now-c.heardAt > unreachableAfter {
		want.Route.Place, want.Route.Durable = object.Place{}, true
	}
	if !x.leader.OnKeyCommit(key, func() { x.node.Route(want) }) {
		x.node.Route(want)
	}
}

// Hurry repeats the wants soon, now that some shelf has a new leader.
func (x *Executor) Hurry() {
	for _, c := range x.queues {
		if c.askedAt != 0 {
			c.askedAt = min(c.askedAt, x.router.Now-askAgainAfter*3/4)
		}
	}
}

func (x *Executor) tickQueues() {
	now := x.router.Now
	for _, key := range slices.Sorted(maps.Keys(x.queues)) {
		c := x.queues[key]
		if x.markDirty(key); now-c.wantsAt > 2*askAgainAfter {
			c.wants = nil
		}
		if len(c.waiters) > 0 && !x.Holds(key) && c.askedAt != 0 && now-c.askedAt > askAgainAfter {
			x.ask(key, c, true)
		}
	}
}

// departures gathers the objects that leave in one round, to share parcels.
type departures struct {
	takers    []object.ShelfID
	transfers map[object.ShelfID][]shelf.Transfer
	keys      map[object.Key]bool
	// trains are the objects that must not be parted on the way.
	trains []train
	// halted has the objects of the trains that stay, so that each is judged once.
	halted map[object.Key]bool
}

func (l *departures) has(key object.Key) bool { return l.keys[key] }

func (l *departures) add(to object.ShelfID, transfer shelf.Transfer) {
	if l.mark(transfer.Key); l.transfers[to] == nil {
		l.takers = append(l.takers, to)
	}
	l.transfers[to] = append(l.transfers[to], transfer)
}

func (l *departures) addTrain(t train) {
	if len(t.transfers) == 1 {
		l.add(t.to, t.transfers[0])
		return
	}
	l.trains = append(l.trains, t)
	for _, transfer := range t.transfers {
		l.mark(transfer.Key)
	}
}

func (l *departures) halt(keys []object.Key) {
	if l.halted == nil {
		l.halted = map[object.Key]bool{}
	}
	for _, key := range keys {
		l.halted[key] = true
	}
}

func (l *departures) mark(key object.Key) {
	if l.keys == nil {
		l.transfers, l.keys = map[object.ShelfID][]shelf.Transfer{}, map[object.Key]bool{}
	}
	l.keys[key] = true
}

func (l *departures) send(oldest *custody.Leader) {
	for _, t := range l.trains {
		oldest.GiveTogether(t.to, t.transfers...)
	}
	for _, to := range l.takers {
		// Since an object was listed, an errand that went after another may have taken it along.
		oldest.Give(to, slices.DeleteFunc(l.transfers[to], func(o shelf.Transfer) bool { return oldest.Draft.Objects[o.Key] == nil })...)
	}
}
