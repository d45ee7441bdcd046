package custody

import (
	"math"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// everyParcel is a number that no lane reaches.
const everyParcel = math.MaxUint64

// backlog is how the handoff leaves work for maintenance.
type backlog interface {
	// addForward asks for a forward to be passed to its bucket. At is when it was made, or 0 for long ago.
	addForward(a object.Arrow, at time.Duration)
	// checkBuckets says that buckets may have arrived which belong elsewhere.
	checkBuckets()
}

// wiring is what all parts of the handoff work with.
type wiring struct {
	env      *env.Env
	router   *locate.Router
	pipeline *pipeline
	courier  *Courier
	hooks    *hooks
	backlog  backlog
}

// Handoff moves objects between this shelf and others.
//
// An object moves in four steps. The giver commits a give, which packs the object into
// the next parcel of a lane. It offers the parcel until it hears that it was taken. The
// taker commits a take, in the order of the lane's numbers. The giver then forgets the parcel.
// A parcel is taken back only when its taker has committed that it will never take it.
//
// Its three parts share no state
// but the shelf's. It adds what concerns both directions of a lane: a peer that retires or is lost.
type Handoff struct {
	wiring
	giver
	taker   taker
	fencing fencing

	fencedAt atlas.Version // the version under which every lost shelf was last fenced
}

func newHandoff(w wiring, open func() bool) Handoff {
	return Handoff{wiring: w, giver: newGiver(w, open), taker: newTaker(w), fencing: newFencing(w)}
}

func (h *Handoff) tick() {
	h.fenceLost()
	for _, id := range h.pipeline.Draft.BusyLanes() {
		switch peer := h.env.View.Shelf(id.Peer); {
		case h.pipeline.Draft.FencedLost(id.Peer):
			h.abandonLane(id, peer)
		case peer != nil && peer.State == atlas.Retired:
			h.closeLane(id, peer)
		default:
			h.giver.tickLane(id)
			h.taker.tickLane(id)
		}
	}
}

// closeLane ends a lane to a retired shelf, which left in the atlas how far it had taken.
func (h *Handoff) closeLane(id shelf.Lane, peer *atlas.Shelf) {
	var taken uint64
	for _, mark := range peer.Took {
		if mark.Giver == h.pipeline.ID() && mark.Express == id.Express {
			taken = mark.Number
		}
	}
	if len(h.pipeline.Draft.Lane(id).Outbox) > 0 {
		h.giver.retrieve(id, taken)
	}
	h.taker.giveCommitted(id.Peer, everyParcel)
}
