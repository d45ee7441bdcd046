package custody

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	parcelBytes = 1 << 20 // a parcel is closed once it has this much
	outboxLimit = 8192    // parcels on one lane
	firstWindow = 512     // parcels sent again at once
	probeLimit  = 8       // the same, when the taker is merely silent
	// flightBytes bounds the memory of the parcels on the way to one shelf, however fast its links are.
	flightBytes = flow.Most
	// resendAfter, plus a round trip, is how long a taker may stay silent before
	// parcels are sent again, and stalledAfter before it is given no more.
	resendAfter  = 400 * time.Millisecond
	stalledAfter = time.Second
	// A taker may be silent because its link is full. So a lane's probes send large parcels
	// again at probeRate bytes a second at most, but for one probe every longestProbeGap.
	largeParcel     = 64 << 10
	probeRate       = 32 << 10
	longestProbeGap = 8 * time.Second
)

// giver is the sending end of the shelf's lanes.
//
// Invariants:
//   - An ordinary parcel is sent only once its give has committed. For express, see express.go.
//   - A parcel stays in its outbox, and is offered again, until its taker confirms or declines it.
//   - Silence never takes a parcel back: it only stops more from being given.
//   - A taker that keeps confirming parcels gets no copy on a timer, and at most one copy of each.
type giver struct {
	wiring
	// Moves counts the objects given, and Express those of them that went by express.
	Moves, Express uint64

	open  func() bool // whether the leader may serve
	lanes map[shelf.Lane]*outbound
	moves map[object.ShelfID]int // objects given since DrainMoves, by taker
	// passedIn is the last entry in which an object left by express before its take had committed.
	passedIn uint64
}

// outbound is what a giver knows of a lane beyond the shelf's state.
type outbound struct {
	waitingSince time.Duration // for the taker's next answer; 0 if no parcel is out
	sentAt       time.Duration // from when laneTimeout runs
	usedAt       time.Duration // when a new parcel last left
	nextProbe    time.Duration // none is sent before this

	// A lane catches up after its taker has missed a parcel, and so has dropped those that followed.
	window int    // how many parcels may be on the way again; 0 if it is not catching up
	resent uint64 // the last number that was sent again, and may still arrive
	copied uint64 // the highest that ever was
}

func newGiver(w wiring, open func() bool) giver {
	return giver{wiring: w, open: open, lanes: map[shelf.Lane]*outbound{}, moves: map[object.ShelfID]int{}}
}

func (g *giver) lane(id shelf.Lane) *outbound {
	l := g.lanes[id]
	if l == nil {
		l = &outbound{usedAt: g.env.Now}
		g.lanes[id] = l
	}
	return l
}

// CanGive reports whether a shelf seems able to take a parcel soon. Giving to one
// that is not is safe, but the objects are out of reach until it is.
func (g *giver) CanGive(to object.ShelfID) bool {
	return to != g.pipeline.ID() && g.env.View.IsOpen(to) && !g.router.Outages.Stranded(to) && !g.pipeline.Draft.FencedLost(to) &&
		!g.stalled(shelf.Lane{Peer: to}) && !g.stalled(shelf.Lane{Peer: to, Express: true})
}

// stalled reports whether a new parcel would wait long on a lane. One that is catching up moves at most
// flightBytes in a round trip, so it would never catch up if it were given as much.
// An empty lane waits for nothing, even if a parcel was offered after its taker had confirmed it.
func (g *giver) stalled(id shelf.Lane) bool {
	l := g.lanes[id]
	return l != nil && l.waitingSince != 0 && len(g.pipeline.Draft.Lane(id).Outbox) > 0 &&
		(l.window > 0 || g.env.Now-l.waitingSince > stalledAfter || len(g.pipeline.Draft.Lane(id).Outbox) >= g.env.Scale.Of(outboxLimit))
}

// resending reports whether a shelf has yet to confirm a large parcel that it is being sent again, or that an earlier leader left.
func (g *giver) resending(to object.ShelfID) bool {
	return slices.ContainsFunc([]shelf.Lane{{Peer: to}, {Peer: to, Express: true}}, func(id shelf.Lane) bool {
		parcels := g.sendable(id)
		return len(parcels) > 0 && (g.lane(id).sentAt == 0 || parcels[0].Number <= g.lane(id).copied) && parcels[0].Size() >= largeParcel
	})
}

// Transfer describes an object's move to a shelf. With visit, an object that leaves its
// region begins a visit. A visit lasts until the object is back in its own region.
func (g *giver) Transfer(key object.Key, to object.ShelfID, visit bool) shelf.Transfer {
	home := g.pipeline.Draft.Objects.Get(key).Home
	if home == 0 && visit {
		home = g.pipeline.ID()
	}
	if home == to || g.env.View.SameRegion(home, to) {
		home = 0
	}
	return shelf.Transfer{Key: key, Home: home}
}

// Give sends objects to another shelf, by express as far as they can go that way.
// It keeps the list, and leaves out those that are pinned.
func (g *giver) Give(to object.ShelfID, transfers ...shelf.Transfer) {
	transfers = g.unpinned(transfers)
	if len(transfers) == 0 || !g.partnered(to) {
		g.giveAll(shelf.Lane{Peer: to}, transfers)
		return
	}
	var express, ordinary []shelf.Transfer
	for _, transfer := range transfers {
		if g.pipeline.fitForExpress(transfer.Key) {
			if g.pipeline.isDirty(transfer.Key) {
				g.passedIn = g.pipeline.proposed() + 1
			}
			g.pipeline.markClean(transfer.Key)
			express = append(express, transfer)
		} else {
			ordinary = append(ordinary, transfer)
		}
	}
	g.giveAll(shelf.Lane{Peer: to, Express: true}, express)
	g.giveAll(shelf.Lane{Peer: to}, ordinary)
}

// GiveTogether is Give for objects that should arrive at once: none goes by
// express unless all can.
func (g *giver) GiveTogether(to object.ShelfID, transfers ...shelf.Transfer) {
	if slices.ContainsFunc(transfers, func(t shelf.Transfer) bool { return !g.pipeline.fitForExpress(t.Key) }) {
		g.giveAll(shelf.Lane{Peer: to}, g.unpinned(transfers))
	} else {
		g.Give(to, transfers...)
	}
}

func (g *giver) unpinned(transfers []shelf.Transfer) []shelf.Transfer {
	return slices.DeleteFunc(transfers, func(t shelf.Transfer) bool { return g.hooks.Listener.Pinned(t.Key) })
}

func (g *giver) giveAll(id shelf.Lane, transfers []shelf.Transfer) {
	for _, transfer := range transfers {
		if !id.Express && transfer.Home == g.pipeline.ID() {
			g.hooks.Listener.Lending(g.pipeline.Draft.Objects.Get(transfer.Key))
		}
	}
	for len(transfers) > 0 {
		n, _ := fill(g.env.Scale.Of(parcelBytes), transfers, func(t shelf.Transfer) int { return g.pipeline.Draft.Objects.Get(t.Key).Size() })
		g.give(&shelf.Give{Lane: id, Objects: transfers[:n:n]})
		transfers = transfers[n:]
	}
}

// fill takes things from the start of a list until some room is used up, and returns their number and size.
func fill[T any](room int, list []T, size func(T) int) (n, bytes int) {
	for ; n < len(list) && bytes < room; n++ {
		bytes += size(list[n])
	}
	return n, bytes
}

func (g *giver) give(change *shelf.Give) {
	parcel, returning := g.pack(change)
	offer := &wire.Parcel{Parcel: parcel}
	for _, o := range parcel.Objects {
		if usage, worthSending := g.hooks.Listener.Left(o.Key); worthSending {
			offer.Usage = append(offer.Usage, usage)
		}
	}
	g.Moves += uint64(len(change.Objects))
	g.moves[change.Lane.Peer] += len(change.Objects)
	if change.Lane.Express {
		g.Express += uint64(len(change.Objects))
		g.dispatch(offer)
	} else {
		for _, transfer := range change.Objects {
			g.pipeline.Touch(transfer.Key)
		}
		if len(change.Buckets) > 0 || !g.viaCourier(offer) {
			g.pipeline.OnCommit(NewEntry, func() { g.dispatch(offer) })
		}
	}
	g.pipeline.OnCommit(Lazy, func() { g.announce(parcel, returning) })
}

// viaCourier sends an ordinary parcel by courier, and reports whether there is one for it.
func (g *giver) viaCourier(offer *wire.Parcel) bool {
	taker := offer.Parcel.Taker
	to := g.router.Holder(taker)
	b := g.courier.batchFor(to, offer.Msgsize())
	if b == nil {
		return false
	}
	g.courier.addParcel(b, offer.Parcel.Objects, deferredMessage{to: to, write: func(at time.Duration) wire.Message { return g.stamp(offer, at) }})
	g.pipeline.OnCommit(NewEntry, func() {
		if g.router.Holder(taker) != to && g.open() {
			g.offer(shelf.Lane{Peer: taker}, offer.Parcel) // the news of the new leader has brought the earlier ones
		}
	})
	return true
}

// pack makes the give in the draft. It also tells which objects are on their way home.
func (g *giver) pack(change *shelf.Give) (parcel *shelf.Parcel, returning []bool) {
	returning = make([]bool, len(change.Objects))
	for i, transfer := range change.Objects {
		returning[i] = g.pipeline.Draft.Objects.Get(transfer.Key).Home == change.Lane.Peer
		g.pipeline.keepWrite(transfer.Key)
	}
	// Nobody waits for an express give to commit, so it can share a later entry.
	g.pipeline.applyLazy(shelf.Change{Give: change})
	outbox := g.pipeline.Draft.Lane(change.Lane).Outbox
	return outbox[len(outbox)-1], returning
}

// Departing finds an object that has been given, in a parcel that cannot leave
// until that commits.
func (g *giver) Departing(key object.Key) *object.Object {
	if g.courier.Exposed(key) {
		return nil // it may have left, and changed since
	}
	forward := g.pipeline.Draft.Forwards.Get(key)
	id := shelf.Lane{Peer: forward.Shelf}
	for _, parcel := range g.pipeline.Draft.Lane(id).Outbox[len(g.sendable(id)):] {
		for _, o := range parcel.Objects {
			if o.Key == key && o.Moves == forward.Moves {
				return o
			}
		}
	}
	return nil
}

// announce spreads the news of a committed give. The tree does not hear of visits:
// its arrows lead to the object's home, whose forward leads on.
func (g *giver) announce(parcel *shelf.Parcel, returning []bool) {
	for i, o := range parcel.Objects {
		a := object.Arrow{Key: o.Key, Place: object.Place{Shelf: parcel.Taker, Moves: o.Moves}}
		g.backlog.addForward(a, g.env.Now)
		if o.Home == 0 && !returning[i] {
			g.router.Point(a)
			g.router.Reverse(parcel.Taker, a)
		}
	}
}

// Stay ends the visit of an object that will not go home.
func (g *giver) Stay(key object.Key) {
	o := g.pipeline.Draft.Objects.Get(key)
	home := o.Home
	a := object.Arrow{Key: key, Place: object.Place{Shelf: g.pipeline.ID(), Moves: o.Moves}}
	g.pipeline.applyLazy(shelf.Change{Stay: key})
	g.pipeline.Touch(key)
	g.pipeline.OnCommit(Urgent, func() {
		g.router.Point(a)
		g.router.Reverse(home, a)
	})
}

func (g *giver) dispatch(offer *wire.Parcel) {
	g.env.Send(g.router.Holder(offer.Parcel.Taker), g.stamp(offer, g.env.Now))
}

// stamp completes a parcel's first offer, and starts the lane's timeout from when it leaves.
func (g *giver) stamp(offer *wire.Parcel, leavesAt time.Duration) *wire.Parcel {
	id := shelf.Lane{Peer: offer.Parcel.Taker, Express: offer.Parcel.Express}
	l := g.lane(id)
	l.usedAt = g.env.Now
	if l.waitingSince == 0 {
		l.waitingSince = leavesAt
		l.sentAt = leavesAt
	}
	return g.complete(id, offer)
}

// complete adds what every offer says of its giver.
func (g *giver) complete(id shelf.Lane, offer *wire.Parcel) *wire.Parcel {
	draft, committed := g.pipeline.Draft, g.pipeline.Committed
	offer.Term, offer.Cut, offer.Committed = g.pipeline.Term, draft.Cut, committed.Lane(id).Given
	offer.Door = doorOf(committed, id).Term
	// The offer's mark stands for all that the committed log rests on, but only while that log is there to be asked.
	switch {
	case draft.Sealed:
		offer.Seen = slices.Clone(draft.Seen)
	case id.Express && !g.pipeline.hasCommitted(g.passedIn):
		offer.Seen = slices.DeleteFunc(slices.Clone(draft.Seen), committed.Seen.Covers)
	}
	return offer
}

func (g *giver) onTaken(m *wire.Taken) {
	g.pipeline.mark(m.Cut)
	id := shelf.Lane{Peer: m.Taker, Express: m.Express}
	if m.Unconfirmed {
		g.router.SendToShelf(&wire.GiveCommitted{Giver: g.pipeline.ID(), Taker: m.Taker, Number: g.pipeline.Committed.Lane(id).Given})
	}
	outbox := g.pipeline.Draft.Lane(id).Outbox
	if len(outbox) == 0 {
		return
	}
	if m.Final {
		g.retrieve(id, m.Number)
		return
	}
	l := g.lane(id)
	if m.Number >= outbox[0].Number {
		g.pipeline.applyLazy(shelf.Change{Forget: &shelf.Through{Lane: id, Number: m.Number}})
		l.waitingSince = g.env.Now
		l.sentAt = g.env.Now
		if len(g.sendable(id)) == 0 {
			l.waitingSince = 0
		}
	}
	switch {
	case l.window > 0:
		l.window += len(outbox) - len(g.pipeline.Draft.Lane(id).Outbox)
		g.catchUp(id)
	case m.Gap && m.Number >= l.resent:
		g.resend(id)
	}
}

// laneTimeout is how long a lane's taker may take to answer.
func (g *giver) laneTimeout(id shelf.Lane) time.Duration {
	return resendAfter + g.env.View.ShelfRoundTrip(g.pipeline.ID(), id.Peer)
}

// retrieve takes back the parcels after the last one that a sealed shelf took.
func (g *giver) retrieve(id shelf.Lane, taken uint64) {
	var keys []object.Key
	for _, parcel := range g.pipeline.Draft.Lane(id).Outbox {
		if parcel.Number > taken {
			keys = append(keys, parcel.Keys()...)
		}
	}
	g.pipeline.Do(shelf.Change{Retrieve: &shelf.Through{Lane: id, Number: taken}})
	g.lane(id).waitingSince = 0
	g.backlog.checkBuckets()
	for _, key := range keys {
		g.pipeline.Touch(key)
		a := object.Arrow{Key: key, Place: g.pipeline.Draft.Forwards.Get(key)}
		g.pipeline.OnCommit(Urgent, func() {
			g.router.Point(a)
			g.backlog.addForward(a, 0)
		})
	}
	g.hooks.Listener.Arrived(g.pipeline.ID(), keys, nil)
}

// sendable lists the parcels of a lane that may be sent: all express ones, and those whose gives have committed.
func (g *giver) sendable(id shelf.Lane) []*shelf.Parcel {
	outbox := g.pipeline.Draft.Lane(id).Outbox
	for committed := g.pipeline.Committed.Lane(id).Given; !id.Express && len(outbox) > 0 && outbox[len(outbox)-1].Number > committed; {
		outbox = outbox[:len(outbox)-1]
	}
	return outbox
}

// resendTo offers a shelf all the parcels that it has not confirmed.
// A lost one must not get what has been abandoned to it.
func (g *giver) resendTo(to object.ShelfID) {
	if g.pipeline.Draft.FencedLost(to) && g.pipeline.Draft.GuestLane(to).Lent > 0 {
		return
	}
	for _, id := range []shelf.Lane{{Peer: to}, {Peer: to, Express: true}} {
		if l := g.lanes[id]; l != nil {
			l.waitingSince = 0 // the new leader has not kept us waiting
		}
		g.resend(id)
	}
}

// resend begins to send a lane's parcels again, from the oldest.
func (g *giver) resend(id shelf.Lane) {
	if len(g.sendable(id)) > 0 {
		l := g.lane(id)
		l.window, l.resent = g.env.Scale.Of(firstWindow), 0
		g.catchUp(id)
	}
}

// catchUp sends the parcels that have come into a lane's window. The window grows by each parcel
// that is confirmed, and so doubles with each round trip, as in TCP's slow start, up to flightBytes.
// It stands still while the taker does.
func (g *giver) catchUp(id shelf.Lane) {
	l, bytes := g.lane(id), 0
	for i, parcel := range g.sendable(id) {
		if i == l.window || bytes >= g.env.Scale.Of(flightBytes) {
			return
		}
		bytes += parcel.Size()
		if parcel.Number > l.resent {
			l.resent = parcel.Number
			g.offer(id, parcel)
		}
	}
	l.window = 0
}

// probe offers parcels again to a taker that has confirmed none for too long. It may be overloaded,
// so of many parcels it gets only the last. If it lacks the others, it will say so.
func (g *giver) probe(id shelf.Lane) {
	l := g.lane(id)
	l.sentAt = g.env.Now
	if g.env.Now < l.nextProbe {
		return
	}
	l.window, l.resent = 0, 0 // what was sent again may be lost too
	parcels := g.sendable(id)
	if len(parcels) > g.env.Scale.Of(probeLimit) {
		parcels = parcels[len(parcels)-1:]
	}
	bytes := 0
	for _, parcel := range parcels {
		if size := parcel.Size(); size >= largeParcel {
			bytes += size
		}
		g.offer(id, parcel)
	}
	l.nextProbe = g.env.Now + min(time.Duration(bytes)*time.Second/probeRate, longestProbeGap)
}

func (g *giver) offer(id shelf.Lane, parcel *shelf.Parcel) {
	l := g.lane(id)
	l.sentAt, l.copied = g.env.Now, max(l.copied, parcel.Number)
	if l.waitingSince == 0 {
		l.waitingSince = g.env.Now
	}
	g.router.SendToShelf(g.complete(id, &wire.Parcel{Parcel: parcel}))
}

// tickLane probes a taker whose answer is overdue. The parcels that an earlier leader left are all
// sent, since it may have sent none of them.
func (g *giver) tickLane(id shelf.Lane) {
	switch l := g.lane(id); {
	case len(g.sendable(id)) == 0:
	case l.sentAt == 0:
		g.resend(id)
	case g.env.Now-l.sentAt > g.laneTimeout(id):
		g.router.RefreshLeader(id.Peer)
		g.courier.BackOffCouriers(g.router.Holder(id.Peer))
		g.probe(id)
	}
}

// DrainMoves counts the objects given since the last call.
func (g *giver) DrainMoves() (moves []atlas.Move) {
	for _, to := range slices.Sorted(maps.Keys(g.moves)) {
		moves = append(moves, atlas.Move{To: to, Objects: g.moves[to]})
	}
	clear(g.moves)
	return moves
}
