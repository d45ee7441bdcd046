package recovery

import (
	"iter"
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
//  1. A shelf tells of all that it has held since its previous summons.
//  2. It answers a summons only when the parcels that were out have been taken.
//
// Take any live object, and two rounds in a row. If its last give before the second
// began came after its giver's first summons, the giver tells of it. Otherwise it was
// taken before the first round ended, and its holder tells of it.

// watchTime is how long a shelf watches without a summons, which bounds the memory.
const watchTime = time.Minute

// watch is a live shelf's state since its latest summons.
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

	answer    *answer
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

func (c *Participant) onInventoryRequest(m *wire.InventoryRequest) {
	if m.Round.Epoch != c.router.View.RecoveryEpoch() || !c.fencedAllLost() {
		return
	}
	if c.watch == nil || m.Round.Compare(c.watch.round) > 0 {
		c.takeInventory(m)
	}
	if w := c.watch; m.Round == w.round {
		w.askedAt, w.owed = c.router.Now, &wire.InventoryPage{Successor: m.Successor, Shelf: c.leader.ID(), Round: m.Round, Offset: m.Offset}
		c.tickWatch()
	}
}

func (c *Participant) fencedAllLost() bool {
	return !slices.ContainsFunc(c.router.View.Shelves, func(s atlas.Shelf) bool { return s.State == atlas.Lost && !c.leader.Draft.FencedLost(s.ID) })
}

// takeInventory goes by the draft. The entry that it then waits for proves that the draft
// was the shelf's true state.
func (c *Participant) takeInventory(m *wire.InventoryRequest) {
	state := c.leader.Draft
	e := &inventory{Buckets: state.BucketIDs(), CreatedBuckets: state.CreatedBuckets}
	w := &watch{round: m.Round, buckets: e.Buckets, left: map[object.Key]object.Moves{}}
	var left map[object.Key]object.Moves
	w.passed = c.dropPassed(m.Round)
	if last := c.watch; last != nil && len(w.passed) == 0 && !last.bucketsMoved && slices.Equal(last.buckets, e.Buckets) {
		e.Since, left = last.round, last.left
	}
	c.recall(e, m, left)
	for _, lane := range state.LaneIDs() {
		traffic := state.Lane(lane)
		e.Newest = max(e.Newest, lane.Peer)
		switch {
		case !c.router.View.IsLost(lane.Peer):
			w.out = append(w.out, shelf.Through{Lane: lane, Number: traffic.Given})
		case m.WithParcels:
			e.Remains.unpack(traffic.Outbox)
		}
	}
	w.answer, c.watch, c.leader.Gave = encode(e), w, w.gave
	c.leader.OnCommit(custody.NewEntry, func() { w.committed = true })
}

// dropPassed stops expecting the passed objects that a whole round has not brought, whose
// givers must be lost. It returns those that are still expected.
func (c *Participant) dropPassed(round wire.Round) map[shelf.Copy]wire.Round {
	expected := map[shelf.Copy]wire.Round{}
	for _, passed := range slices.Clone(c.leader.Draft.Passed) {
		var noticed wire.Round
		if c.watch != nil {
			noticed = c.watch.passed[passed]
		}
		switch {
		case noticed.Epoch != round.Epoch || noticed.Term != round.Term:
			expected[passed] = round
		case round.Number < noticed.Number+2:
			expected[passed] = noticed
		default:
			c.leader.Do(shelf.Change{DropPassed: []shelf.Copy{passed}})
		}
	}
	return expected
}

// recall lists what the shelf knows of the names in question.
func (c *Participant) recall(e *inventory, m *wire.InventoryRequest, left map[object.Key]object.Moves) {
	state, keys, buckets := c.leader.Draft, setOf(m.Keys), setOf(m.Buckets)
	asked := func(key object.Key) bool { return keys[key] || buckets[key.Bucket()] }
	relevant := func(into map[object.Key]object.Place, places iter.Seq2[object.Key, object.Place]) map[object.Key]object.Place {
		for key, place := range places {
			if c.router.View.IsLost(place.Shelf) || asked(key) {
				into[key] = place
			}
		}
		return into
	}
	held, loans := map[object.Key]object.Place{}, map[object.Key]object.Place{}
	for key, moves := range left {
		held[key] = object.Place{Shelf: state.ID, Moves: moves}
	}
	for key, o := range state.Objects {
		held[key] = object.Place{Shelf: state.ID, Moves: o.Moves}
	}
	maps.DeleteFunc(held, func(key object.Key, _ object.Place) bool { return !asked(key) })
	for _, bucket := range state.Buckets {
		relevant(loans, bucket.Directory.All)
	}
	e.Held, e.Directory = shelf.Arrows(held), shelf.Arrows(loans)
	e.Forwards = shelf.Arrows(relevant(map[object.Key]object.Place{}, maps.All(state.Forwards)))
}

func (c *Participant) tickWatch() {
	w := c.watch
	if w == nil {
		return
	}
	w.out = slices.DeleteFunc(w.out, func(out shelf.Through) bool {
		outbox := c.leader.Committed.Lane(out.Lane).Outbox
		return w.committed && (len(outbox) == 0 || outbox[0].Number > out.Number)
	})
	if w.owed != nil && w.committed && len(w.out) == 0 {
		c.router.SendToShelf(w.answer.page(w.owed))
		w.owed = nil
	}
	if c.router.Now-w.askedAt > watchTime {
		c.watch, c.leader.Gave = nil, nil
	}
}

func setOf[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}
