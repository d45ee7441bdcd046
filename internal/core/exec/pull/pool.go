package pull

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/exec"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A backlog that is spread over hundreds of shelves gets one operation done for each stop of a
// tour, whereas one shelf runs all its waiters at once. So operations that starve for the same
// object leave their origins, and meet at the shelf of its bucket: its pool.
//
// An old ID alone is no sign of a backlog. It may be a retry after a failover, which should not
// depend on a third shelf. So a shelf first has to wait for the object in vain. It then
// remembers the jam, or each retry would call the object back here.
//
// Operations on many objects starve for several. They must still choose the same pool, or the
// pools would take the objects from each other. So each goes by the one that most of them need.

// jamMemory is how long a shelf pools operations without asking for their object itself.
const jamMemory = 2 * exec.StarveAfter

// jam is what a shelf knows of an object that it has waited for in vain.
type jam struct {
	at       time.Duration // when it last did
	starving int           // how many starving requests have needed the object since it first did
}

// Place lets a request wait, unless it should go to a pool.
func (p *policy) Place(r *wire.OpRequest, _ exec.Found) (wait bool) { return !p.pool(r, r.Left) }

// Recheck notes the objects that a waiter has lacked for longer than a want should take, and
// sends it to a pool if it starves.
func (p *policy) Recheck(w *exec.Waiter) (wait bool) {
	now := p.Env.Now
	if now-w.Since >= exec.AskAgainAfter {
		for _, key := range w.Request.Op.Keys {
			if p.Lacks(key) {
				p.jams[key] = jam{at: now, starving: p.jams[key].starving}
			}
		}
	}
	if now > w.Until || p.Leader.Draft.Sealed {
		return true // the executor is about to drop it
	}
	return !p.pool(w.Request, w.Until-now)
}

// Tick forgets old jams.
func (p *policy) Tick() {
	maps.DeleteFunc(p.jams, func(_ object.Key, j jam) bool { return p.Env.Now-j.at > jamMemory })
}

// pool sends a starving request from its origin's shelf to the pool of the most needed of
// its jammed objects, or among equals the most travelled, and reports whether it did.
func (p *policy) pool(r *wire.OpRequest, left time.Duration) bool {
	if len(p.jams) == 0 || r.Stops > 1 || !p.Starves(r.Age()) {
		return false
	}
	jammed := slices.DeleteFunc(slices.Clone(r.Op.Keys), func(key object.Key) bool { return p.jams[key].at == 0 })
	if !slices.ContainsFunc(jammed, p.Lacks) {
		return false
	}
	for _, key := range jammed {
		p.jams[key] = jam{at: p.jams[key].at, starving: p.jams[key].starving + 1}
	}
	sought := slices.MaxFunc(jammed, func(a, b object.Key) int {
		return cmp.Or(
			cmp.Compare(p.jams[a].starving, p.jams[b].starving),
			cmp.Compare(p.Router.Arrows.Place(a).Moves, p.Router.Arrows.Place(b).Moves),
		)
	})
	to := p.Env.View.BucketShelf(sought.Bucket())
	if !p.Leader.CanGive(to) {
		return false
	}
	r.Left = left
	exec.SetHost(r, to)
	p.Node.Route(r)
	return true
}
