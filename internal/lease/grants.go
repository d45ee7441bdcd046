// Package lease lets a region's hub answer reads of an object that is held abroad.
//
// It promises that a hub's copy is current whenever it is used. The holder neither
// changes nor gives the object until every lease has been returned or has run out.
// Leases are in no log: each ends within the holder's own lease on its shelf, so
// a successor has none to honour.
package lease

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/route"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	// worthwhile is how many remote reads it takes to outweigh one write or move.
	worthwhile = 100
	memory     = 10 * time.Second
	// probation is how long an object is watched before its first lease.
	probation = time.Second
	// calm is how long nothing is granted after a recall, so that whoever asked for it gets its turn.
	calm        = 300 * time.Millisecond
	recallSlack = 100 * time.Millisecond
)

// Grants are the leases that one reign of a shelf has given.
type Grants struct {
	router *route.Router
	group  *replica.Group
	shelf  object.ShelfID
	term   uint64
	serial uint64
	keys   map[object.Key]*tenancy
}

// tenancy is the leases on one object, and the case for more.
type tenancy struct {
	grants []grant
	// reads and changes are decaying counts, as of askedAt.
	reads, changes float64
	askedAt        time.Duration
	calmUntil      time.Duration
	recalling      bool
}

type grant struct {
	hub      object.ProxyID
	serial   uint64
	until    time.Duration
	recallAt time.Duration // the earliest for another Recall
}

// NewGrants starts with none.
func NewGrants(router *route.Router, group *replica.Group, shelf object.ShelfID) *Grants {
	return &Grants{router: router, group: group, shelf: shelf, term: group.Reign(), keys: map[object.Key]*tenancy{}}
}

// Consider answers a request for an object whose committed value is its newest, or ignores it.
func (g *Grants) Consider(m *wire.Rent, o *object.Object) {
	now, eager := g.router.Now, g.router.View.Settings.Leases == atlas.EagerLeases
	t := g.keys[m.Key]
	if t == nil {
		t = &tenancy{askedAt: now}
		if g.keys[m.Key] = t; !eager {
			t.calmUntil = now + probation
		}
	}
	fade := math.Exp(-float64(now-t.askedAt) / float64(memory))
	t.reads, t.changes, t.askedAt = t.reads*fade+float64(m.Reads), t.changes*fade, now
	if t.recalling || now < t.calmUntil || !eager && t.reads < worthwhile*t.changes {
		return
	}
	until, pledged := g.group.Pledge()
	if !pledged {
		return
	}
	g.serial++
	t.drop(func(old grant) bool { return old.hub == m.Hub && old.until <= until })
	t.grants = append(t.grants, grant{hub: m.Hub, serial: g.serial, until: until})
	g.router.Send(m.Hub, &wire.Lease{
		Key: m.Key, Ticket: m.Ticket, Length: until - now, Value: o.Visible(), Place: object.Place{Shelf: g.shelf, Moves: o.Moves},
	})
}

func (t *tenancy) drop(over func(grant) bool) { t.grants = slices.DeleteFunc(t.grants, over) }

// Changed notes that an object has been written or given, which it must be free for.
func (g *Grants) Changed(key object.Key) {
	if t := g.keys[key]; t != nil {
		if t.changes++; len(t.grants) > 0 {
			panic("lease: " + string(key) + " has changed under a lease")
		}
	}
}

// Free reports whether an object may be written or given. If not, it recalls the
// leases, and Vacate or Tick will tell when it may.
func (g *Grants) Free(key object.Key) bool {
	t := g.keys[key]
	if t == nil {
		return true
	}
	if t.calmUntil = max(t.calmUntil, g.router.Now+calm); len(t.grants) > 0 {
		t.recalling = true
		g.recall(key, t)
	}
	return len(t.grants) == 0
}

func (g *Grants) recall(key object.Key, t *tenancy) {
	r := g.router
	for i := range t.grants {
		if grant := &t.grants[i]; r.Now >= grant.recallAt {
			grant.recallAt = r.Now + r.View.RoundTrip(r.Region, r.RegionOf(grant.hub)) + recallSlack
			r.Send(grant.hub, &wire.Recall{From: g.shelf, Key: key, Term: g.term, Serial: grant.serial})
		}
	}
}

// Vacate takes a lease back, and reports whether that has freed the object.
func (g *Grants) Vacate(m *wire.Vacated) bool {
	t := g.keys[m.Key]
	if t == nil || m.Term != g.term {
		return false
	}
	t.drop(func(old grant) bool { return old.hub == m.Hub && old.serial == m.Serial })
	return g.freed(t)
}

func (g *Grants) freed(t *tenancy) bool {
	if !t.recalling || len(t.grants) > 0 {
		return false
	}
	t.recalling, t.calmUntil = false, g.router.Now+calm
	return true
}

// Tick ends leases and repeats recalls. It returns the objects that have been freed.
func (g *Grants) Tick() (freed []object.Key) {
	for _, key := range slices.Sorted(maps.Keys(g.keys)) {
		t := g.keys[key]
		t.drop(func(old grant) bool { return g.router.Now >= old.until })
		switch {
		case g.freed(t):
			freed = append(freed, key)
		case t.recalling:
			g.recall(key, t)
		case len(t.grants) == 0 && g.router.Now-t.askedAt > memory:
			delete(g.keys, key)
		}
	}
	return freed
}
