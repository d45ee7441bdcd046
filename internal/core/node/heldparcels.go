package node

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// heldParcels keeps a parcel from a proxy that is no witness of its giver, until the commit that it rests on has one.
// The witnesses of the taker's commits will know nothing of the giver's, whose restored voters would serve the objects again.
//
// Nothing that follows those objects may overtake them, or it would go back and forth in search of them.
type heldParcels struct {
	second *secondWitness
	// leaving has the commit for which each object waits, and so is no larger than what secondWitness holds.
	leaving map[object.Key]object.Mark
	lanes   map[expressLane]*expressWaits
}

type expressLane struct{ giver, taker object.ShelfID }

// expressWaits is for one term of a lane's giver.
type expressWaits struct {
	footing   object.Mark // the latest that a parcel has rested on. Later ones wait for it too, and so stay in order
	committed uint64      // the last give whose commit has a witness
}

func newHeldParcels(second *secondWitness) heldParcels {
	return heldParcels{second: second, leaving: map[object.Key]object.Mark{}, lanes: map[expressLane]*expressWaits{}}
}

// trim returns an express parcel that tells only of gives whose commits have a witness, since its taker will forget those.
// It also marks what is left for the parcel to rest on. Its giver has committed up to mark.
func (h *heldParcels) trim(offer *wire.Parcel, mark object.Mark) (*wire.Parcel, object.Mark) {
	id := expressLane{offer.Parcel.Giver, offer.Parcel.Taker}
	lane := h.lanes[id]
	if lane == nil || lane.footing.Term != mark.Term {
		lane = &expressWaits{}
		h.lanes[id] = lane
	}
	witnessed := func() { lane.committed = max(lane.committed, offer.Committed) }
	if waits := h.second.want(mark); waits {
		h.second.hold(mark, 0, witnessed)
	} else {
		witnessed()
	}
	mark.Index = max(mark.Index-offer.Spare, lane.footing.Index)
	lane.footing = mark
	trimmed := *offer
	trimmed.Committed = min(offer.Committed, lane.committed)
	return &trimmed, mark
}

// hold calls send once a mark that is wanted has its witness. With no room to wait, the parcel is lost.
func (h *heldParcels) hold(offer *wire.Parcel, mark object.Mark, send func()) {
	keys := offer.Parcel.Keys()
	held := h.second.hold(mark, offer.Parcel.Size(), func() {
		for _, key := range keys {
			delete(h.leaving, key)
		}
		send()
	})
	for i := 0; held && i < len(keys); i++ {
		h.leaving[keys[i]] = mark
	}
}

// followed marks the commit for which the objects of a message wait, if they do.
func (h *heldParcels) followed(m wire.Message) (last object.Mark) {
	routed, follows := m.(wire.KeyRouted)
	if !follows || len(h.leaving) == 0 {
		return last
	}
	last = h.leaving[routed.Routing().Key]
	if request, runs := m.(*wire.OpRequest); runs {
		for _, key := range request.Op.Keys {
			if mark := h.leaving[key]; mark.Compare(last) > 0 {
				last = mark
			}
		}
	}
	return last
}
