package route

import (
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// Aim brings a seek up to date with this proxy's arrows, and returns the shelf
// that it should try next, or 0 if there is none.
func (r *Router) Aim(seek *wire.Seek) object.ShelfID {
	if !seek.Durable {
		if place := r.Arrows.Place(seek.Key); place.Moves > seek.Place.Moves {
			seek.Place = place
		}
	}
	if s := r.View.Shelf(seek.Place.Shelf); s != nil && s.Ended() {
		seek.Place, seek.Durable = object.Place{}, true
	}
	if seek.Place.Shelf != 0 || seek.Key == "" {
		return seek.Place.Shelf
	}
	return r.View.BucketShelf(seek.Key.Bucket())
}

// Forward sends a message, which the caller gives up, on its way to a shelf.
// It never sends one back to the proxy that it came from, if one is named: the two
// disagree, and would bounce it until they do not. It returns false instead, and
// the caller should try again later.
func (r *Router) Forward(m wire.Seeker, shelf object.ShelfID, from object.ProxyID) bool {
	seek := m.Seeking()
	if seek.Again {
		r.Doubt(shelf)
	}
	holder := r.Holder(shelf)
	if holder == 0 || seek.Hops >= maxHops {
		return true
	}
	next, abroad := holder, !r.Near(holder)
	switch {
	case seek.Again && !traced(m):
	case r.keepsToTree(m):
		if next = r.Tree.Next(holder); next != from && r.queued(m, next) {
			return true
		}
	case r.Exiled(shelf):
	case abroad && !seek.Consulted && !r.Tree.IsHub():
		// Only the hub sees every object that enters or leaves the region.
		next = r.Tree.Hub(r.Region)
	case abroad && !seek.Consulted && next != from && r.queued(m, next):
		return true
	}
	if next == from {
		if next = holder; next == from {
			seek.Hops += bounceHops
			return false
		}
	}
	r.Hop(seek, next)
	r.Send(next, m)
	return true
}

// Hop marks a message for its next hop.
func (r *Router) Hop(seek *wire.Seek, next object.ProxyID) {
	seek.Hops++
	seek.Serial = r.repeats.next(next, r.Now)
	seek.Consulted = seek.Consulted || !r.Near(next)
}

func traced(m wire.Seeker) bool {
	read, ok := m.(*wire.Read)
	return ok && len(read.Path) > 0
}

func (r *Router) keepsToTree(m wire.Seeker) bool {
	_, pulls := m.(*wire.Want)
	return traced(m) || pulls && r.View.Settings.Placement == atlas.Pull
}

// queued merges a request with others for its object, and reports whether it must wait here.
func (r *Router) queued(m wire.Seeker, next object.ProxyID) bool {
	switch m := m.(type) {
	case *wire.Want:
		return r.View.Settings.Placement == atlas.Pull && r.Tree.IsHub() && !m.Waited && !r.wants.Pass(m, r.Now)
	case *wire.Read:
		ownMerge := m.Asker.Proxy == r.Self && m.Seek.Hops > 0
		return !traced(m) && !ownMerge && !r.Near(next) && !r.reads.Pass(m, r.Now)
	}
	return false
}

// DueReads returns the batches of waiting reads that should now each share one request.
func (r *Router) DueReads() [][]*wire.Read { return r.reads.Due(r.Now) }

// Wake is when DueReads will next have something, if it will.
func (r *Router) Wake() (at time.Duration, needed bool) { return r.reads.Wake() }

// Tick lets go of the wants that have queued here too long, and sends the turns
// that have gathered.
func (r *Router) Tick() {
	r.resume(r.wants.Expire(r.Now))
	r.sendTurns()
	r.sendBulletin()
	r.forgetStale()
}

func (r *Router) resume(wants []*wire.Want) {
	for _, want := range wants {
		want.Waited = true
		r.Send(r.Self, want)
	}
}
