package custody

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// directoryEvery is how often notes are passed to their buckets. A note waits at
	// least that long, since most are for visits and are obsolete by then.
	directoryEvery = time.Second
	directoryLimit = 4096 // notes in one message
	// sweepStep is how many objects one tick looks over.
	sweepStep = 200
	// retireBytes is how much a retiring shelf has on the way to its heir at once.
	// More would overflow the link, which its heartbeats share.
	retireBytes = 8 << 20
)

// maintenance is the state of the work that nobody waits for.
type maintenance struct {
	forwards  []forward // to be filed, oldest first
	updatedAt time.Duration

	unswept  shelf.Walk
	sweptAt  time.Duration // when the last sweep began
	hub      object.ProxyID
	announce bool // this sweep tells the tree where the objects are

	unretired []object.Key // what a retiring shelf has yet to give, and some that it no longer has

	bucketsAt atlas.Version // the version under which every bucket was last in its place
	fencedAt  atlas.Version // and under which every lost shelf was shunned
	moves     map[object.ShelfID]int
}

type forward struct {
	arrow object.Arrow
	at    time.Duration
}

func (c *maintenance) start(k *Leader) {
	for _, a := range shelf.Arrows(k.Committed.Forwards) {
		c.addForward(a, 0)
	}
	c.sweptAt, c.hub, c.moves = k.router.Now, k.router.Tree.Hub(k.router.Region), map[object.ShelfID]int{}
}

func (c *maintenance) addForward(a object.Arrow, at time.Duration) {
	c.forwards = append(c.forwards, forward{a, at})
}

func (c *maintenance) moved(to object.ShelfID, objects int) { c.moves[to] += objects }

// DrainMoves counts the objects given since the last call.
func (k *Leader) DrainMoves() (moves []atlas.Move) {
	for _, to := range slices.Sorted(maps.Keys(k.maintenance.moves)) {
		moves = append(moves, atlas.Move{To: to, Objects: k.maintenance.moves[to]})
	}
	clear(k.maintenance.moves)
	return moves
}

func (k *Leader) tickMaintenance() {
	k.createBuckets()
	k.retire()
	k.placeBuckets()
	k.dropPartners()
	k.updateDirectories()
	k.sweep()
}

// createBuckets creates the buckets that the atlas asks of this shelf.
func (k *Leader) createBuckets() {
	found := func(founder object.ShelfID, region string) {
		if founder == k.ID() && !slices.Contains(k.Draft.CreatedBuckets, region) {
			k.Do(shelf.Change{CreateBuckets: &region})
			k.maintenance.bucketsAt = 0
			k.Listener.Arrived(nil, nil)
		}
	}
	found(k.router.View.BucketCreator, "")
	for i := range k.router.View.Regions {
		found(k.router.View.Regions[i].BucketCreator, k.router.View.Regions[i].Name)
	}
}

// placeBuckets gives away the buckets that belong elsewhere.
func (k *Leader) placeBuckets() {
	view, misplaced := k.router.View, map[object.ShelfID][]object.BucketID{}
	if k.maintenance.bucketsAt == view.Version {
		return
	}
	k.maintenance.bucketsAt = view.Version
	for _, id := range k.Draft.BucketIDs() {
		switch to := view.BucketShelf(id); {
		case to == k.ID():
		case k.Draft.Buckets[id].Atlas <= view.Version && k.CanGive(to):
			misplaced[to] = append(misplaced[to], id)
		default:
			k.maintenance.bucketsAt = 0
		}
	}
	for _, to := range slices.Sorted(maps.Keys(misplaced)) {
		k.give(&shelf.Give{Lane: shelf.Lane{Peer: to}, Buckets: misplaced[to], Atlas: view.Version})
	}
}

// Unsettled reports whether the shelf cannot serve, or has buckets to hand on.
func (k *Leader) Unsettled() bool {
	return !k.Open() || k.maintenance.bucketsAt != k.router.View.Version || slices.ContainsFunc(k.Draft.BusyLanes(), func(id shelf.Lane) bool {
		return slices.ContainsFunc(k.Draft.Lane(id).Outbox, func(p *shelf.Parcel) bool { return len(p.Buckets) > 0 })
	})
}

// retire seals a shelf that the atlas is retiring, and gives all its objects to
// one heir, so that those which are used together stay together.
func (k *Leader) retire() {
	self := k.router.View.Shelf(k.ID())
	// Were a sealed shelf to decline a parcel with an object that has passed on, there would be two.
	if self.State != atlas.Retiring || len(k.Draft.Passed) > 0 {
		return
	}
	if !k.Draft.Sealed {
		k.Do(shelf.Change{Seal: true})
	}
	if len(k.Draft.Objects) == 0 || !k.CanGive(self.Successor) {
		return
	}
	c := &k.maintenance
	if len(c.unretired) == 0 {
		c.unretired = k.Draft.Keys()
	}
	var transfers []shelf.Transfer
	for bytes := k.outboxBytes(self.Successor); bytes < retireBytes && len(c.unretired) > 0; c.unretired = c.unretired[1:] {
		if o := k.Draft.Objects[c.unretired[0]]; o != nil {
			transfers = append(transfers, k.Transfer(o.Key, self.Successor, false))
			bytes += o.Size()
		}
	}
	k.Give(self.Successor, transfers...)
}

func (k *Leader) outboxBytes(to object.ShelfID) (bytes int) {
	for _, lane := range []shelf.Lane{{Peer: to}, {Peer: to, Express: true}} {
		for _, parcel := range k.Draft.Lane(lane).Outbox {
			bytes += parcel.Size()
		}
	}
	return bytes
}

// Transfer describes an object's move to a shelf. A visitor remains one until it is
// back in its own region; with lend, an object that leaves its region becomes one.
func (k *Leader) Transfer(key object.Key, to object.ShelfID, lend bool) shelf.Transfer {
	home := k.Draft.Objects[key].Home
	if home == 0 && lend {
		home = k.ID()
	}
	if home == to || k.router.View.SameRegion(home, to) {
		home = 0
	}
	return shelf.Transfer{Key: key, Home: home}
}

// Emptied returns the last numbers that the shelf took, once it is sealed and has
// nothing left.
func (k *Leader) Emptied() (took []atlas.LaneMark, emptied bool) {
	state := k.Committed
	if !state.Sealed || !state.Empty() || k.Unsettled() || len(k.Draft.CreatedBuckets) != len(state.CreatedBuckets) {
		return nil, false
	}
	for _, id := range state.LaneIDs() {
		if taken := state.Lane(id).Taken; taken > 0 {
			took = append(took, atlas.LaneMark{Giver: id.Peer, Express: id.Express, Number: taken})
		}
	}
	return took, true
}

// updateDirectories passes notes to their buckets, again and again until they are trimmed.
func (k *Leader) updateDirectories() {
	c, now := &k.maintenance, k.router.Now
	if now-c.updatedAt < directoryEvery {
		return
	}
	c.updatedAt = now
	notes, files := c.forwards, map[object.ShelfID][]object.Arrow{}
	c.forwards = nil
	underWay := k.underWay()
	for _, n := range notes {
		if k.Draft.Forwards[n.arrow.Key] != n.arrow.Place {
			continue
		}
		if to := k.router.View.BucketShelf(n.arrow.Key.Bucket()); to != 0 && now-n.at >= directoryEvery && len(files[to]) < directoryLimit && !underWay[n.arrow.Key] {
			if files[to] = append(files[to], n.arrow); now-n.at > 3*directoryEvery {
				k.router.RefreshLeader(to)
			}
		}
		c.forwards = append(c.forwards, n)
	}
	for _, to := range slices.Sorted(maps.Keys(files)) {
		k.router.SendToShelf(&wire.UpdateDirectory{From: k.ID(), To: to, Arrows: files[to]})
	}
}

func (k *Leader) onUpdateDirectory(m *wire.UpdateDirectory) {
	var ours []object.Arrow
	for _, a := range m.Arrows {
		if k.Draft.Buckets[a.Key.Bucket()] != nil {
			ours = append(ours, a)
		}
	}
	if ours != nil {
		k.applyLazy(shelf.Change{UpdateDirectory: ours})
		k.OnCommit(Lazy, func() { k.router.SendToShelf(&wire.DirectoryUpdated{From: k.ID(), To: m.From, Arrows: ours}) })
	}
}

// sweep goes over the objects a few at a time. It expires receipts, returns stubs
// to their buckets and, after the region's hub has changed, rebuilds the arrows.
func (k *Leader) sweep() {
	c, keep := &k.maintenance, k.router.View.Settings.Receipts
	wall, known := k.Wall()
	if !known {
		return
	}
	horizon := wall - object.Millis(keep.Milliseconds())
	if hub := k.router.Tree.Hub(k.router.Region); hub != c.hub || c.unswept.Done() && k.router.Now-c.sweptAt > keep/10 {
		c.unswept, c.sweptAt, c.announce, c.hub = k.Draft.Walk(), k.router.Now, hub != c.hub, hub
		if k.Committed.Archive.Expires(horizon) {
			k.applyLazy(shelf.Change{Expire: &shelf.Expire{Horizon: horizon, Past: k.router.Past()}})
		}
	}
	for step := 0; step < sweepStep && !c.unswept.Done(); step++ {
		key := c.unswept.Next()
		if k.Committed.Objects[key] != nil && k.Draft.Objects[key] != nil && k.dirty[key] == nil {
			k.tend(k.Draft.Objects[key], horizon)
		}
	}
}

func (k *Leader) tend(o *object.Object, horizon object.Millis) {
	bucket := k.router.View.BucketShelf(o.Key.Bucket())
	if k.maintenance.announce && o.Home == 0 {
		k.router.Reverse(bucket, object.Arrow{Key: o.Key, Place: object.Place{Shelf: k.ID(), Moves: o.Moves}})
	}
	switch {
	case shelf.Expires(o, horizon):
		k.Do(shelf.Change{Expire: &shelf.Expire{Key: o.Key, Horizon: horizon, Past: k.router.Past()}})
		k.Touch(o.Key)
	case o.Exists() || len(o.Receipts)+len(o.Spills) > 0 || k.Listener.Needs(o.Key):
	case k.Draft.Buckets[o.Key.Bucket()] != nil:
		k.Do(shelf.Change{Reclaim: o.Key})
		k.Touch(o.Key)
		k.Listener.Left(o.Key)
	case k.CanGive(bucket):
		k.Give(bucket, shelf.Transfer{Key: o.Key})
	}
}
