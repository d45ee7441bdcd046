package guest

import (
	"math"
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
	// roundGuests is how many one round takes on. Commits and reads wait for that round.
	roundGuests = 384
	// maxQueued is about a second's worth of guests. Further parties are dropped, and sent again.
	maxQueued = 65536
	// timePatience is how long a party waits for the time to be checked. The guests that need it are then declined.
	timePatience = 500 * time.Millisecond
	// remindAfter is how long a home may be silent before it is asked whether its replies must still be kept.
	remindAfter = 500 * time.Millisecond
)

// Host serves other shelves' parties, for one term of its leader.
//
// Invariants:
//   - A party is queued at most once, and only while the draft has neither served nor collected its number.
//   - A party's writes here and its replies are in one entry, and the replies leave only once that has committed.
//   - A batch has no effect before it is finished, and then only if all that it was started on still holds.
type Host struct {
	// Ran counts the guests that have run, and Declined the others.
	Ran, Declined uint64

	env    *env.Env
	router *locate.Router
	leader *custody.Leader
	runner runner

	homes  map[object.ShelfID]*visitor
	timing []arrival // wait for the time to be checked, in the order of their stamps
	queue  queue
	queued int // guests, in both
	serial uint64

	round time.Duration // the last in which it has started a batch
	taken []arrival     // that batch's, until it is finished
}

// visitor is what a host knows of a home, beyond the shelf's state.
type visitor struct {
	done    uint64
	queued  map[uint64]bool
	heardAt time.Duration // or when it was last reminded
}

// NewHost returns a host that runs guests with a scheduler's workers.
func NewHost(e *env.Env, router *locate.Router, leader *custody.Leader, scheduler *timeshare.Scheduler, venue Venue) *Host {
	return &Host{env: e, router: router, leader: leader, runner: newRunner(e, leader, scheduler, venue), homes: map[object.ShelfID]*visitor{}}
}

func (h *Host) visitor(home object.ShelfID) *visitor {
	if h.homes[home] == nil {
		h.homes[home] = &visitor{queued: map[uint64]bool{}}
	}
	return h.homes[home]
}

// OnParty takes a home's message. The leader must be open.
func (h *Host) OnParty(m *wire.Party) {
	if h.leader.Draft.FencedLost(m.Home) {
		return
	}
	v, logged := h.visitor(m.Home), h.leader.Draft.GuestLane(m.Home)
	v.done, v.heardAt = max(v.done, m.Done), h.env.Now
	if kept := logged.Served(m.Number); kept != nil {
		h.repeat(kept)
		return
	}
	if m.Number <= max(v.done, logged.Collected) || v.queued[m.Number] || h.queued >= h.env.Scale.Of(maxQueued) {
		return
	}
	v.queued[m.Number] = true
	h.queued += len(m.Guests)
	h.serial++
	a := arrival{Party: m, at: h.env.Now, serial: h.serial}
	if h.runner.needsTimeChecked(m) {
		a.stamp = h.leader.Clock.AskTime()
		h.timing = append(h.timing, a)
	} else {
		h.queue.push(a)
	}
}

// repeat sends replies again that the draft has.
func (h *Host) repeat(kept *shelf.Served) {
	h.leader.OnCommit(custody.Lazy, func() {
		m := h.message(kept)
		m.Steps = []wire.Step{h.env.Step(wire.Replaying), h.env.Step(wire.Sent)}
		h.router.SendToShelf(m)
	})
}

func (h *Host) message(served *shelf.Served) *wire.Replies {
	return &wire.Replies{
		Host: h.leader.ID(), Served: served, Holder: h.env.Self, Rush: h.runner.venue.Rush(),
		Wall: h.leader.Clock.Time(), Permitted: h.leader.Tenure.Permitted(), Revoked: h.leader.Draft.Revoked,
	}
}

// Open reports whether guests could run here now.
func (h *Host) Open() bool { return h.runner.open() }

// Backlogged reports whether parties wait that came in an earlier round.
func (h *Host) Backlogged() bool { return h.Wait() > 0 }

// Wake is when the next round is needed, if it is. A batch that nothing waits behind has the gap between rounds to run in.
func (h *Host) Wake() (at time.Duration, needed bool) {
	if h.queue.empty() {
		return h.env.Now + env.SwampedGap, h.Running()
	}
	return h.env.Now, true
}

// Wait is how long the oldest party in the queue has waited.
func (h *Host) Wait() time.Duration { return h.env.Now - h.queue.oldest(h.env.Now) }

// Flush serves the round's share of the parties, and reports whether there were any. The leader must be open.
// A swamped proxy instead calls Start late in one round, and Finish early in the next.
func (h *Host) Flush() (progressed bool) {
	h.endTiming()
	if h.env.Swamped || h.queue.empty() || h.round == h.env.Now || h.runner.scheduler.RoundFull() {
		return false
	}
	h.Start()
	h.Finish()
	return true
}

// Start lets the workers at the next parties, if the leader is open. No batch may be running.
func (h *Host) Start() {
	if h.queue.empty() || !h.leader.Open() {
		return
	}
	h.round = h.env.Now
	h.taken = slices.DeleteFunc(h.queue.take(h.taken, h.env.Scale.Of(roundGuests)), h.dropIfFenced)
	for _, a := range h.taken {
		h.leader.Markers.Mark(a.Cut)
	}
	if h.Running() {
		h.runner.begin(h.taken)
	}
}

// Running reports whether a batch has been started and not finished. A change to its objects would waste it.
func (h *Host) Running() bool { return len(h.taken) > 0 }

// Finish stores and answers the batch that is running, if any. If that is out of date, its parties first run again.
func (h *Host) Finish() {
	if h.Running() && (!h.leader.Open() || slices.ContainsFunc(h.taken, h.fenced) || !h.runner.current()) {
		h.endBatch(0)
		h.Start()
	}
	if !h.Running() {
		return
	}
	answers, keys := h.runner.collect(h.taken)
	for i := range answers {
		h.reply(h.taken[i], &answers[i], keys)
	}
	h.endBatch(len(answers))
}

// endBatch returns the parties to the queue that come after those answered.
func (h *Host) endBatch(answered int) {
	h.runner.batch.Reset()
	h.queue.putBack(h.taken[answered:])
	clear(h.taken)
	h.taken = h.taken[:0]
}

// endTiming queues the parties whose time has been checked. Their wait for that is no sign of a backlog.
func (h *Host) endTiming() {
	for len(h.timing) > 0 {
		a := h.timing[0]
		if _, checked := h.leader.Clock.WallSince(a.stamp); !checked && h.env.Now-a.at < timePatience {
			return
		}
		h.timing[0] = arrival{}
		h.timing = h.timing[1:]
		h.serial++
		a.at, a.serial = h.env.Now, h.serial
		h.queue.push(a)
	}
}

func (h *Host) fenced(a arrival) bool { return h.leader.Draft.FencedLost(a.Home) }

func (h *Host) dropIfFenced(a arrival) bool {
	fenced := h.fenced(a)
	if fenced {
		h.dequeue(a)
	}
	return fenced
}

func (h *Host) dequeue(a arrival) {
	delete(h.homes[a.Home].queued, a.Number)
	h.queued -= len(a.Guests)
}

// reply logs the answer to a party, and sends it once that has committed. Keys are those that the round has used.
func (h *Host) reply(a arrival, answer *answer, keys []object.Key) {
	h.dequeue(a)
	h.Ran += uint64(answer.ran)
	h.Declined += uint64(len(a.Guests) - answer.ran)
	served := &shelf.Served{Home: a.Home, Number: a.Number, Cut: h.leader.Draft.Cut, Replies: answer.replies}
	if len(a.Guests) > 0 {
		served.Dated = a.Guests[0].Op.ID.Time()
	}
	h.leader.Do(shelf.Change{Served: served})

	m := h.message(served)
	m.Used, m.Waited = answer.used, h.round-a.at+h.env.Delay
	if a.Traced {
		m.Steps = []wire.Step{{Stage: wire.Queued, Proxy: h.env.Self, At: a.at}, {Stage: wire.Running, Proxy: h.env.Self, At: h.round}, h.env.Step(wire.Committing)}
	}
	leaving := func(at time.Duration) wire.Message {
		if m.Steps != nil {
			m.Steps = append(m.Steps, wire.Step{Stage: wire.Sent, Proxy: h.env.Self, At: at})
		}
		return m
	}
	if len(keys) == 0 || !h.leader.Courier.SendViaCourier(h.router.Holder(a.Home), keys[0], m.Msgsize(), leaving) {
		h.leader.OnCommit(custody.NewEntry, func() { h.env.Send(h.router.Holder(a.Home), leaving(h.env.Now)) })
	}
}

// Tick drops the replies that are no longer needed, and asks quiet homes about theirs. The leader must be open.
func (h *Host) Tick() {
	for _, logged := range h.leader.Draft.GuestLanes {
		if len(logged.Kept) == 0 {
			continue
		}
		v := h.visitor(logged.Peer)
		if home := h.env.View.Shelf(logged.Peer); home != nil && h.hasEnded(home) {
			v.done = math.MaxUint64
		}
		if v.done >= logged.Kept[0].Number {
			h.leader.Unhurried(func() { h.leader.Do(shelf.Change{Collected: &shelf.Collected{Home: logged.Peer, Through: v.done}}) })
		} else if h.env.Now-v.heardAt > remindAfter+h.env.View.ShelfRoundTrip(h.leader.ID(), logged.Peer) {
			v.heardAt = h.env.Now
			h.router.RefreshLeader(logged.Peer)
			h.repeat(logged.Kept[0])
		}
	}
}

// hasEnded reports whether a home has stored all its replies and retired, or a recovery has had them.
func (h *Host) hasEnded(home *atlas.Shelf) bool {
	return home.State == atlas.Retired || home.State == atlas.Lost && !home.Recovering() && h.leader.Draft.FencedLost(home.ID)
}
