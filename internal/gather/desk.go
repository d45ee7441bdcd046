// Package gather brings an operation and its objects together on one shelf, and
// runs it there.
//
// An operation travels as an errand. It looks at each of its objects, nearest
// first, picks the shelf where least has to move, and waits there while wants
// pull in the rest (errand.go). An object that a waiting operation has is given
// up only to an older one, so the oldest always finishes (want.go). Nothing is
// locked, and none of this state matters to a right answer: if it is lost, the
// origin sends the errand again, and receipts keep it from running twice (run.go).
package gather

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/budget"
	"github.com/halden-market/fletch/internal/custody"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/placement"
	"github.com/halden-market/fletch/internal/procedure"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/shelf"
	"github.com/halden-market/fletch/internal/timeshare"
	"github.com/halden-market/fletch/internal/wire"
)

const reviewEvery = 250 * time.Millisecond

// Office is what a desk needs from its proxy.
type Office interface {
	// Seek sends a message on after its object, wherever that now leads.
	Seek(m wire.Seeker)
	// Hold keeps a message that cannot go anywhere yet, to try again shortly.
	Hold(m wire.Message)
	// Stir says that held messages may now have better luck.
	Stir()
	// Module returns a module of at least some version, or nil if there is none yet.
	Module(name string, version uint64) *procedure.Module
	// Lag is how long the proxy's inputs have lately waited for their turn.
	Lag() time.Duration
	// Throttles are shared by all the desks of a proxy.
	Throttles() *budget.Throttles
	// Crowded reports whether so many messages are held that no more should be by choice.
	Crowded() bool
}

// Counts tell what desks have done.
type Counts struct {
	Runs, Visits, Migrations uint64
}

// Desk serves the requests for one shelf, during one reign.
type Desk struct {
	Counts Counts

	id     object.ShelfID
	keeper *custody.Keeper
	router *route.Router
	office Office
	share  *timeshare.Scheduler
	ledger *placement.Ledger

	waiters map[wire.Age]*waiter
	// waitingBytes is the sum of their bulk.
	waitingBytes int
	// claims has the keys that waiters here need, or that other shelves want.
	claims map[object.Key]*claim
	// jams has when each object was last waited for in vain, under pull.
	jams map[object.Key]time.Duration
	// stirred lists the keys whose situation changed in this round.
	stirred []object.Key
	flushed []object.Key // the list before, kept for its room
	// postponed lists those whose waiters did not fit into the last round.
	postponed []object.Key
	// stuck lists those that should leave but could not yet.
	stuck      []object.Key
	reviewedAt time.Duration
}

// New opens a desk, and makes it the keeper's tenant.
func New(keeper *custody.Keeper, router *route.Router, office Office, share *timeshare.Scheduler, trail *placement.Trail) *Desk {
	d := &Desk{
		id: keeper.ID(), keeper: keeper, router: router, office: office, share: share,
		ledger:  placement.NewLedger(router.View.Shelf(keeper.ID()).Region),
		waiters: map[wire.Age]*waiter{}, claims: map[object.Key]*claim{}, jams: map[object.Key]time.Duration{},
	}
	keeper.Tenant = d
	d.ledger.Inherit(trail, d.Holds, router.Now)
	for key, o := range keeper.Draft.Objects {
		if o.Home != 0 {
			d.stuck = append(d.stuck, key)
		}
	}
	slices.Sort(d.stuck)
	return d
}

func (d *Desk) object(key object.Key) *object.Object { return d.keeper.Draft.Objects[key] }

// Holds reports whether an object is on the shelf.
func (d *Desk) Holds(key object.Key) bool { return d.object(key) != nil }

// Waiting counts the operations that are gathering here.
func (d *Desk) Waiting() int { return len(d.waiters) }

// Busy reports whether operations are only waiting for the next round.
func (d *Desk) Busy() bool { return len(d.postponed) > 0 }

// Hottest describes the shelf's busiest objects.
func (d *Desk) Hottest() []atlas.HotObject { return d.ledger.Hottest(3, d.router.Now) }

func (d *Desk) pulls() bool { return d.router.View.Settings.Placement == atlas.Pull }

// Serve takes a message that the arrows have led here. The desk may change it.
func (d *Desk) Serve(m wire.Seeker) {
	key := m.Seeking().Key
	if key != "" && !d.Holds(key) {
		if place, unused := d.keeper.Draft.Lead(key); !unused {
			d.sendOn(m, place)
			return
		}
	}
	switch m := m.(type) {
	case *wire.Read:
		d.onRead(m)
	case *wire.Want:
		d.onWant(m)
	case *wire.Errand:
		d.onErrand(m)
	}
}

// sendOn deals with a message for an object that is not here.
func (d *Desk) sendOn(m wire.Seeker, lead object.Place) {
	seek := m.Seeking()
	if read, ok := m.(*wire.Read); ok && len(read.Path) == 0 && d.catch(read, d.keeper.Departing(seek.Key)) {
		return
	}
	if d.keeper.AfterKey(seek.Key, func() { d.office.Seek(m) }) {
		return // it must not overtake the parcel
	}
	if s := d.router.View.Shelf(lead.Shelf); s != nil && s.Ended() {
		lead = object.Place{} // that shelf has told the bucket more
	}
	switch {
	case lead.Moves > seek.Place.Moves:
		seek.Place = lead
		if want, ok := m.(*wire.Want); ok && seek.Again {
			// A long chase must not pass for an object out of reach: the oldest
			// operation would let go of its others, and never finish.
			d.router.Post(&wire.Queued{Taker: want.Taker, Key: seek.Key, Trail: lead})
		}
	case seek.Place.Shelf != 0 && !seek.Durable:
		// A dead end: our note has been filed, so the bucket knows more.
		seek.Place, seek.Durable = object.Place{}, true
	default:
		// Durable records lead here, so the object or its bucket is on its way.
		if d.keeper.Draft.Sealed {
			seek.Place = object.Place{} // but it will be declined, so the records must be asked again
		}
		d.office.Hold(m)
		return
	}
	d.office.Seek(m)
}

// onRead lets a read wait if a courier may have told of a change to its object.
func (d *Desk) onRead(m *wire.Read) {
	if d.keeper.Exposed(m.Seek.Key) && d.changing(m.Seek.Key) {
		d.keeper.CatchUp(func() { d.read(m) })
	} else {
		d.read(m)
	}
}

// changing reports whether the draft has another state of an object than the committed one.
func (d *Desk) changing(key object.Key) bool {
	drafted, committed := d.object(key), d.keeper.Committed.Objects[key]
	return drafted == nil || committed == nil || drafted.Version != committed.Version || drafted.Moves != committed.Moves
}

// read answers with the last committed value. It does not wait for writes under way.
func (d *Desk) read(m *wire.Read) {
	key := m.Seek.Key
	drafted, committed := d.object(key), d.keeper.Committed.Objects[key]
	if committed != nil && drafted != nil && committed.Moves == drafted.Moves {
		if !m.Listing {
			d.ledger.Read(key, d.router.RegionOf(m.Asker.Proxy), d.router.Now)
		}
		d.show(m, committed)
	} else if _, unused := d.keeper.Committed.Lead(key); unused {
		d.show(m, nil)
	} else if !d.catch(m, drafted) {
		d.keeper.After(func() { d.office.Seek(m) })
	}
}

// catch answers a read of an object that is only passing through, as its stay
// commits. A read that went after it instead might never catch up.
func (d *Desk) catch(m *wire.Read, passing *object.Object) bool {
	if passing == nil {
		return false
	}
	seen := *passing // the draft may run further ahead meanwhile
	return d.keeper.AfterKey(m.Seek.Key, func() { d.show(m, &seen) })
}

// show answers a read with a committed state, or with nil for an unused name.
func (d *Desk) show(m *wire.Read, o *object.Object) {
	if o != nil && !d.office.Throttles().Reads.Take(len(o.Value), d.router.Now) {
		d.putOff(m)
		return
	}
	answer := d.answer(m.Asker, m.Seek, object.Outcome{Got: []object.Value{{}}})
	if answer.Path = m.Path; o != nil {
		answer.Outcome.Got[0] = o.Visible()
		if m.Listing && len(o.Value) > m.MaxBytes {
			answer.Outcome.Got[0].JSON = nil
			answer.Withheld = len(o.Value)
		}
		if held := d.keeper.Committed.Objects[o.Key]; held != nil {
			answer.Places = []object.Place{{Shelf: d.id, Moves: held.Moves}}
		}
	}
	if d.keeper.Leased() { // as prove would, without allocating for every read
		d.router.Send(m.Asker.Proxy, answer)
	} else {
		d.prove(m, func() { d.router.Send(m.Asker.Proxy, answer) })
	}
}

func (d *Desk) answer(asker wire.Asker, seek wire.Seek, outcome object.Outcome) *wire.Answer {
	return &wire.Answer{Ticket: asker.Ticket, Again: seek.Again, Holder: d.router.Self, Shelf: d.id, Pressure: d.keeper.Pressure(), Outcome: outcome}
}

// prove lets an answer from the committed state go once that is known to be the newest.
func (d *Desk) prove(question wire.Message, answer func()) {
	if !d.keeper.Prove(answer) {
		d.office.Hold(question)
	}
}

// Receive takes mail about wants and receipts, and reports whether it was such.
func (d *Desk) Receive(m wire.Mail) bool {
	switch m := m.(type) {
	case *wire.Queued:
		d.onQueued(m)
	case *wire.Lookup:
		d.keeper.CatchUp(func() { d.onLookup(m) })
	case *wire.Found:
		d.onFound(m)
	case *wire.Names:
		d.keeper.CatchUp(func() { d.onNames(m) })
	default:
		return false
	}
	return true
}

// Arrived implements custody.Tenant.
func (d *Desk) Arrived(keys []object.Key, usage []wire.Usage) {
	for _, u := range usage {
		if d.Holds(u.Key) {
			d.ledger.Import(u, d.router.Now)
			d.unpackQueue(u.Key, u.Queue)
		}
	}
	for _, key := range keys {
		if c := d.claims[key]; c != nil {
			c.askedAt, c.triedAt = 0, 0
			d.stir(key)
		} else if d.object(key).Home != 0 {
			d.expect(key)
		}
	}
	d.office.Stir()
}

// Left implements custody.Tenant.
func (d *Desk) Left(key object.Key) (usage wire.Usage, worthSending bool) {
	usage, worthSending = d.ledger.Export(key, d.router.Now)
	if c := d.claims[key]; c != nil {
		c.busy = usage.Rate >= placement.Busy
		d.stir(key)
		if usage.Queue = d.packQueue(key, c); usage.Queue != nil {
			usage.Key, worthSending = key, true
		}
	}
	return usage, worthSending
}

// Needs implements custody.Tenant.
func (d *Desk) Needs(key object.Key) bool { return d.claims[key] != nil }

func (d *Desk) stir(key object.Key) { d.stirred = append(d.stirred, key) }

// Flush acts on all that changed in a round, and reports whether there was
// anything. Every operation that can run, and fits into the round, does so before
// any object leaves.
func (d *Desk) Flush() bool {
	if !d.share.RoundFull() {
		d.stirred, d.postponed = append(d.stirred, d.postponed...), nil
	}
	if len(d.stirred) == 0 || !d.keeper.Open() {
		return false
	}
	for i := 0; i < len(d.stirred); i++ {
		d.runReady(d.stirred[i])
	}
	stirred := d.stirred
	d.stirred, d.flushed = d.flushed[:0], stirred
	d.couple(stirred)
	var leaving departures
	for _, key := range stirred {
		if c := d.claims[key]; c != nil {
			c.tried = false
		}
		if d.Holds(key) {
			d.dispose(key, &leaving)
		} else {
			d.pursue(key)
		}
	}
	leaving.send(d.keeper)
	return true
}

// Tick runs the timers.
func (d *Desk) Tick() {
	if !d.keeper.Open() {
		return
	}
	d.tickWaiters()
	d.tickClaims()
	d.stirred, d.stuck = append(d.stirred, d.stuck...), nil
	if d.router.Now-d.reviewedAt >= reviewEvery {
		d.reviewedAt = d.router.Now
		for _, migration := range d.ledger.Review(d.router.View, d.router.Now) {
			if !d.pulls() {
				d.migrate(migration)
			}
		}
	}
}

func (d *Desk) migrate(m placement.Migration) {
	to := atlas.Rendezvous(d.router.View.OpenShelves(m.To), uint64(m.Keys[0].Bucket().Number))
	if !d.keeper.CanGive(to) {
		return
	}
	var leavers []shelf.Leaver
	for _, key := range m.Keys {
		if o := d.object(key); o != nil && o.Home == 0 {
			leavers = append(leavers, shelf.Leaver{Key: key})
		}
	}
	d.Counts.Migrations += uint64(len(leavers))
	d.keeper.Give(to, leavers...)
}
