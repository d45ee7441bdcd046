package exec

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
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
func (x *Executor) noteJam(w *waiter) {
	if !x.pulls() || x.router.Now-w.since < askAgainAfter {
		return
	}
	for _, key := range w.opRequest.Op.Keys {
		if x.lacks(key) {
			x.jams[key] = x.router.Now
		}
	}
}

// pool sends a starving errand from its origin's shelf to the pool of the most
// travelled of its jammed objects, and reports whether it did.
func (x *Executor) pool(e *wire.OpRequest, left time.Duration) bool {
	if len(x.jams) == 0 || e.Stops > 1 || !x.starves(e.Age()) {
		return false
	}
	jammed := slices.DeleteFunc(slices.Clone(e.Op.Keys), func(key object.Key) bool { return x.jams[key] == 0 || x.Holds(key) })
	if len(jammed) == 0 {
		return false
	}
	sought := slices.MaxFunc(jammed, func(a, b object.Key) int {
		return cmp.Compare(x.router.Arrows.Place(a).Moves, x.router.Arrows.Place(b).Moves)
	})
	to := x.router.View.BucketShelf(sought.Bucket())
	if !x.leader.CanGive(to) {
		return false
	}
	e.Left = left
	head(e, to)
	x.node.Route(e)
	return true
}
