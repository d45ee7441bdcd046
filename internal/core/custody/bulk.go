package custody

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// maxFlushes bounds the flushes that wait for followers. The senders of further ones time out.
	maxFlushes = 4096
	// largeWriteCredit is how many bytes of clients' large writes may always be under way.
	// Somebody waits for those, so a few need not wait for the window to open.
	largeWriteCredit = 128 << 10
)

// flusher is what bulk needs of the Raft group.
type flusher interface {
	Flush() (index uint64, followers []object.ProxyID)
	Flushed(index uint64) bool
	StreamsInVain() bool
}

// Bulk paces the work that goes through shelves' logs and that no client waits for, and clients' large writes. Package flow has the rule.
//
// What is given to a shelf crosses more links than the one to its leader, since both shelves log it. A commit says
// nothing of the two followers that it did not wait for, yet their links carry other shelves' commits. So a step
// of such work counts as under way until it is flushed: until all followers have it. Each of the two shelves has a window
// for that, and a step needs room in both. The work then goes at the pace of the slowest link that it takes.
//
// Nothing here outlives the term. A new leader goes on from what its log has, and sends again at most a window.
type Bulk struct {
	env      *env.Env
	router   *locate.Router
	pipeline *pipeline
	group    flusher

	steps   map[object.ShelfID]*flow.Steps // by the shelf whose log they go through
	last    uint64                         // the number of the last step, for any shelf
	flushes []flush                        // oldest first
	// largeWrites have their own window, since their pieces are too large for one that allows for noise.
	largeWrites flow.Steps
}

type flush struct {
	index uint64
	way   time.Duration // the usual round trip to the farthest follower
	then  func(way time.Duration)
}

func newBulk(e *env.Env, router *locate.Router, p *pipeline, group flusher) Bulk {
	return Bulk{env: e, router: router, pipeline: p, group: group, steps: map[object.ShelfID]*flow.Steps{}}
}

func (b *Bulk) stepsFor(to object.ShelfID) *flow.Steps {
	if b.steps[to] == nil {
		b.steps[to] = flow.ToTaker()
		if to == b.pipeline.ID() {
			b.steps[to] = flow.ThroughLogs()
		}
	}
	return b.steps[to]
}

// Room is how many more bytes of bulk a shelf, which may be this one, can be given in this tick.
func (b *Bulk) Room(to object.ShelfID) int {
	room := b.stepsFor(b.pipeline.ID()).RoomEach(replica.TickEvery, b.env.Now)
	if to != b.pipeline.ID() {
		room = min(room, b.stepsFor(to).RoomEach(replica.TickEvery, b.env.Now))
	}
	return room
}

// HasRoomForLargeWrite reports whether the links to the followers can take one. No client waits for a follower that has just died.
func (b *Bulk) HasRoomForLargeWrite() bool {
	return b.largeWrites.Room(b.env.Now) > 0 || b.largeWrites.Flying() < largeWriteCredit || b.group.StreamsInVain()
}

// NoteLargeWrite counts one that joins the next entry.
func (b *Bulk) NoteLargeWrite(bytes int) {
	b.last++
	step := b.last
	b.largeWrites.Sent(step, bytes, b.env.Now)
	b.afterFlush(func(way time.Duration) { b.confirm(&b.largeWrites, step, way) })
}

// Sent counts a step that has just been made in the draft, or sent.
func (b *Bulk) Sent(to object.ShelfID, bytes int) {
	if bytes == 0 { // such as the empty buckets of a new cluster
		return
	}
	b.last++
	self, step := b.pipeline.ID(), b.last
	b.stepsFor(self).Sent(step, bytes, b.env.Now)
	b.afterFlush(func(way time.Duration) { b.confirm(b.stepsFor(self), step, way) })
	if to != b.pipeline.ID() {
		b.stepsFor(to).Sent(step, bytes, b.env.Now)
		ask := &wire.Flush{From: self, To: to, Term: b.pipeline.Term, Step: step, Way: b.roundTrip(b.router.Holder(to))}
		b.pipeline.OnCommit(Urgent, func() { b.router.SendToShelf(ask) }) // so that it follows the parcel
	}
}

// OnFlushed calls then once all changes so far have committed, and have left the links to the followers.
func (b *Bulk) OnFlushed(then func()) { b.afterFlush(func(time.Duration) { then() }) }

func (b *Bulk) onFlush(m *wire.Flush) {
	b.afterFlush(func(way time.Duration) {
		b.router.SendToShelf(&wire.Flushed{From: m.To, To: m.From, Term: m.Term, Step: m.Step, Way: m.Way + way})
	})
}

func (b *Bulk) onFlushed(m *wire.Flushed) {
	if m.Term == b.pipeline.Term {
		b.confirm(b.stepsFor(m.From), m.Step, m.Way)
	}
}

func (b *Bulk) confirm(steps *flow.Steps, step uint64, way time.Duration) {
	steps.SetWay(way)
	steps.Confirmed(step, b.env.Now)
}

func (b *Bulk) roundTrip(to object.ProxyID) time.Duration {
	return b.env.View.RoundTrip(b.env.Region, b.env.RegionOf(to))
}

// afterFlush has advance call then, once the followers have all changes so far. It always waits for a new entry.
// Otherwise a flush that found the shelf idle would skip a round trip, and all later ones would seem to have queued.
func (b *Bulk) afterFlush(then func(way time.Duration)) {
	startFlush := func() {
		index, followers := b.group.Flush()
		f := flush{index: index, then: then}
		for _, id := range followers {
			f.way = max(f.way, b.roundTrip(id))
		}
		if len(b.flushes) < maxFlushes {
			b.flushes = append(b.flushes, f)
		}
	}
	b.pipeline.OnCommit(NewEntry, startFlush)
}

func (b *Bulk) advance() {
	for len(b.flushes) > 0 && b.group.Flushed(b.flushes[0].index) {
		f := b.flushes[0]
		b.flushes = b.flushes[1:]
		f.then(f.way)
	}
}
