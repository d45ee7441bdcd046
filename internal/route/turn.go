package route

import (
	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// turns gathers news of moves by the proxy that it is for.
type turns struct {
	pending []*wire.Turn
	index   map[object.ProxyID]*wire.Turn
}

// Point turns this proxy's own arrow, after a committed move.
func (r *Router) Point(a object.Arrow) {
	r.Arrows.Turn(a.Key, a.Place)
	r.resume(r.wants.Release(a.Key))
}

// Reverse turns the arrows for a committed move on the tree's path from here to a shelf.
func (r *Router) Reverse(toward object.ShelfID, a object.Arrow) {
	to := r.Holder(toward)
	if to == 0 || to == r.Self {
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
		r.pass(turn)
	}
	r.turns.pending = nil
	clear(r.turns.index)
}

// Turn takes a turn from a neighbour, and passes it on.
func (r *Router) Turn(turn *wire.Turn) {
	for _, a := range turn.Arrows {
		r.Point(a)
	}
	if turn.To != r.Self && turn.Hops < maxHops {
		r.pass(&wire.Turn{To: turn.To, Hops: turn.Hops + 1, Arrows: turn.Arrows})
	}
}

func (r *Router) pass(turn *wire.Turn) { r.Send(r.Tree.Next(turn.To), turn) }
