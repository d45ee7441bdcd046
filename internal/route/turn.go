package route

import (
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// turns gathers news of moves by the proxy that it is for.
type turns struct {
	pending []*wire.Turn
	index   map[object.ProxyID]*wire.Turn
	// bulletin has what a hub has heard since it last told its region.
	bulletin   []object.Arrow
	bulletinAt time.Duration
}

// Point turns this proxy's own arrow, after a committed move.
func (r *Router) Point(a object.Arrow) {
	r.Arrows.Turn(a.Key, a.Place)
	r.resume(r.wants.Release(a.Key))
}

// Reverse turns the arrows for a committed move on the tree's path from here to a shelf.
func (r *Router) Reverse(toward object.ShelfID, a object.Arrow) {
	to := r.Holder(toward)
	if r.publish(a); to == 0 || to == r.Self {
		return
	}
	turn := r.turns.index[to]
	if turn == nil {
		if r.turns.index == nil {
			r.turns.index = map[object.ProxyID]*wire.Turn{}
		}
		turn = &wire.Turn{To: to}
		r.turns.index[to], r.turns.pending = turn, append(r.turns.pending, turn)
	}
	turn.Arrows = append(turn.Arrows, a)
}

// Flush ends a round. Turns can wait for the next tick unless wants queue behind them.
func (r *Router) Flush() {
	if r.View.Settings.Placement == atlas.Pull {
		r.sendTurns()
	}
}

func (r *Router) sendTurns() {
	for _, turn := range r.turns.pending {
		r.Send(r.Tree.Next(turn.To), turn)
	}
	r.turns.pending = nil
	clear(r.turns.index)
}

// Turn takes a turn from a neighbour, and passes it on.
func (r *Router) Turn(turn *wire.Turn, from object.ProxyID) {
	for _, a := range turn.Arrows {
		r.Point(a)
		r.publish(a)
	}
	if turn.To != r.Self && turn.Hops < maxHops {
		r.Send(r.onward(turn.To, from), &wire.Turn{To: turn.To, Hops: turn.Hops + 1, Arrows: turn.Arrows})
	}
}

// bulletinEvery is how often a hub tells its region's proxies of the moves that it
// has seen. With that they reach most objects of the region in one hop, not two.
const bulletinEvery = 200 * time.Millisecond

func (r *Router) publish(a object.Arrow) {
	if r.Tree.IsHub() {
		r.turns.bulletin = append(r.turns.bulletin, a)
	}
}

func (r *Router) sendBulletin() {
	t := &r.turns
	if len(t.bulletin) == 0 || r.Now-t.bulletinAt < bulletinEvery {
		return
	}
	bulletin := &wire.Bulletin{Arrows: t.bulletin}
	for _, id := range r.View.ProxiesIn(r.Region) {
		if id != r.Self {
			r.Send(id, bulletin)
		}
	}
	t.bulletin, t.bulletinAt = nil, r.Now
}

// Note takes the hub's bulletin.
func (r *Router) Note(bulletin *wire.Bulletin) {
	for _, a := range bulletin.Arrows {
		r.Arrows.Turn(a.Key, a.Place)
	}
}
