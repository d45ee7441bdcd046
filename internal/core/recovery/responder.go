package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Shelves answer at different instants, so an object that moves could slip between
// their answers and be revived a second time. Two things prevent that:
//
//  1. A shelf tells of all that it has held since its previous request.
//  2. It answers a request only when the parcels that were out have been taken.
//
// Consider any live object, two rounds in a row, and the object's last give before the
// second round began. If that came after the giver was asked in the first round, the giver
// tells of it. Otherwise it was taken before the first round ended, and its holder tells of it.

// watchTime is how long a shelf watches without a request, which bounds the memory.
const watchTime = time.Minute

// watch is a live shelf's state since its latest request.
type watch struct {
	round   wire.Round
	askedAt time.Duration
	buckets []object.BucketID
	// left has the objects given since, as they were when last here.
	left map[object.Key]object.Moves
	// bucketsMoved is set once a bucket has been given.
	bucketsMoved bool
	// passed has the round in which each of the shelf's passed objects was first noticed.
	passed map[shelf.Copy]wire.Round

	work      steps
	answer    *answer         // once the work is done
	out       []shelf.Through // parcels that must be taken before the answer may leave
	committed bool
	owed      *wire.InventoryPage // a page that has been asked for
}

func (w *watch) gave(parcel *shelf.Parcel) {
	for _, o := range parcel.Objects {
		w.left[o.Key] = o.Moves - 1
	}
	w.bucketsMoved = w.bucketsMoved || len(parcel.Buckets) > 0
}

// question has the keys of a round, while they are still coming.
type question struct {
	round   wire.Round
	heardAt time.Duration
	keys    map[object.Key]bool
}

func (p *Participant) onInventoryRequest(m *wire.InventoryRequest) {
	if m.Round.Epoch != p.env.View.RecoveryEpoch() || !p.fencedAllLost() {
		return
	}
	if w := p.watch; w != nil && m.Round.Compare(w.round) >= 0 {
		w.askedAt = p.env.Now
	}
	if m.KeepWatching {
		return
	}
	if p.watch == nil || m.Round.Compare(p.watch.round) > 0 {
		p.hearKeys(m)
	}
	if w := p.watch; w != nil && m.Round == w.round {
		w.owed = &wire.InventoryPage{Successor: m.Successor, Shelf: p.leader.ID(), Round: m.Round, Offset: m.Offset}
		p.tickWatch()
	}
}

// hearKeys takes the inventory once it has all the round's keys, and else asks for the next.
func (p *Participant) hearKeys(m *wire.InventoryRequest) {
	if p.question == nil || m.Round.Compare(p.question.round) > 0 {
		p.question = &question{round: m.Round, keys: map[object.Key]bool{}}
	}
	q := p.question
	if m.Round != q.round {
		return
	}
	q.heardAt = p.env.Now
	if m.KeysBefore == len(q.keys) {
		for _, key := range m.Keys {
			q.keys[key] = true
		}
		if m.KeysAfter == 0 {
			p.question = nil
			p.takeInventory(m, q.keys)
			return
		}
	}
	p.router.SendToShelf(&wire.InventoryPage{Successor: m.Successor, Shelf: p.leader.ID(), Round: m.Round, NeedsKeys: true, Offset: len(q.keys)})
}

func (p *Participant) fencedAllLost() bool {
	return !slices.ContainsFunc(p.env.View.Shelves, func(s atlas.Shelf) bool { return s.State == atlas.Lost && !p.leader.Draft.FencedLost(s.ID) })
}

// takeInventory goes by the draft. The entry that it then waits for proves that the draft
// was the shelf's true state.
func (p *Participant) takeInventory(m *wire.InventoryRequest, keys map[object.Key]bool) {
	state := p.leader.Draft
	p.inventories++
	e := &inventory{Term: p.leader.Term, Index: p.inventories, Buckets: state.BucketIDs(), CreatedBuckets: state.CreatedBuckets, Ahead: state.Ahead}
	w := &watch{round: m.Round, askedAt: p.env.Now, buckets: e.Buckets, left: map[object.Key]object.Moves{}}
	var left map[object.Key]object.Moves
	w.passed = p.dropPassed(m.Round)
	if last := p.watch; last != nil && len(w.passed) == 0 && !last.bucketsMoved && slices.Equal(last.buckets, e.Buckets) {
		e.Since, left = last.round, last.left
	}
	buckets := setOf(m.Buckets)
	p.listNames(&w.work, e, func(key object.Key) bool { return keys[key] || buckets[key.Bucket()] }, left)
	for _, lane := range state.LaneIDs() {
		laneState := state.Lane(lane)
		e.Newest = max(e.Newest, lane.Peer)
		switch {
		case !p.env.View.IsLost(lane.Peer):
			w.out = append(w.out, shelf.Through{Lane: lane, Number: laneState.Given})
		case m.WithParcels:
			e.Remains.unpack(laneState.Outbox)
		}
	}
	w.work.then(func() { w.answer = encode(e) })
	w.work.run()
	p.watch = w
	p.leader.Gave = w.gave
	p.leader.OnCommit(custody.NewEntry, func() { w.committed = true })
}

// dropPassed stops expecting the passed objects that have not arrived in a whole round,
// since their givers must be lost. It returns those that are still expected.
func (p *Participant) dropPassed(round wire.Round) map[shelf.Copy]wire.Round {
	expected := map[shelf.Copy]wire.Round{}
	for _, passed := range slices.Clone(p.leader.Draft.Passed) {
		var noticed wire.Round
		if p.watch != nil {
			noticed = p.watch.passed[passed]
		}
		switch {
		case noticed.Epoch != round.Epoch || noticed.Term != round.Term:
			expected[passed] = round
		case round.Number < noticed.Number+2:
			expected[passed] = noticed
		default:
			p.leader.Do(shelf.Change{DropPassed: []shelf.Copy{passed}})
		}
	}
	return expected
}

// listNames queues the listing of what the shelf knows now of the names in question. It works on a copy, since the shelf goes on.
func (p *Participant) listNames(work *steps, e *inventory, asked func(object.Key) bool, left map[object.Key]object.Moves) {
	state, view := p.leader.Draft.Draft(), p.env.View
	hold := func(key object.Key, moves object.Moves) {
		e.Held = append(e.Held, object.Arrow{Key: key, Place: object.Place{Shelf: state.ID, Moves: moves}})
	}
	note := func(into *[]object.Arrow, a object.Arrow) {
		if view.IsLost(a.Place.Shelf) || asked(a.Key) {
			*into = append(*into, a)
		}
	}
	unreported := unreportedIn(view)
	each(work, slices.Sorted(maps.Keys(left)), func(key object.Key) {
		if state.Objects.Has(key) {
			return
		}
		unreported.note(e, key, left[key], false)
		if asked(key) {
			hold(key, left[key])
		}
	})
	walk := state.Walk()
	work.until(walk.Done, func() {
		key := walk.Next()
		if unreported != 0 {
			o := state.Objects.Peek(key)
			unreported.note(e, key, o.Moves, !o.Exists())
		}
		if asked(key) {
			hold(key, state.Objects.Peek(key).Moves)
		}
	})
	each(work, e.Buckets, func(id object.BucketID) {
		for key, place := range state.Buckets[id].Directory.All {
			note(&e.Directory, object.Arrow{Key: key, Place: place})
			work.spent++
		}
	})
	work.until(func() bool { return state.Forwards.Len() == 0 }, func() { note(&e.Forwards, state.Forwards.TakeFirst()) })
}

func (p *Participant) tickWatch() {
	w := p.watch
	if w == nil {
		return
	}
	w.out = slices.DeleteFunc(w.out, func(out shelf.Through) bool {
		outbox := p.leader.Committed.Lane(out.Lane).Outbox
		return w.committed && (len(outbox) == 0 || outbox[0].Number > out.Number)
	})
	if w.owed != nil && w.answer != nil && w.committed && len(w.out) == 0 {
		p.router.SendToShelf(w.answer.page(w.owed, p.env.Scale))
		w.owed = nil
	}
	if p.env.Now-w.askedAt > watchTime {
		p.watch = nil
		p.leader.Gave = nil
	}
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}
