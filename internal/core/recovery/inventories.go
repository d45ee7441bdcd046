package recovery

import (
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// pageKiB keeps an inventory from holding up a link or a round. It is scaled in KiB, since
// each page takes a round trip, and at a name a page an inventory would take minutes.
const pageKiB = 256

// Group is what a frozen replica needs of its Raft group. See replica.Group.
type Group interface {
	Freeze()
	Frozen() bool
	Remains() (term, index uint64, unapplied [][]byte)
	Drop()
}

// Inventories is what one proxy keeps for successors to read: its replicas of lost shelves until their recovery is
// published, and its replicas of live ones as they were at the cut, until the plan is made. It has at most one of each shelf.
type Inventories struct {
	// Missed, if set, returns the erasures that have been done elsewhere, and not on this disk. It reports whether those are known yet.
	Missed func() ([]atlas.Erasure, bool)

	env    *env.Env
	frozen []frozen
	marked []marked
}

// frozen is a replica of a lost shelf. It no longer votes or takes entries.
type frozen struct {
	*shelf.Inventory
	source atlas.Source
	group  Group
}

// marked serves the cuts with numbers above after, up to through: a marker stands in for all those that its log has skipped.
type marked struct {
	*shelf.Inventory
	shelf          object.ShelfID
	after, through atlas.Version
}

func (m marked) serves(cut atlas.Version) bool { return m.after < cut && cut <= m.through }

// NewInventories returns a proxy's, which are none.
func NewInventories(e *env.Env) *Inventories { return &Inventories{env: e} }

// Freeze stops a replica for good, and keeps what it has. It must get no more ticks or messages.
//
// Its whole log counts. A follower hears of commits late, so the last entries may
// well have been acknowledged; and if they were not, their clients were told
// "unknown", which allows for either.
func (k *Inventories) Freeze(group Group, applied *shelf.State) {
	group.Freeze()
	state := applied.Draft()
	term, index, unapplied := group.Remains()
	for _, data := range unapplied {
		if err := state.Replay(data); err != nil {
			panic(fmt.Sprintf("recovery: an entry of shelf %d: %v", state.ID, err))
		}
	}
	state = withoutHalfAPlan(state, k.env.View.Shelf(state.ID).LostItsReport())
	if len(unapplied) > 0 {
		state.DistrustReclaims(applied)
	}
	source := atlas.Source{Shelf: state.ID, Survivor: k.env.Self, Term: term, Index: index}
	k.frozen = append(k.frozen, frozen{shelf.NewInventory(state, true), source, group})
}

// withoutHalfAPlan takes out of a lost successor's draft what would mislead the next plan.
func withoutHalfAPlan(state *shelf.State, inDoubt bool) *shelf.State {
	switch {
	case state.Recovery.Reached() == "" || state.Recovery.Complete():
	case inDoubt: // its sources are being recovered again, and its counts would outrank theirs
		return shelf.New(state.ID)
	default:
		clear(state.Buckets) // they would seem to have given up the names that the log has not reached
	}
	return state
}

// Survivors tells the controller what this proxy has of each lost shelf that it was a member of, which may be an empty log.
// That promises that the replica stays frozen, so the freeze must be on disk. Every such replica must have been given to Freeze.
func (k *Inventories) Survivors() (sources []atlas.Source) {
	view := k.env.View
	for i := range view.Shelves {
		id := view.Shelves[i].ID
		if !view.Shelves[i].Recovering() || !slices.Contains(view.Members(id), k.env.Self) {
			continue
		}
		switch at := slices.IndexFunc(k.frozen, func(f frozen) bool { return f.source.Shelf == id }); {
		case at < 0:
			sources = append(sources, atlas.Source{Shelf: id, Survivor: k.env.Self})
		case k.frozen[at].group.Frozen():
			sources = append(sources, k.frozen[at].source)
		}
	}
	return sources
}

// Capture takes a committed state that has come to a marker.
func (k *Inventories) Capture(s *shelf.State, marker *shelf.Mark) {
	next := marked{shelf: s.ID, after: s.Cut, through: marker.Cut}
	needed := func(m marked) bool { return m.shelf == s.ID && m.serves(k.env.View.RecoveryCut()) }
	if !k.mayBeRead(next) || slices.ContainsFunc(k.marked, needed) {
		return
	}
	next.Inventory = shelf.NewInventory(s.Draft(), false)
	k.marked = append(slices.DeleteFunc(k.marked, func(m marked) bool { return m.shelf == s.ID }), next)
}

// mayBeRead allows for a marker that has outrun the atlas which announces its cut.
func (k *Inventories) mayBeRead(m marked) bool {
	return m.serves(k.env.View.RecoveryCut()) || m.through > k.env.View.Version
}

// Tick drops what no successor will read, and erases the replicas whose recovery is over.
func (k *Inventories) Tick() {
	k.marked = slices.DeleteFunc(k.marked, func(m marked) bool { return !k.mayBeRead(m) })
	k.frozen = slices.DeleteFunc(k.frozen, func(f frozen) bool {
		over := !k.env.View.Shelf(f.source.Shelf).Recovering()
		if over {
			f.group.Drop()
		}
		return over
	})
}

// Answer answers a successor, unless this proxy may yet come by the inventory. Replica is its running one of that shelf, or nil.
func (k *Inventories) Answer(to object.ProxyID, m *wire.ReadInventory, replica *shelf.State) {
	page := &wire.Inventory{Successor: m.Successor, Shelf: m.Source.Shelf, After: m.After}
	switch inventory := k.find(m); {
	case inventory != nil:
		missed, known := k.missedBy(m.Source)
		if !known {
			return
		}
		page.Items, page.Through = inventory.Page(m.After, min(m.Bytes, pageKiB<<10))
		leaveOutErased(page.Items, missed)
		if m.WithSummary {
			page.Summary = inventory.Summary()
		}
	case replica == nil && m.Source.Survivor != 0, replica != nil && m.Source.Survivor == 0 && replica.Cut >= m.Cut:
		page.Gone = true
	default:
		return
	}
	k.env.Send(to, page)
}

// missedBy returns the erasures whose values an inventory may still have. A frozen replica may be from an old disk, which
// only its own proxy can tell. The answer stays the same during a recovery, since no erasure is done meanwhile.
func (k *Inventories) missedBy(source atlas.Source) (_ []atlas.Erasure, known bool) {
	if source.Survivor == 0 || k.Missed == nil {
		return nil, true
	}
	return k.Missed()
}

// leaveOutErased puts copies without values in the place of the erased ones. Each has a lower move count than its item, which
// tells a planner of any release that there has been a later state. So the key is reported as lost, and not as deleted.
func leaveOutErased(items []shelf.Item, erasures []atlas.Erasure) {
	through := map[object.Key]object.Version{}
	for _, e := range erasures {
		through[e.Key] = max(through[e.Key], e.Through)
	}
	for i := range items {
		if o := items[i].Object; o != nil && o.Exists() && o.Version <= through[o.Key] {
			emptied := *o
			emptied.Value, emptied.Moves = nil, max(o.Moves, 1)-1
			items[i].Object = &emptied
		}
	}
}

func (k *Inventories) find(m *wire.ReadInventory) *shelf.Inventory {
	for _, f := range k.frozen {
		if f.source == m.Source {
			return f.Inventory
		}
	}
	for _, kept := range k.marked {
		if m.Source.Survivor == 0 && kept.shelf == m.Source.Shelf && kept.serves(m.Cut) {
			return kept.Inventory
		}
	}
	return nil
}
