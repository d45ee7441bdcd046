package gather

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/arrow"
	"github.com/halden-market/fletch/internal/custody"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/placement"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	// askAgainAfter is how long a want may go without its object before it is repeated.
	askAgainAfter = 700 * time.Millisecond
	// errandLag is how long a visiting object waits for the errand that it came with.
	errandLag = 400 * time.Millisecond
	// detourWeight is how much longer a want must have waited than a nearer one, for
	// each unit of extra distance, to be served first.
	detourWeight = 8
	// starveAfter is well beyond one tour of the world.
	starveAfter = 5 * time.Second
)

// claim is everyone who is after one object, as far as this shelf is concerned.
type claim struct {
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

func (d *Desk) claim(key object.Key) *claim {
	c := d.claims[key]
	if c == nil {
		c = &claim{}
		d.claims[key] = c
	}
	return c
}

func (d *Desk) expect(key object.Key) { d.claim(key).awaited = d.router.Now + errandLag }

func (d *Desk) onWant(m *wire.Want) {
	key := m.Seek.Key
	if !d.Holds(key) {
		if m.Taker == d.id && d.claims[key] == nil {
			return
		}
		if m.Taker != d.id && !d.keeper.CanGive(m.Taker) {
			d.office.Hold(m) // its shelf has spoken, so it is probably just coming back
			return
		}
		d.keeper.Lend(key)
		d.Arrived([]object.Key{key}, nil)
	}
	if m.Taker == d.id {
		return
	}
	if here := d.sight(d.object(key)); m.Rival.Seen && here.Rate >= placement.Busy &&
		placement.Host([]wire.Sighting{here, m.Rival}, d.router.View) == d.id {
		d.router.Post(&wire.Queued{Taker: m.Taker, Key: key, Declined: here})
		return
	}
	c := d.claim(key)
	if d.pulls() && !d.admit(c, m) {
		return
	}
	if m.Seek.Again {
		d.router.Post(&wire.Queued{Taker: m.Taker, Key: key})
	}
	c.wants, c.wantsAt = arrow.Enqueue(c.wants, m), d.router.Now
	d.stir(key)
}

func (d *Desk) onQueued(m *wire.Queued) {
	c := d.claims[m.Key]
	if c == nil || d.Holds(m.Key) {
		return
	}
	if m.Trail.Shelf != 0 {
		if m.Trail.Moves > c.place.Moves {
			c.heardAt, c.place = d.router.Now, m.Trail
		}
		return
	}
	if c.heardAt = d.router.Now; m.Declined.Seen {
		c.askedAt, c.place = 0, m.Declined.Place
		d.follow(m.Key, c, m.Declined)
		d.stir(m.Key)
	}
}

// dispose decides whether an object on the shelf stays, and if not where it goes.
func (d *Desk) dispose(key object.Key, leaving *departures) {
	if leaving.has(key) {
		return
	}
	if home := d.router.View.Shelf(d.object(key).Home); home != nil && d.ledger.Uprooted(key, home.Region, d.router.Now) {
		d.keeper.Stay(key)
	}
	if c := d.claims[key]; c != nil {
		if d.pulls() {
			if d.drive(key, leaving) {
				return
			}
		} else if want := d.nextTaker(key, c); want != nil {
			c.wants = slices.DeleteFunc(c.wants, func(w *wire.Want) bool { return w == want })
			leaving.add(want.Taker, d.leaver(key, want.Taker, want.Age.Origin))
			return
		}
		if len(c.waiters)+len(c.wants) > 0 || d.router.Now < c.awaited || c.remembers(d.router.Now) {
			return
		}
		delete(d.claims, key)
	}
	if to := d.belongs(key); to != 0 {
		leaving.add(to, shelf.Leaver{Key: key})
	}
}

// nextTaker picks the want to satisfy now, if any, under adaptive placement.
// An object that is kept goes only to an older operation. Otherwise near takers
// come first, so that it tours a region before it crosses an ocean, but every want
// gains on them as it ages.
func (d *Desk) nextTaker(key object.Key, c *claim) (next *wire.Want) {
	if len(c.wants) == 0 {
		return nil
	}
	keeper := d.keeperOf(key)
	var soonest object.Millis
	for _, want := range c.wants {
		if keeper != nil && (next != nil || d.precedes(keeper, want)) {
			break
		}
		due := want.Age.ID.Time() + detourWeight*object.Millis(d.router.View.Between(d.id, want.Taker).Milliseconds())
		if d.keeper.CanGive(want.Taker) && (next == nil || due < soonest) {
			next, soonest = want, due
		}
		if next != nil && d.starves(next.Age) {
			break
		}
	}
	return next
}

// starves reports whether an operation has waited so long that its wants are served
// strictly by age and follow their objects directly, or under pull that it may be pooled.
// Touring by distance is faster for operations on one object, but seldom brings several
// to one shelf at once.
func (d *Desk) starves(age wire.Age) bool { return d.elapsed(age.ID.Time(), starveAfter) }

// elapsed reports whether a moment is known to be more than some time ago, by the replicas' clocks.
func (d *Desk) elapsed(since object.Millis, span time.Duration) bool {
	wall, known := d.keeper.Wall()
	return known && wall-since > object.Millis(span.Milliseconds())
}

// precedes reports whether a waiter here goes before a want. Repeats of one errand
// may wait on two shelves, and must not each give way to the other.
func (d *Desk) precedes(w *waiter, want *wire.Want) bool {
	return cmp.Or(w.rank.Compare(want.Age), cmp.Compare(d.id, want.Taker)) < 0
}

// belongs names another shelf that an unclaimed object should go to, or returns 0.
func (d *Desk) belongs(key object.Key) object.ShelfID {
	view, now := d.router.View, d.router.Now
	home := view.Shelf(d.object(key).Home)
	if home == nil {
		if origin, follows := d.ledger.Follows(key, now); follows && !d.pulls() && d.keeper.CanGive(d.router.ShelfOf(origin)) {
			d.Counts.Migrations++
			return d.router.ShelfOf(origin)
		}
		return 0
	}
	switch to := view.Successor(home.ID); {
	case to == d.id || to == 0:
		d.keeper.Stay(key)
	case d.keeper.CanGive(to):
		return to
	case !slices.Contains(d.stuck, key):
		d.stuck = append(d.stuck, key)
	}
	return 0
}

// pursue acts for those who are after an object that is not on the shelf.
func (d *Desk) pursue(key object.Key) {
	c := d.claims[key]
	if c == nil {
		return
	}
	c.awaited = 0
	wants := c.wants
	c.wants = nil
	for _, want := range wants {
		// Its hops go on counting: a want that never ended would outlive its
		// operation, and keep calling the object to a shelf where nobody waits.
		want.Seek.Again, want.Seek.Place = d.starves(want.Age), object.Place{Shelf: d.id}
		d.Serve(want)
	}
	if c.busy && !d.pulls() {
		c.busy = false
		d.follow(key, c, wire.Sighting{Place: d.keeper.Draft.Notes[key], Counted: true})
	}
	if d.Holds(key) {
		return // the name was unused again, and has been lent anew
	}
	if len(c.waiters) == 0 {
		delete(d.claims, key)
	} else if c.askedAt == 0 || c.waiters[0].rank.Compare(c.askedFor) < 0 {
		d.ask(key, c, false)
	}
}

// ask sends one want on behalf of all who wait here for an object.
func (d *Desk) ask(key object.Key, c *claim, again bool) {
	if c.askedAt == 0 {
		c.heardAt = d.router.Now
	}
	c.askedAt, c.askedFor = d.router.Now, c.waiters[0].rank
	if note := d.keeper.Draft.Notes[key]; note.Moves > c.place.Moves {
		c.place = note
	}
	if c.place.Shelf == d.id && !again && !d.pulls() {
		return // it was sent ahead of its errand
	}
	want := &wire.Want{Seek: wire.Seek{Key: key, Place: c.place, Consulted: true, Again: again}, Taker: d.id, Age: c.askedFor, Rival: d.rival(c.waiters[0])}
	if d.pulls() {
		want.With, want.Knew = d.alsoLacks(c.waiters[0], key), max(c.place.Moves, d.router.Arrows.Place(key).Moves)
	}
	if again && d.router.Now-c.heardAt > unreachableAfter {
		want.Seek.Place, want.Seek.Durable = object.Place{}, true
	}
	if !d.keeper.AfterKey(key, func() { d.office.Seek(want) }) {
		d.office.Seek(want)
	}
}

// Hurry repeats the wants soon, now that some shelf has a new leader.
func (d *Desk) Hurry() {
	for _, c := range d.claims {
		if c.askedAt != 0 {
			c.askedAt = min(c.askedAt, d.router.Now-askAgainAfter*3/4)
		}
	}
}

func (d *Desk) tickClaims() {
	now := d.router.Now
	for _, key := range slices.Sorted(maps.Keys(d.claims)) {
		c := d.claims[key]
		if d.stir(key); now-c.wantsAt > 2*askAgainAfter {
			c.wants = nil
		}
		if len(c.waiters) > 0 && !d.Holds(key) && c.askedAt != 0 && now-c.askedAt > askAgainAfter {
			d.ask(key, c, true)
		}
	}
}

// departures gathers the objects that leave in one round, to share parcels.
type departures struct {
	takers  []object.ShelfID
	leavers map[object.ShelfID][]shelf.Leaver
	keys    map[object.Key]bool
	// trains are the objects that must not be parted on the way.
	trains []train
	// halted has the objects of the trains that stay, so that each is judged once.
	halted map[object.Key]bool
}

func (l *departures) has(key object.Key) bool { return l.keys[key] }

func (l *departures) add(to object.ShelfID, leaver shelf.Leaver) {
	if l.mark(leaver.Key); l.leavers[to] == nil {
		l.takers = append(l.takers, to)
	}
	l.leavers[to] = append(l.leavers[to], leaver)
}

func (l *departures) addTrain(t train) {
	if len(t.leavers) == 1 {
		l.add(t.to, t.leavers[0])
		return
	}
	l.trains = append(l.trains, t)
	for _, leaver := range t.leavers {
		l.mark(leaver.Key)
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
		l.leavers, l.keys = map[object.ShelfID][]shelf.Leaver{}, map[object.Key]bool{}
	}
	l.keys[key] = true
}

func (l *departures) send(keeper *custody.Keeper) {
	for _, t := range l.trains {
		keeper.GiveTogether(t.to, t.leavers...)
	}
	for _, to := range l.takers {
		// Since an object was listed, an errand that went after another may have taken it along.
		keeper.Give(to, slices.DeleteFunc(l.leavers[to], func(o shelf.Leaver) bool { return keeper.Draft.Objects[o.Key] == nil })...)
	}
}
