// Package exec brings an operation and its objects together on one shelf, and
// runs it there.
//
// An operation travels as an errand. It looks at each of its objects, nearest
// first, picks the shelf where least has to move, and waits there while wants
// pull in the rest (errand.go). An object that a waiting operation has is given
// up only to an older one, so the oldest always finishes (want.go). Nothing is
// locked, and none of this state matters to a right answer: if it is lost, the
// origin sends the errand again, and receipts keep it from running twice (run.go).
package exec

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/exec/adaptive"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

const reviewEvery = 250 * time.Millisecond

// Node is what a desk needs from its proxy.
type Node interface {
	// Route sends a message on after its object, wherever that now leads.
	Route(m wire.KeyRouted)
	// Park keeps a message that cannot go anywhere yet, to try again shortly.
	Park(m wire.Message)
	// RetryParked says that held messages may now have better luck.
	RetryParked()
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

// Executor serves the requests for one shelf, during one reign.
type Executor struct {
	Counts Counts

	id     object.ShelfID
	leader *custody.Leader
	router *locate.Router
	node   Node
	share  *timeshare.Scheduler
	stats  *adaptive.AccessStats

	waiters map[wire.Age]*waiter
	// waitingBytes is the sum of their bulk.
	waitingBytes int
	// queues has the keys that waiters here need, or that other shelves want.
	queues map[object.Key]*keyQueue
	// jams has when each object was last waited for in vain, under pull.
	jams map[object.Key]time.Duration
	// dirty lists the keys whose situation changed in this round.
	dirty   []object.Key
	flushed []object.Key // the list before, kept for its room
	// postponed lists those whose waiters did not fit into the last round.
	postponed []object.Key
	// stuck lists those that should leave but could not yet.
	stuck      []object.Key
	reviewedAt time.Duration
}

// New opens a desk, and makes it the keeper's tenant.
func New(oldest *custody.Leader, router *locate.Router, office Node, share *timeshare.Scheduler, trail *adaptive.RecentWrites) *Executor {
	x := &Executor{
		id: oldest.ID(), leader: oldest, router: router, node: office, share: share,
		stats:   adaptive.NewAccessStats(router.View.Shelf(oldest.ID()).Region),
		waiters: map[wire.Age]*waiter{}, queues: map[object.Key]*keyQueue{}, jams: map[object.Key]time.Duration{},
	}
	oldest.Listener = x
	x.stats.Inherit(trail, x.Holds, router.Now)
	for key, o := range oldest.Draft.Objects {
		if o.Home != 0 {
			x.stuck = append(x.stuck, key)
		}
	}
	slices.Sort(x.stuck)
	return x
}

func (x *Executor) object(key object.Key) *object.Object { return x.leader.Draft.Objects[key] }

// Holds reports whether an object is on the shelf.
func (x *Executor) Holds(key object.Key) bool { return x.object(key) != nil }

// Waiting counts the operations that are gathering here.
func (x *Executor) Waiting() int { return len(x.waiters) }

// Busy reports whether operations are only waiting for the next round.
func (x *Executor) Busy() bool { return len(x.postponed) > 0 }

// Hottest describes the shelf's busiest objects.
func (x *Executor) Hottest() []atlas.HotObject { return x.stats.Hottest(3, x.router.Now) }

func (x *Executor) pulls() bool { return x.router.View.Settings.Placement == atlas.Pull }

// Serve takes a message that the arrows have led here. The desk may change it.
func (x *Executor) Serve(m wire.KeyRouted) {
	key := m.Routing().Key
	if key != "" && !x.Holds(key) {
		if place, unused := x.leader.Draft.Hint(key); !unused {
			x.sendOn(m, place)
			return
		}
	}
	switch m := m.(type) {
	case *wire.Read:
		x.onRead(m)
	case *wire.Want:
		x.onWant(m)
	case *wire.OpRequest:
		x.onOpRequest(m)
	}
}

// sendOn deals with a message for an object that is not here.
func (x *Executor) sendOn(m wire.KeyRouted, lead object.Place) {
	route := m.Routing()
	if read, ok := m.(*wire.Read); ok && len(read.Path) == 0 && x.catch(read, x.leader.Departing(route.Key)) {
		return
	}
	if x.leader.OnKeyCommit(route.Key, func() { x.node.Route(m) }) {
		return // it must not overtake the parcel
	}
	if s := x.router.View.Shelf(lead.Shelf); s != nil && s.Ended() {
		lead = object.Place{} // that shelf has told the bucket more
	}
	switch {
	case lead.Moves > route.Place.Moves:
		route.Place = lead
		if want, ok := m.(*wire.Want); ok && route.Retry {
			// A long chase must not pass for an object out of reach: the oldest
			// operation would let go of its others, and never finish.
			x.router.SendToShelf(&wire.WantAck{Taker: want.Taker, Key: route.Key, LastSeen: lead})
		}
	case route.Place.Shelf != 0 && !route.Durable:
		// A dead end: our note has been filed, so the bucket knows more.
		route.Place, route.Durable = object.Place{}, true
	default:
		// Durable records lead here, so the object or its bucket is on its way.
		if x.leader.Draft.Sealed {
			route.Place = object.Place{} // but it will be declined, so the records must be asked again
		}
		x.node.Park(m)
		return
	}
	x.node.Route(m)
}

// onRead lets a read wait if a courier may have told of a change to its object.
func (x *Executor) onRead(m *wire.Read) {
	if x.leader.Exposed(m.Route.Key) && x.changing(m.Route.Key) {
		x.leader.AwaitExposed(func() { x.read(m) })
	} else {
		x.read(m)
	}
}

// changing reports whether the draft has another state of an object than the committed one.
func (x *Executor) changing(key object.Key) bool {
	drafted, committed := x.object(key), x.leader.Committed.Objects[key]
	return drafted == nil || committed == nil || drafted.Version != committed.Version || drafted.Moves != committed.Moves
}

// read answers with the last committed value. It does not wait for writes under way.
func (x *Executor) read(m *wire.Read) {
	key := m.Route.Key
	drafted, committed := x.object(key), x.leader.Committed.Objects[key]
	if committed != nil && drafted != nil && committed.Moves == drafted.Moves {
		if !m.Listing {
			x.stats.Read(key, x.router.RegionOf(m.ReplyTo.Proxy), x.router.Now)
		}
		x.show(m, committed)
	} else if _, unused := x.leader.Committed.Hint(key); unused {
		x.show(m, nil)
	} else if !x.catch(m, drafted) {
		x.leader.OnCommit(custody.Urgent, func() { x.node.Route(m) })
	}
}

// catch answers a read of an object that is only passing through, as its stay
// commits. A read that went after it instead might never catch up.
func (x *Executor) catch(m *wire.Read, passing *object.Object) bool {
	if passing == nil {
		return false
	}
	seen := *passing // the draft may run further ahead meanwhile
	return x.leader.OnKeyCommit(m.Route.Key, func() { x.show(m, &seen) })
}

// show answers a read with a committed state, or with nil for an unused name.
func (x *Executor) show(m *wire.Read, o *object.Object) {
	if o != nil && !x.node.Throttles().Reads.Take(len(o.Value), x.router.Now) {
		x.putOff(m)
		return
	}
	answer := x.answer(m.ReplyTo, m.Route, object.Outcome{Got: []object.Value{{}}})
	if answer.Path = m.Path; o != nil {
		answer.Outcome.Got[0] = o.Visible()
		if m.Listing && len(o.Value) > m.MaxBytes {
			answer.Outcome.Got[0].JSON = nil
			answer.Withheld = len(o.Value)
		}
		if held := x.leader.Committed.Objects[o.Key]; held != nil {
			answer.Places = []object.Place{{Shelf: x.id, Moves: held.Moves}}
		}
	}
	if x.leader.Leased() { // as prove would, without allocating for every read
		x.router.Send(m.ReplyTo.Proxy, answer)
	} else {
		x.readBarrier(m, func() { x.router.Send(m.ReplyTo.Proxy, answer) })
	}
}

func (x *Executor) answer(replyTo wire.ReplyTo, route wire.Route, outcome object.Outcome) *wire.Answer {
	return &wire.Answer{RequestID: replyTo.RequestID, Retry: route.Retry, Holder: x.router.Self, Shelf: x.id, Pressure: x.leader.Pressure(), Outcome: outcome}
}

// readBarrier lets an answer from the committed state go once that is known to be the newest.
func (x *Executor) readBarrier(question wire.Message, answer func()) {
	if !x.leader.ReadBarrier(answer) {
		x.node.Park(question)
	}
}

// Receive takes mail about wants and receipts, and reports whether it was such.
func (x *Executor) Receive(m wire.ShelfMessage) bool {
	switch m := m.(type) {
	case *wire.WantAck:
		x.onQueued(m)
	case *wire.Lookup:
		x.leader.AwaitExposed(func() { x.onLookup(m) })
	case *wire.LookupResponse:
		x.onFound(m)
	case *wire.NamesRequest:
		x.leader.AwaitExposed(func() { x.onNames(m) })
	default:
		return false
	}
	return true
}

// Arrived implements custody.Tenant.
func (x *Executor) Arrived(keys []object.Key, usage []wire.Usage) {
	for _, u := range usage {
		if x.Holds(u.Key) {
			x.stats.Import(u, x.router.Now)
			x.unpackQueue(u.Key, u.Queue)
		}
	}
	for _, key := range keys {
		if c := x.queues[key]; c != nil {
			c.askedAt, c.triedAt = 0, 0
			x.markDirty(key)
		} else if x.object(key).Home != 0 {
			x.expect(key)
		}
	}
	x.node.RetryParked()
}

// Left implements custody.Tenant.
func (x *Executor) Left(key object.Key) (usage wire.Usage, worthSending bool) {
	usage, worthSending = x.stats.Export(key, x.router.Now)
	if c := x.queues[key]; c != nil {
		c.busy = usage.Rate >= adaptive.Busy
		x.markDirty(key)
		if usage.Queue = x.packQueue(key, c); usage.Queue != nil {
			usage.Key, worthSending = key, true
		}
	}
	return usage, worthSending
}

// Needs implements custody.Tenant.
func (x *Executor) Needs(key object.Key) bool { return x.queues[key] != nil }

func (x *Executor) markDirty(key object.Key) { x.dirty = append(x.dirty, key) }

// Flush acts on all that changed in a round, and reports whether there was
// anything. Every operation that can run, and fits into the round, does so before
// any object leaves.
func (x *Executor) Flush() bool {
	if !x.share.RoundFull() {
		x.dirty, x.postponed = append(x.dirty, x.postponed...), nil
	}
	if len(x.dirty) == 0 || !x.leader.Open() {
		return false
	}
	for i := 0; i < len(x.dirty); i++ {
		x.runReady(x.dirty[i])
	}
	stirred := x.dirty
	x.dirty, x.flushed = x.flushed[:0], stirred
	x.couple(stirred)
	var leaving departures
	for _, key := range stirred {
		if c := x.queues[key]; c != nil {
			c.tried = false
		}
		if x.Holds(key) {
			x.dispose(key, &leaving)
		} else {
			x.pursue(key)
		}
	}
	leaving.send(x.leader)
	return true
}

// Tick runs the timers.
func (x *Executor) Tick() {
	if !x.leader.Open() {
		return
	}
	x.tickWaiters()
	x.tickQueues()
	x.dirty, x.stuck = append(x.dirty, x.stuck...), nil
	if x.router.Now-x.reviewedAt >= reviewEvery {
		x.reviewedAt = x.router.Now
		for _, migration := range x.stats.Review(x.router.View, x.router.Now) {
			if !x.pulls() {
				x.migrate(migration)
			}
		}
	}
}

func (x *Executor) migrate(m adaptive.Migration) {
	to := atlas.Rendezvous(x.router.View.OpenShelves(m.To), uint64(m.Keys[0].Bucket().Number))
	if !x.leader.CanGive(to) {
		return
	}
	var transfers []shelf.Transfer
	for _, key := range m.Keys {
		if o := x.object(key); o != nil && o.Home == 0 {
			transfers = append(transfers, shelf.Transfer{Key: key})
		}
	}
	x.Counts.Migrations += uint64(len(transfers))
	x.leader.Give(to, transfers...)
}
