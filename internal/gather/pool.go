package gather

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// Under pull, a backlog that is spread over hundreds of shelves gets one operation
// done for each stop of a tour. On a few shelves it goes in convoys. So operations that
// starve for the same object leave their origins, and meet at its bucket's shelf.
//
// An old ID alone is no sign of a backlog: it may be a retry after a failover, which
// should not depend on a third shelf. So a desk first has to wait for the object in vain.
// It then remembers the jam, or each retry would call the object back here.

// jamMemory is how long a desk pools operations without asking for their object itself.
const jamMemory = 2 * starveAfter

// noteJam remembers the objects that a waiter has lacked for longer than a want should take.
func (d *Desk) noteJam(w *waiter) {
	if !d.pulls() || d.router.Now-w.since < askAgainAfter {
		return
	}
	for _, key := range w.errand.Op.Keys {
		if d.lacks(key) {
			d.jams[key] = d.router.Now
		}
	}
}

// pool sends a starving errand from its origin's shelf to the pool of the most
// travelled of its jammed objects, and reports whether it did.
func (d *Desk) pool(e *wire.Errand, left time.Duration) bool {
	if len(d.jams) == 0 || e.Stops > 1 || !d.starves(e.Age()) {
		return false
	}
	jammed := slices.DeleteFunc(slices.Clone(e.Op.Keys), func(key object.Key) bool { return d.jams[key] == 0 || d.Holds(key) })
	if len(jammed) == 0 {
		return false
	}
	sought := slices.MaxFunc(jammed, func(a, b object.Key) int {
		return cmp.Compare(d.router.Arrows.Place(a).Moves, d.router.Arrows.Place(b).Moves)
	})
	to := d.router.View.BucketShelf(sought.Bucket())
	if !d.keeper.CanGive(to) {
		return false
	}
	e.Left = left
	head(e, to)
	d.office.Seek(e)
	return true
}
