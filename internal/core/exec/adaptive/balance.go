package adaptive

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	balanceEvery = time.Second
	loadLife     = 5 * balanceEvery / 2
	// A shelf sheds work to a neighbour if it has unevenFactor times that one's load, and
	// unevenMargin more. Anything less may be noise, and is not worth stale arrows.
	unevenFactor = 2
	unevenMargin = 60
)

// balance is a shelf's knowledge of how loaded the other shelves of its region are.
//
// Invariant: work is shed only from a shelf above the region's mean to one below it, and
// never so much that the two would change places. So it does not come back.
type balance struct {
	loads map[object.ShelfID]heardLoad
	at    time.Duration // when this shelf last spoke and shed
}

type heardLoad struct {
	load float32
	at   time.Duration
}

// OnLoad implements exec.Policy.
func (p *policy) OnLoad(m *wire.Load) { p.balance.loads[m.From] = heardLoad{m.Load, p.Env.Now} }

// loadOf is a neighbour's load, if it has lately told it.
func (p *policy) loadOf(id object.ShelfID) (load float32, known bool) {
	if id == p.ID {
		return p.Stats.Load(p.Env.Now), true
	}
	heard, known := p.balance.loads[id]
	return heard.load, known && p.Env.Now-heard.at < loadLife
}

// rebalance tells the neighbours this shelf's load, and sheds some if it has too much. A shelf
// that is led from abroad does neither: its region is in trouble, and the shelf will soon move again.
func (p *policy) rebalance() {
	if p.Env.Now-p.balance.at < balanceEvery || p.Router.LedRemotely(p.ID) || !p.Env.View.IsOpen(p.ID) {
		return
	}
	p.balance.at = p.Env.Now
	own, _ := p.loadOf(p.ID)
	sum, heard := own, 1
	var lighter []object.ShelfID
	for _, id := range p.Env.View.OpenShelves(p.Stats.Region()) {
		if id == p.ID {
			continue
		}
		p.Router.SendToShelf(&wire.Load{From: p.ID, To: id, Load: own})
		if load, known := p.loadOf(id); known {
			sum += load
			heard++
			if own > load*unevenFactor+unevenMargin && p.Leader.CanGive(id) {
				lighter = append(lighter, id)
			}
		}
	}
	mean := sum / float32(heard)
	lighter = slices.DeleteFunc(lighter, func(id object.ShelfID) bool { return p.balance.loads[id].load >= mean })
	if own <= mean || shedding == 0 || len(lighter) == 0 {
		return
	}
	// Shelves that shed at the same time should not all pick the lightest.
	to := atlas.Rendezvous(lighter, uint64(p.ID)<<32+uint64(p.Env.Now/balanceEvery))
	p.shed(to, toShed(p.Stats.Worksets(p.Env.Now), own, p.balance.loads[to].load, mean))
}

// toShed picks objects for a shelf with some load to hand to a lighter one. It aims at half of
// the way to the mean, because loads are heard late. A set that is too large to even out the
// two stays, so a shelf with a sale on it sheds everything else.
func toShed(sets []access.Workset, own, other, mean float32) (keys []object.Key) {
	var moved float32
	for _, set := range sets {
		if moved >= min(own-mean, mean-other)/2 {
			break
		}
		if load := set.Share * own; moved+load <= (own-other)*0.55 {
			moved += load
			keys = append(keys, set.Keys...)
		}
	}
	return keys
}

// shed hands over those of some objects that live here, and that nobody waits for.
func (p *policy) shed(to object.ShelfID, keys []object.Key) {
	var transfers []shelf.Transfer
	for _, key := range keys {
		if o := p.Object(key); o != nil && o.Home == 0 && p.Queues.KeptFor(key) == nil {
			transfers = append(transfers, shelf.Transfer{Key: key})
		}
	}
	p.Counts.Migrations += uint64(len(transfers))
	if len(transfers) > 0 {
		p.Leader.GiveTogether(to, transfers...)
	}
}

var shedding = knob("SHED", 1)
