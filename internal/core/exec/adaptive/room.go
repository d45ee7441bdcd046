package adaptive

import (
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
)

// followBytes is how much may follow its users to one shelf in a second. News of that shelf's memory
// is about a second old, and all that has waited for room there would otherwise leave at once.
const followBytes = 256 << 10

// followed counts the bytes that have followed their users to each shelf, in the present second.
type followed struct {
	bytes map[object.ShelfID]int
	since time.Duration
}

// admit reports whether one more object may go now, and if so counts it.
func (f *followed) admit(to object.ShelfID, size int, now time.Duration) bool {
	if f.bytes == nil || now-f.since >= time.Second {
		*f = followed{map[object.ShelfID]int{}, now}
	}
	if f.bytes[to] >= followBytes {
		return false
	}
	f.bytes[to] += size
	return true
}

// hasRoom reports whether a shelf has memory to spare for more objects, as far as this one has heard.
// One that has not is only lent what its operations need.
func (p *policy) hasRoom(id object.ShelfID) bool {
	switch {
	case id == p.ID:
		return p.Leader.Pressure() == budget.None
	case p.Env.View.SameRegion(p.ID, id):
		return p.balance.loads[id].pressure == budget.None
	}
	return p.Router.Outages.HasRoom(id)
}

// burdens reports whether a light object would go to a neighbour that is swamped by a sale. If it stayed there, so would its
// reads, its edits and its timers, for all the sale's carts of the region.
func (p *policy) burdens(key object.Key, to object.ShelfID) bool {
	swamped := int(p.loadOf(to)) >= p.Env.Scale.Of(exec.SwampedFrom/2) && p.Router.Rush(to).Demand > 0
	return swamped && p.Stats.Rate(key, p.Env.Now) < access.Busy
}
