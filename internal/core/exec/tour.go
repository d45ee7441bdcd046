package exec

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Under pull a busy object never rests: it tours the shelves that want it, and
// runs all their waiters at each stop. Three things keep a lap short and useful.
//
//  1. Its queue travels in its parcel, so each stop can choose the next from all
//     who wait: the nearest, though each gains whenever it is passed over.
//  2. Touring objects that some want names together travel as one train. Apart, each would
//     reach a waiter just when the other has left.
//  3. It remembers its stops, and drops a want that one of them has met, or that
//     its taker no longer repeats.
//
// A train is kept and given up as a single object would be, so the oldest operation
// still gets each of its objects in a bounded time and, from haltAfter on, never
// loses one.

const (
	// passWorth is how much nearer a taker counts for each time it was passed over.
	passWorth = 5 * time.Millisecond
	// touring is how many shelves must want an object for it to be on tour. With
	// fewer, it had better go straight to them.
	touring = 4
	// haltAfter is the age at which an operation may hold up a tour, to wait for its
	// other objects. A younger one takes its chance on the next lap.
	haltAfter = 3 * time.Second
	// stopsLife is how long an object at rest remembers its stops, for the wants that still chase it.
	stopsLife = 5 * time.Second
)

// tour is the part of a claim that only pull uses. It is empty while the object is elsewhere.
type tour struct {
	stops []object.Place
	// served is set once an operation has run on it here.
	served bool
	// coupled lists, in order, the objects here that some want has named with this one.
	coupled []object.Key
}

// train is objects that leave in one parcel.
type train struct {
	to        object.ShelfID
	transfers []shelf.Transfer
}

// alsoLacks lists a waiter's objects that are elsewhere, but for one.
func (x *Executor) alsoLacks(w *waiter, but object.Key) (keys []object.Key) {
	for _, key := range w.opRequest.Op.Keys {
		if key != but && x.lacks(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// admit reports whether a want should join an object's queue. A repeat keeps the
// standing of the want that it replaces.
func (x *Executor) admit(c *keyQueue, want *wire.Want) bool {
	key := want.Route.Key
	if slices.ContainsFunc(c.stops, func(stop object.Place) bool { return stop.Shelf == want.Taker && stop.Moves > want.KnownMoves }) {
		// Should the taker have forgotten that stay, its next want will know better.
		x.router.SendToShelf(&wire.WantAck{Taker: want.Taker, Key: key, LastSeen: object.Place{Shelf: x.id, Moves: x.object(key).Moves}})
		return false
	}
	want.Heard, _ = x.leader.Wall()
	if i := slices.IndexFunc(c.wants, func(w *wire.Want) bool { return w.Taker == want.Taker }); i >= 0 {
		want.Passed = max(want.Passed, c.wants[i].Passed)
	}
	return true
}

// remembers reports whether a claim is still worth keeping for its stops.
func (c *keyQueue) remembers(now time.Duration) bool {
	return len(c.stops) > 0 && now-c.wantsAt < stopsLife
}

// packQueue takes the queue of an object that has just been given, for its parcel.
func (x *Executor) packQueue(key object.Key, c *keyQueue) *wire.Queue {
	if !x.pulls() {
		return nil
	}
	next, queue := x.leader.Draft.Forwards[key], &wire.Queue{}
	for _, want := range c.wants {
		if want.Taker != next.Shelf && x.leader.CanGive(want.Taker) {
			want.Passed = min(want.Passed, math.MaxUint16-1) + 1
			queue.Wants = append(queue.Wants, *want)
		}
	}
	if wall, known := x.leader.Wall(); known && len(queue.Wants) >= touring && (c.served || len(c.waiters) > 0) {
		// This shelf is likely to want it again, and would have to chase it to say so.
		again := wire.Want{Route: wire.Route{Key: key}, Taker: x.id, Age: wire.Age{ID: object.NewOpID(wall, 0, 0)}, With: c.coupled, Heard: wall}
		if len(c.waiters) > 0 {
			again.Age = c.waiters[0].rank
		}
		queue.Wants = append(queue.Wants, again)
	}
	stops := slices.DeleteFunc(c.stops, func(stop object.Place) bool { return stop.Shelf == x.id })
	queue.Stops = append(stops, object.Place{Shelf: x.id, Moves: next.Moves - 1})
	if c.wants, c.tour = nil, (tour{}); len(queue.Wants)+len(stops) == 0 {
		return nil
	}
	return queue
}

// unpackQueue takes over the queue of an object that has arrived.
func (x *Executor) unpackQueue(key object.Key, queue *wire.Queue) {
	if queue == nil {
		return
	}
	c := x.queue(key)
	c.stops, c.wantsAt = slices.Clone(queue.Stops), x.router.Now
	for _, want := range queue.Wants {
		if !x.elapsed(want.Heard, waiterLife) {
			c.wants = locate.EnqueueWant(c.wants, &want)
		}
	}
}

// couple joins touring objects to those here that their wants name with them.
func (x *Executor) couple(keys []object.Key) {
	if !x.pulls() {
		return
	}
	done := map[object.Key]bool{}
	for _, key := range keys {
		if done[key] || !x.tours(key) {
			continue
		}
		done[key] = true
		c := x.queues[key]
		for _, want := range c.wants {
			for _, other := range want.With {
				if x.tours(other) {
					c.join(other)
					x.queues[other].join(key)
				}
			}
		}
	}
}

func (x *Executor) tours(key object.Key) bool {
	c := x.queues[key]
	return c != nil && len(c.wants) >= touring && x.Holds(key)
}

func (t *tour) join(key object.Key) {
	if at, found := slices.BinarySearch(t.coupled, key); !found {
		t.coupled = slices.Insert(t.coupled, at, key)
	}
}

// drive sends an object to its next stop with all that is coupled to it, and
// reports whether it did.
func (x *Executor) drive(key object.Key, leaving *departures) bool {
	if leaving.halted[key] {
		return false
	}
	keys := x.trainOf(key, leaving)
	next := x.nextStop(keys)
	if next == nil {
		leaving.halt(keys)
		return false
	}
	t := train{to: next.Taker}
	for _, key := range keys {
		t.transfers = append(t.transfers, x.transfer(key, t.to, next.Age.Origin))
	}
	leaving.addTrain(t)
	return true
}

// trainOf lists an object, and those that are coupled to it directly or through others.
func (x *Executor) trainOf(key object.Key, leaving *departures) []object.Key {
	keys, listed := []object.Key{key}, map[object.Key]bool{key: true}
	for i := 0; i < len(keys); i++ {
		for _, other := range x.queues[keys[i]].coupled {
			if !listed[other] && x.queues[other] != nil && x.Holds(other) && !leaving.has(other) {
				keys, listed[other] = append(keys, other), true
			}
		}
	}
	return keys
}

// nextStop picks the want that a train should meet now, if any. While an operation
// here keeps a part of it, only older ones count.
func (x *Executor) nextStop(keys []object.Key) (next *wire.Want) {
	var wants []*wire.Want
	for _, key := range keys {
		wants = append(wants, x.queues[key].wants...)
	}
	for _, key := range keys {
		if len(wants) == 0 {
			break
		}
		if oldest := x.oldestWaiter(key); oldest != nil && x.halts(oldest, key) {
			wants = slices.DeleteFunc(wants, func(want *wire.Want) bool { return x.precedes(oldest, want) })
		}
	}
	if wants = slices.DeleteFunc(wants, func(want *wire.Want) bool { return !x.leader.CanGive(want.Taker) }); len(wants) == 0 {
		return nil
	}
	return slices.MinFunc(wants, func(a, b *wire.Want) int {
		return cmp.Or(cmp.Compare(x.remoteness(a), x.remoteness(b)), a.Age.Compare(b.Age))
	})
}

// halts reports whether a waiter may keep an object from younger operations. It
// need not be old if it lacks what others here lack too: that is probably on a tour
// of its own, and the two only meet if one of them stops.
func (x *Executor) halts(w *waiter, key object.Key) bool {
	missed := func(other object.Key) bool { return x.lacks(other) && len(x.queues[other].waiters) > 1 }
	if !x.tours(key) || slices.ContainsFunc(w.opRequest.Op.Keys, missed) {
		return true
	}
	wall, known := x.leader.Wall()
	return !known || wall-w.rank.ID.Time() >= object.Millis(haltAfter.Milliseconds())
}

func (x *Executor) remoteness(want *wire.Want) time.Duration {
	return x.router.View.ShelfRoundTrip(x.id, want.Taker) - time.Duration(want.Passed)*passWorth
}
