// Package custody is the work of a shelf's leader. It turns decisions into log
// entries, and sees parcels through: sending, taking, fencing, filing where
// objects went, and emptying a shelf that retires.
//
// It promises that nothing leaves the holder until the state that it came from is
// committed. Where operations run is for package gather to decide.
package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// An entry costs eight messages and five syncs however little it holds, so a busy
// shelf spaces its entries and fills them instead. A quiet one never waits.
const (
	entryGap   = 2 * time.Millisecond
	changeGap  = 25 * time.Microsecond // the fuller its entries, the wider
	widestGap  = 5 * time.Millisecond
	entryBurst = 3
	// lazyDelay is how long a change that nobody waits for may stay unproposed.
	lazyDelay = 250 * time.Millisecond
	// takeDelay is the same for a take. An operation or a read that needs the
	// objects hurries it, but nothing does when a visitor merely comes home.
	takeDelay = 20 * time.Millisecond
)

// Listener is what a keeper needs from whoever runs operations on its shelf.
type Listener interface {
	// Arrived tells of objects or buckets that are now in the draft.
	Arrived(keys []object.Key, usage []wire.Usage)
	// Left tells of an object that has been given, and returns what should go with it.
	Left(key object.Key) (usage wire.Usage, worthSending bool)
	// Needs reports whether an operation is waiting with an object.
	Needs(key object.Key) bool
}

// Leader leads one shelf for one term, and is thrown away with it.
//
// It runs ahead of the log: a change is applied at once to the draft, and joins
// the next entry. Committed catches up one entry at a time, and whatever waited
// for that entry then happens.
type Leader struct {
	Committed, Draft *shelf.State
	Term             uint64
	Listener         Listener
	// Gave, if set, sees every parcel as it is packed.
	Gave func(*shelf.Parcel)
	// Moves and Express count the objects given.
	Moves, Express uint64

	router *locate.Router
	group  *replica.Group
	permit *Permit

	next   *batch
	flying []*batch // proposed, oldest first
	spent  spares
	due    []func() // their entries have committed
	// dirty has the last uncommitted batch that read or changed each key.
	dirty map[object.Key]*batch
	// untouched has those whose only uncommitted history is their arrival in an ordinary parcel.
	untouched map[object.Key]bool
	// depSets has those that an operation or a letter has to do with.
	depSets map[object.Key]*depSet
	paced   time.Duration // when the next entry is due if entries keep coming

	// recognized counts this reign's committed entries. Those in flying are numbered on from it.
	recognized uint64
	scratch    []byte

	lanes          map[shelf.Lane]*lane
	fencing        fencing
	courierBatches courierBatches
	maintenance    maintenance
}

// New starts a reign over the committed state of a shelf.
func New(router *locate.Router, group *replica.Group, permit *Permit, committed *shelf.State) *Leader {
	k := &Leader{
		Committed: committed, Draft: committed.Draft(), Term: group.LeaderTerm(),
		router: router, group: group, permit: permit, dirty: map[object.Key]*batch{},
		untouched: map[object.Key]bool{}, depSets: map[object.Key]*depSet{}, lanes: map[shelf.Lane]*lane{},
	}
	k.startFencing()
	k.maintenance.start(k)
	return k
}

// ID is the shelf's.
func (k *Leader) ID() object.ShelfID { return k.Draft.ID }

// Open reports whether the keeper may serve: it knows all that earlier leaders
// gave away, is not handing over, and cannot have been recovered.
func (k *Leader) Open() bool {
	return len(k.fencing.partners) == 0 && k.group.LeaderTerm() == k.Term && k.group.Serving() && k.permit.Valid()
}

// Leased reports whether Committed is certainly the shelf's newest committed state,
// but for what couriers have been entrusted with.
func (k *Leader) Leased() bool { return k.Open() && k.group.Leased() }

// ReadBarrier calls then once it is certain that Committed is now the newest committed
// state: at once under a lease, and otherwise when a new entry has committed. A
// holder whose replicas are too far away for leases can so still be read. It
// returns false if the keeper is not open.
func (k *Leader) ReadBarrier(then func()) bool {
	switch {
	case k.Leased():
		then()
	case k.Open():
		k.OnCommit(NewEntry, then)
	default:
		return false
	}
	return true
}

// Wall is the time by which receipts are judged.
func (k *Leader) Wall() (wall object.Millis, known bool) { return k.group.Wall() }

// Pressure is that on the memory of the shelf's fullest replica.
func (k *Leader) Pressure() budget.Pressure { return k.group.Pressure() }

func (k *Leader) batch() *batch {
	if k.next == nil {
		k.next = k.spent.take()
		k.next.latest = k.router.Now + lazyDelay
	}
	return k.next
}

// Do makes a change that somebody is waiting for.
func (k *Leader) Do(c shelf.Change) {
	k.applyLazy(c)
	k.next.urgent = true
}

// applyLazy makes a change that can wait for company.
func (k *Leader) applyLazy(c shelf.Change) {
	k.Draft.Apply(&c)
	b := k.batch()
	b.changes = append(b.changes, c)
}

// Write gives an object of the draft its next value. An entry has only the last of them.
func (k *Leader) Write(o *object.Object, value []byte) {
	w := k.batch().write(shelf.Write{Key: o.Key, Value: value, Version: o.Version + 1}, o.Value)
	k.Draft.Apply(&shelf.Change{Write: w})
	k.next.urgent = true
}

// Touch notes that the next entry depends on an object. Until that commits, the
// object cannot leave by express. That holds for one that was merely read, too:
// its next holder could otherwise change it before the reader takes effect.
func (k *Leader) Touch(key object.Key) {
	delete(k.untouched, key)
	if b := k.batch(); k.dirty[key] != b {
		k.dirty[key], b.keys = b, append(b.keys, key)
	}
}

// Urgency says how soon OnCommit needs its commit.
type Urgency uint8

const (
	// Lazy lets the changes wait for lazyDelay, or until something else needs an entry.
	Lazy Urgency = iota
	// Soon lets them wait for takeDelay at most.
	Soon
	// Urgent proposes them as early as pacing allows.
	Urgent
	// NewEntry is Urgent, and commits a new entry even if nothing has changed.
	// That proves that this leader still led when OnCommit was called.
	NewEntry
)

// OnCommit calls then once all changes so far have committed. It is Release that makes the call.
func (k *Leader) OnCommit(urgency Urgency, then func()) {
	if urgency == NewEntry {
		k.batch()
	}
	switch b := k.next; {
	case b != nil:
		if urgency >= Urgent {
			b.urgent = true
		} else if urgency == Soon {
			b.latest = min(b.latest, k.router.Now+takeDelay)
		}
		b.then = append(b.then, then)
	case len(k.flying) > 0:
		last := k.flying[len(k.flying)-1]
		last.then = append(last.then, then)
	default:
		k.due = append(k.due, then)
	}
}

// AfterCallbacks, from within something that waited for an entry, calls then after all the rest.
func (k *Leader) AfterCallbacks(then func()) { k.due = append(k.due, then) }

// OnKeyCommit calls then once all that touched an object has committed, and so once
// any parcel with it has left. If that is already so, it returns false instead.
func (k *Leader) OnKeyCommit(key object.Key, then func()) bool {
	b := k.dirty[key]
	if b != nil {
		b.then, b.urgent = append(b.then, then), true
	}
	return b != nil
}

// Propose hands the next entry to Raft, if it is time.
func (k *Leader) Propose() {
	if at, needed := k.Wake(); !needed || at > k.router.Now || k.group.LeaderTerm() != k.Term {
		return
	}
	b := k.next
	k.next, k.paced = nil, max(k.paced, k.router.Now)+min(entryGap+changeGap*time.Duration(len(b.changes)), widestGap)
	k.scratch, _ = b.changes.MarshalMsg(k.scratch[:0])
	b.size, k.flying = len(k.scratch), append(k.flying, b)
	if k.group.Propose(k.scratch); len(b.courierBatches) > 0 {
		k.seal(b.courierBatches)
	}
}

// Wake is when Propose will next have something to do, if it will.
func (k *Leader) Wake() (at time.Duration, needed bool) {
	switch {
	case k.next == nil:
		return 0, false
	case k.next.urgent || !k.group.Serving():
		return k.paced - (entryBurst-1)*entryGap, true
	}
	return k.next.latest, true
}

// Recognize takes the next committed entry. While the reign lasts that is this
// keeper's own, and it returns the changes, which the caller must apply to Committed
// before it calls the keeper again.
func (k *Leader) Recognize(data []byte) (changes shelf.Entry, own bool) {
	if k.group.LeaderTerm() != k.Term {
		return nil, false
	}
	if len(k.flying) == 0 || k.flying[0].size != len(data) {
		panic("custody: an entry of this reign is not the one proposed")
	}
	b := k.flying[0]
	k.flying[0], k.flying = nil, k.flying[1:]
	k.recognized++
	for _, key := range b.keys {
		if k.dirty[key] == b {
			delete(k.dirty, key)
			delete(k.untouched, key)
			delete(k.depSets, key)
		}
	}
	k.due = append(k.due, b.then...)
	k.spent.keep(b)
	return b.changes, true
}

// Release does what waited for the entries that have committed, and reports
// whether there was anything.
func (k *Leader) Release() bool {
	due := k.due
	k.due = nil
	for _, then := range due {
		then()
	}
	k.courierBatches.open = slices.DeleteFunc(k.courierBatches.open, k.tendCourierBatch)
	return len(due) > 0
}

// Receive takes mail about parcels and notes. It returns false for mail that
// has to wait until the keeper is open.
func (k *Leader) Receive(m wire.ShelfMessage) bool {
	if k.fromLost(m) {
		return true
	}
	switch m := m.(type) {
	case *wire.Fence:
		k.onFence(m)
		return true
	case *wire.Fenced:
		k.onFenced(m)
		return true
	}
	if !k.Open() {
		return false
	}
	switch m := m.(type) {
	case *wire.Parcel:
		k.onParcel(m)
	case *wire.Taken:
		k.onTaken(m)
	case *wire.GiveCommitted:
		k.giveCommitted(m.Giver, m.Number)
	case *wire.UpdateDirectory:
		k.onUpdateDirectory(m)
	case *wire.DirectoryUpdated:
		k.applyLazy(shelf.Change{DropForwards: m.Arrows})
	}
	return true
}

// Tick runs the timers.
func (k *Leader) Tick() {
	k.tickFencing()
	if k.Open() {
		k.fenceLost()
		k.tickLanes()
		k.tickMaintenance()
	}
}
