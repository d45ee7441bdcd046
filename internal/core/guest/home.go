package guest

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/timeshare"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// A lane's parties leave every usualGap. Guests that would queue at the host anyhow spend one part in waitShare
	// of that time here, up to fullGap, since fewer parties shorten that queue.
	usualGap  = 10 * time.Millisecond
	waitShare = 4
	fullGap   = 25 * time.Millisecond
	partySize = 64
	// maxOut bounds a shelf's guests, and maxAhead the parties of a lane whose replies its host must keep.
	maxOut   = 8192
	maxAhead = 4096
	// resendAfter, plus a round trip and the host's queue, is how long a party may go without its replies.
	resendAfter = 400 * time.Millisecond
	// mostLeaders is how many of a host's leaders are sent a party's calls. One of those may be what kills them.
	mostLeaders = 2
	// unfitFor is how long calls visit, once one of their caller and procedure has been unfit to be a guest.
	unfitFor = 2 * time.Second
	maxUnfit = 1024
)

// Owner is what a Home needs from whoever runs its shelf's operations.
type Owner interface {
	// Store logs the receipt and the follow-ups of a guest that has run. With keepTogether, only its own objects may carry those.
	Store(pin *shelf.Pin, outcome *object.Outcome, keepTogether bool)
	// Unpinned tells of an object that may be used again.
	Unpinned(key object.Key)
	// Route takes a message as if it had just arrived.
	Route(m wire.KeyRouted)
	// WarnIfStranded tells whoever waits for a message that a shelf is not worth a long wait.
	WarnIfStranded(m wire.KeyRouted, shelf object.ShelfID)
}

// Home sends a shelf's calls to their hosts, for one term of its leader.
//
// Invariants:
//   - The lanes' parties are those that are out in the draft.
//   - An object is pinned if, and only if, its guest is waiting in a lane, or is in one of those parties.
type Home struct {
	env    *env.Env
	router *locate.Router
	leader *custody.Leader
	owner  Owner

	Pins
	lanes []*lane
	out   int                                 // guests that wait or are out
	unfit map[timeshare.Account]time.Duration // until when
}

// lane is the guests for one host.
type lane struct {
	host    object.ShelfID
	waiting [len(object.Priorities)][]*call
	leaveAt time.Duration // the earliest time for the next parties
	parties []*party      // in order
	heardAt time.Duration
}

type party struct {
	number   uint64
	priority object.Priority
	calls    []*call
	guests   []wire.Guest // nil once it is to be recalled
	traced   bool

	sentAt  time.Duration // 0 until it has left
	sentTo  object.ProxyID
	leaders int // that it has been sent to
}

// NewHome takes over the parties that earlier leaders have sent.
func NewHome(e *env.Env, router *locate.Router, leader *custody.Leader, owner Owner) *Home {
	h := &Home{env: e, router: router, leader: leader, owner: owner, Pins: newPins(e, leader, owner), unfit: map[timeshare.Account]time.Duration{}}
	for _, logged := range leader.Draft.GuestLanes {
		for _, out := range logged.Out {
			p, l := &party{number: out.Number}, h.lane(out.Host)
			for _, pin := range out.Pins {
				p.calls = append(p.calls, &call{Pin: pin, host: out.Host})
			}
			h.admit(p.calls...)
			l.parties = append(l.parties, p)
		}
	}
	return h
}

func (h *Home) lane(host object.ShelfID) *lane {
	at := slices.IndexFunc(h.lanes, func(l *lane) bool { return l.host == host })
	if at < 0 {
		at = len(h.lanes)
		h.lanes = append(h.lanes, &lane{host: host})
	}
	return h.lanes[at]
}

func (h *Home) admit(calls ...*call) {
	h.out += len(calls)
	for _, c := range calls {
		h.pin(c)
	}
}

// Out counts the guests whose replies are yet to be stored.
func (h *Home) Out() int { return h.out }

// Takes reports whether an operation could go to a host as a guest, as far as their lane is concerned.
func (h *Home) Takes(op *object.Operation, host object.ShelfID) bool {
	logged := h.leader.Draft.GuestLane(host)
	return h.reaches(host) && h.out < h.env.Scale.Of(maxOut) && logged.Lent-logged.Done() < uint64(h.env.Scale.Of(maxAhead)) &&
		(len(h.unfit) == 0 || h.unfit[timeshare.AccountOf(op)] == 0)
}

func (h *Home) reaches(host object.ShelfID) bool {
	draft := h.leader.Draft
	return host != draft.ID && h.env.View.IsOpen(host) && !draft.FencedLost(host) && !draft.Sealed
}

// Lend pins the objects of a request that has no receipt and may run, and has it leave with the next party.
func (h *Home) Lend(r *wire.OpRequest, host object.ShelfID, pin shelf.Pin, guest wire.Guest) {
	c := &call{Pin: pin, host: host, request: r, since: h.env.Now, guest: guest}
	h.env.NoteMoving(r, wire.MovingOut, func(key object.Key) bool { return slices.Contains(pin.Keys, key) })
	h.admit(c)
	l := h.lane(host)
	l.waiting[r.Route.Priority] = append(l.waiting[r.Route.Priority], c)
}

func (l *lane) hasWaiting() bool {
	return slices.ContainsFunc(l.waiting[:], func(calls []*call) bool { return len(calls) > 0 })
}

// Wake is when Flush will next have something to do, if it will.
func (h *Home) Wake() (at time.Duration, needed bool) {
	for _, l := range h.lanes {
		if l.hasWaiting() && (!needed || l.leaveAt < at) {
			at, needed = l.leaveAt, true
		}
	}
	return at, needed
}

// Flush logs the parties whose time has come, and reports whether there were any. The leader must be open.
func (h *Home) Flush() (progressed bool) {
	for i := 0; i < len(h.lanes); i++ { // a call that is turned back may add a lane
		l := h.lanes[i]
		if h.env.Now < l.leaveAt || !l.hasWaiting() {
			continue
		}
		waiting := l.waiting
		clear(l.waiting[:])
		l.leaveAt = h.env.Now + max(usualGap, min(h.router.Rush(l.host).Wait/waitShare, fullGap))
		for priority, calls := range waiting {
			if !h.reaches(l.host) {
				h.release(calls, nil)
				continue
			}
			for part := range slices.Chunk(calls, h.env.Scale.Of(partySize)) {
				h.send(l, &party{priority: object.Priority(priority), calls: part})
			}
		}
		progressed = true
	}
	return progressed
}

// send logs a party, and has it leave once that has committed.
func (h *Home) send(l *lane, p *party) {
	p.number = h.leader.Draft.GuestLane(l.host).Lent + 1
	logged := &shelf.Party{Host: l.host, Number: p.number, Pins: make([]shelf.Pin, len(p.calls))}
	p.guests = make([]wire.Guest, len(p.calls))
	for i, c := range p.calls {
		logged.Pins[i], p.guests[i] = c.Pin, c.guest
		p.traced = p.traced || c.request.Route.Trace != nil
	}
	l.parties = append(l.parties, p)
	h.leader.Do(shelf.Change{Lend: logged})
	keys := logged.Keys()
	h.leader.Courier.Union(keys)

	to, m := h.router.Holder(l.host), h.message(l.host, p)
	p.sentTo, p.leaders = to, 1
	byCourier := h.leader.Courier.SendViaCourier(to, keys[0], m.Msgsize(), func(time.Duration) wire.Message { return m })
	h.leader.OnCommit(custody.NewEntry, func() {
		p.sentAt = h.env.Now
		if !byCourier || h.router.Holder(l.host) != to {
			h.offer(l, p)
		}
	})
}

// message tells a host of a party, which may be nil.
func (h *Home) message(host object.ShelfID, p *party) *wire.Party {
	m := &wire.Party{Home: h.leader.ID(), Host: host, Done: h.leader.Committed.GuestLane(host).Done(), Cut: h.leader.Draft.Cut}
	if p != nil {
		m.Number, m.Priority, m.Guests, m.Traced = p.number, p.priority, p.guests, p.traced
	}
	return m
}

// offer sends a party whose number has committed.
func (h *Home) offer(l *lane, p *party) {
	if to := h.router.Holder(l.host); to != p.sentTo {
		p.sentTo = to
		p.leaders++
	}
	if p.leaders > mostLeaders {
		p.guests = nil
	}
	p.sentAt = h.env.Now
	h.router.SendToShelf(h.message(l.host, p))
}

// Resend sends again the parties that may have been lost. A host that is silent may be overloaded, so it gets only the oldest.
func (h *Home) Resend() {
	if !h.leader.Open() {
		return
	}
	for _, l := range h.lanes {
		holder, committed := h.router.Holder(l.host), h.leader.Committed.GuestLane(l.host).Lent
		timeout := resendAfter + h.env.View.ShelfRoundTrip(h.leader.ID(), l.host) + 2*h.router.Rush(l.host).Wait
		for i, p := range l.parties {
			switch {
			case p.number > committed:
			case p.sentTo != holder:
				h.offer(l, p)
			case p.sentAt != 0 && h.env.Now-p.sentAt > timeout && (i == 0 || l.heardAt > p.sentAt):
				h.router.RefreshLeader(l.host)
				h.leader.Courier.BackOffCouriers(holder)
				h.offer(l, p)
			}
		}
	}
}

// Tick runs the timers. The leader must be open.
func (h *Home) Tick() {
	for i := 0; i < len(h.lanes); i++ {
		l := h.lanes[i]
		host := h.env.View.Shelf(l.host)
		for host != nil && host.State == atlas.Retired && len(l.parties) > 0 {
			h.back(l, l.parties[0], nil)
		}
		if len(l.parties) > 0 && h.env.Now-l.heardAt > resendAfter {
			for _, p := range l.parties {
				h.tend(p.calls)
			}
		}
	}
	h.Resend()
	for account, until := range h.unfit {
		if h.env.Now > until {
			delete(h.unfit, account)
		}
	}
}

// Lost gives up the guests of a host that the draft has just fenced. Any of them may have run.
func (h *Home) Lost(host object.ShelfID) {
	l := h.lane(host)
	var keys []object.Key
	var calls []*call
	for _, p := range l.parties {
		h.leader.Do(shelf.Change{Back: &shelf.Back{Host: host, Number: p.number, Cut: h.leader.Draft.Cut}})
		for _, c := range p.calls {
			keys, calls = append(keys, c.Keys...), append(calls, c)
		}
	}
	l.parties = nil
	h.leader.Handoff.Abandon(host, keys)
	h.release(calls, nil)
}

// OnReplies takes a host's answer to a party. The leader must be open.
func (h *Home) OnReplies(m *wire.Replies) {
	if h.leader.Draft.FencedLost(m.Host) {
		return
	}
	l, number := h.lane(m.Host), m.Served.Number
	l.heardAt = h.env.Now
	switch at, out := slices.BinarySearchFunc(l.parties, number, func(p *party, number uint64) int { return cmp.Compare(p.number, number) }); {
	case !out:
		h.router.SendToShelf(h.message(m.Host, nil))
	case number > h.leader.Committed.GuestLane(m.Host).Lent: // a courier's, or else a later leader's
		h.leader.OnCommit(custody.Urgent, func() {
			if h.leader.Open() {
				h.OnReplies(m)
			}
		})
	default:
		h.back(l, l.parties[at], m)
	}
}

// back stores a party's replies, and answers its clients. Without a message, none of its guests has run.
func (h *Home) back(l *lane, p *party, m *wire.Replies) {
	l.parties = slices.DeleteFunc(l.parties, func(other *party) bool { return other == p })
	back := &shelf.Back{Host: l.host, Number: p.number, Cut: h.leader.Draft.Cut}
	var replies []shelf.Reply
	if m != nil {
		back.Cut, replies = m.Served.Cut, m.Served.Decode()
		h.leader.Markers.Mark(back.Cut)
		h.router.NoteRush(&wire.Answer{Shelf: m.Host, Holder: m.Holder, Rush: m.Rush})
	}
	h.leader.Unhurried(func() {
		for i := range replies {
			h.store(p.calls[i], &replies[i], back.Cut < h.leader.Draft.Cut)
		}
		h.leader.Do(shelf.Change{Back: back})
		for _, c := range p.calls {
			h.leader.Courier.Union(c.Keys) // even a declined guest's must not leave by express, or the next leader would find them pinned
		}
	})
	for i := range replies {
		c := p.calls[i]
		if c.request == nil {
			continue
		}
		h.trace(&c.request.Route, p, m)
		if replies[i].Outcome != nil {
			h.env.Send(c.request.ReplyTo.Proxy, h.answer(c, replies[i].Outcome, m))
		}
	}
	h.release(p.calls, replies)
}

// trace adds the way to the host and back, if a request has a trace.
func (h *Home) trace(route *wire.Route, p *party, m *wire.Replies) {
	if route.Trace == nil {
		return
	}
	route.Trace = route.Trace.Then(wire.Step{Stage: wire.Sent, Proxy: h.env.Self, At: p.sentAt})
	for _, step := range m.Steps {
		route.Trace = route.Trace.Then(step)
	}
	h.env.Note(route, wire.Routing)
}

// store logs one reply. Overtaken is set if a marker has been logged here since the host's last.
func (h *Home) store(c *call, reply *shelf.Reply, overtaken bool) {
	if reply.Outcome == nil {
		if reply.Unfit && c.request != nil && len(h.unfit) < maxUnfit {
			h.unfit[timeshare.AccountOf(c.request.Op)] = h.env.Now + unfitFor
		}
		return
	}
	for _, w := range reply.Writes {
		h.leader.WriteInPlace(h.leader.Draft.Objects.Get(w.Key), w.After)
	}
	h.owner.Store(&c.Pin, reply.Outcome, overtaken)
}

// release unpins the objects of some guests, and lets those go on that have no outcome among some replies.
func (h *Home) release(calls []*call, replies []shelf.Reply) {
	h.out -= len(calls)
	h.unpin(calls)
	for i, c := range calls {
		if r := c.request; r != nil && (i >= len(replies) || replies[i].Outcome == nil) {
			r.Declined = true
			h.resume(held{r, c.since})
		}
		h.resumeHeld(c)
	}
}

// answer is the host's, with the places that only the home knows.
func (h *Home) answer(c *call, outcome *object.Outcome, m *wire.Replies) *wire.Answer {
	r := c.request
	a := &wire.Answer{
		RequestID: r.ReplyTo.RequestID, Retry: r.Route.Retry, Outcome: *outcome, Trace: r.Route.Trace, Waited: max(r.Route.Waited, m.Waited),
		Holder: m.Holder, Shelf: m.Host, Wall: m.Wall, Permitted: m.Permitted, Revoked: m.Revoked, Rush: m.Rush, Mark: m.Mark,
		Places: make([]object.Place, len(r.Op.Keys)),
	}
	if r.Op.RunsFollowUp() {
		a.Outcome = object.Outcome{Status: outcome.Status} // nobody waits for the rest
	}
	if len(m.Used) > 0 {
		a.Rates = make([]float32, len(r.Op.Keys))
	}
	for i, key := range r.Op.Keys {
		if slices.Contains(c.Keys, key) {
			a.Places[i] = r.ObjectHints[i].Place
		} else if at := slices.IndexFunc(m.Used, func(used wire.Heat) bool { return used.Key == key }); at >= 0 {
			a.Places[i], a.Rates[i] = object.Place{Shelf: m.Host, Moves: m.Used[at].Moves}, m.Used[at].Rate
		}
	}
	return a
}
