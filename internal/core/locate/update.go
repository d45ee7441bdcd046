package locate

import (
	"maps"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// arrowUpdates gathers news of moves by the proxy that it is for.
type arrowUpdates struct {
	pending []*wire.ArrowUpdate
	index   map[object.ProxyID]*wire.ArrowUpdate
	// broadcast has what a hub has heard since it last told its region.
	broadcast   []object.Arrow
	broadcastAt time.Duration
	// local has this proxy's gives within the region, until it next tells its hub.
	local []object.Arrow
	// advertised has the keys whose next move is news for every region, and since when.
	advertised map[object.Key]time.Duration
	// worldwide has those moves, until the next tick.
	worldwide []object.Arrow
}

// advertisedFor is how long a move may take to commit, and still be advertised.
const advertisedFor = 2 * time.Second

// Advertise has every hub told of the move that an object is about to make, once that has committed.
// Those off the tree's path would otherwise go on sending its users by way of its old region.
func (r *Router) Advertise(key object.Key) {
	if r.updates.advertised == nil {
		r.updates.advertised = map[object.Key]time.Duration{}
	}
	r.updates.advertised[key] = r.env.Now
}

func (r *Router) sendWorldwide() {
	t := &r.updates
	maps.DeleteFunc(t.advertised, func(_ object.Key, at time.Duration) bool { return r.env.Now-at > advertisedFor })
	if len(t.worldwide) == 0 {
		return
	}
	for region := range atlas.RegionID(len(r.env.View.Regions)) {
		if hub := r.Tree.Hub(region); hub != 0 {
			r.env.Send(hub, &wire.ArrowUpdate{To: hub, Arrows: t.worldwide})
		}
	}
	t.worldwide = nil
}

// Point turns this proxy's own arrow, after a committed move.
func (r *Router) Point(a object.Arrow) {
	r.Arrows.Turn(a.Key, a.Place)
	if r.HubQueue != nil {
		r.resume(r.HubQueue.Release(a.Key))
	}
}

// Reverse turns the arrows for a committed move on the tree's path from here to a shelf.
func (r *Router) Reverse(toward object.ShelfID, a object.Arrow) {
	to := r.Holder(toward)
	r.publish(a)
	if _, advertised := r.updates.advertised[a.Key]; advertised {
		delete(r.updates.advertised, a.Key)
		r.updates.worldwide = append(r.updates.worldwide, a)
	}
	if to == 0 || to == r.env.Self {
		return
	}
	if r.HubQueue == nil && r.env.Near(to) { // the taker turns its own arrow, so only the hub is left
		if !r.Tree.IsHub() {
			r.updates.local = append(r.updates.local, a)
		}
		return
	}
	update := r.updates.index[to]
	if update == nil {
		if r.updates.index == nil {
			r.updates.index = map[object.ProxyID]*wire.ArrowUpdate{}
		}
		update = &wire.ArrowUpdate{To: to}
		r.updates.index[to] = update
		r.updates.pending = append(r.updates.pending, update)
	}
	update.Arrows = append(update.Arrows, a)
}

// Flush ends a round. Arrow updates can wait for the next tick, unless wants at hubs wait for them.
func (r *Router) Flush() {
	if r.HubQueue != nil {
		r.sendUpdates()
	}
}

func (r *Router) sendUpdates() {
	for _, update := range r.updates.pending {
		r.sendUpdate(r.Tree.Next(update.To), update)
	}
	r.updates.pending = nil
	clear(r.updates.index)
}

func (r *Router) sendUpdate(next object.ProxyID, update *wire.ArrowUpdate) {
	update.Serial = r.dedup.next(next, r.env.Now)
	r.env.Send(next, update)
}

// OnArrowUpdate takes an update from a neighbour, and passes it on once.
func (r *Router) OnArrowUpdate(update *wire.ArrowUpdate, from object.ProxyID) {
	if r.Duplicate(from, update.Serial) {
		return
	}
	for _, a := range update.Arrows {
		r.Point(a)
		r.publish(a)
	}
	if update.To != r.env.Self && update.Hops < maxHops {
		r.sendUpdate(r.onward(update.To, from), &wire.ArrowUpdate{To: update.To, Hops: update.Hops + 1, Arrows: update.Arrows})
	}
}

// broadcastEvery is how often a hub tells its region's proxies of the moves that it
// has seen. With that they reach most objects of the region in one hop, not two. They
// tell it of the moves among them as often.
const broadcastEvery = 200 * time.Millisecond

func (r *Router) publish(a object.Arrow) {
	if r.Tree.IsHub() {
		r.updates.broadcast = append(r.updates.broadcast, a)
	}
}

func (r *Router) sendBroadcast() {
	t := &r.updates
	if len(t.broadcast)+len(t.local) == 0 || r.env.Now-t.broadcastAt < broadcastEvery {
		return
	}
	if hub := r.Tree.Hub(r.env.Region); len(t.local) > 0 {
		r.env.Send(hub, &wire.ArrowUpdate{To: hub, Arrows: t.local})
	}
	broadcast := &wire.ArrowBroadcast{Arrows: t.broadcast}
	for _, id := range r.env.View.ProxiesIn(r.env.Region) {
		if id != r.env.Self && len(t.broadcast) > 0 {
			r.env.Send(id, broadcast)
		}
	}
	t.local = nil
	t.broadcast = nil
	t.broadcastAt = r.env.Now
}

// OnBroadcast takes the moves that the hub has seen.
func (r *Router) OnBroadcast(broadcast *wire.ArrowBroadcast) {
	for _, a := range broadcast.Arrows {
		r.Arrows.Turn(a.Key, a.Place)
	}
}
