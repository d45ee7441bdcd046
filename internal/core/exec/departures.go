package exec

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// Departures collects the objects that leave in one round, so that those for one taker share
// a parcel. An object is listed at most once.
type Departures struct {
	keys      map[object.Key]bool
	takers    []object.ShelfID // the keys of transfers, in the order of their first use
	transfers map[object.ShelfID][]shelf.Transfer
	groups    []group
}

// group is objects that must arrive in one parcel.
type group struct {
	to        object.ShelfID
	transfers []shelf.Transfer
}

// Has reports whether an object is listed.
func (d *Departures) Has(key object.Key) bool { return d.keys[key] }

// HasFor reports whether any object is listed for a shelf, which has then been found able to take a parcel.
func (d *Departures) HasFor(to object.ShelfID) bool { return d.transfers[to] != nil }

// Add lists an object that should go to another shelf.
func (d *Departures) Add(to object.ShelfID, transfer shelf.Transfer) {
	d.mark(transfer.Key)
	if d.transfers[to] == nil {
		d.takers = append(d.takers, to)
	}
	d.transfers[to] = append(d.transfers[to], transfer)
}

// AddTogether lists objects that must not be parted on the way.
func (d *Departures) AddTogether(to object.ShelfID, transfers []shelf.Transfer) {
	if len(transfers) == 1 {
		d.Add(to, transfers[0])
		return
	}
	d.groups = append(d.groups, group{to, transfers})
	for _, transfer := range transfers {
		d.mark(transfer.Key)
	}
}

func (d *Departures) mark(key object.Key) {
	if d.keys == nil {
		d.keys = map[object.Key]bool{}
		d.transfers = map[object.ShelfID][]shelf.Transfer{}
	}
	d.keys[key] = true
}

// send gives the objects, and empties the list.
func (d *Departures) send(leader *custody.Leader) {
	for _, g := range d.groups {
		leader.Handoff.GiveTogether(g.to, g.transfers...)
	}
	// Since an object was listed, a request that left the shelf may have taken it along.
	gone := func(t shelf.Transfer) bool { return !leader.Draft.Objects.Has(t.Key) }
	for _, to := range d.takers {
		leader.Handoff.Give(to, slices.DeleteFunc(d.transfers[to], gone)...)
	}
	clear(d.keys)
	clear(d.transfers)
	d.takers = d.takers[:0]
	d.groups = nil
}
