package custody

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Every shelf fences a lost one in its own log, so that the fence also binds a later
// leader with an older atlas. Parcels to the lost shelf stay in the outbox, as evidence for
// its successor, until the atlas says that the recovery is over. See package recovery.

// fenceLost fences the shelves that the atlas calls lost. The leader is open, so its log
// has every express give, and no later leader will have anything to ask them.
func (h *handoff) fenceLost() {
	view := h.env.View
	if h.fencedAt == view.Version {
		return
	}
	h.fencedAt = view.Version
	for i := range view.Shelves {
		if id := view.Shelves[i].ID; view.IsLost(id) && !h.pipeline.Draft.FencedLost(id) {
			h.pipeline.Do(shelf.Change{Partner: &shelf.Partner{Shelf: id, Remove: true}})
			h.pipeline.Do(shelf.FenceLost(id))
			h.taker.giveCommitted(id, everyParcel)
		}
	}
}

// FenceBlocked reports whether the leader waits for the answer of a partner that is lost. It
// will never learn what went there by express, and perhaps onward. Any object on the
// shelf or on its way here may be a stale copy, so the shelf has to be recovered too.
func (h *handoff) FenceBlocked() bool { return h.fencing.waitsFor(h.env.View.IsLost) }

// fromLost reports whether a message comes from a lost shelf, whose voters have not heard that it is.
func fromLost(draft *shelf.State, m wire.ShelfMessage) bool {
	switch m := m.(type) {
	case *wire.Parcel:
		return draft.FencedLost(m.Parcel.Giver)
	case *wire.Taken:
		return draft.FencedLost(m.Taker)
	case *wire.DirectoryUpdated:
		return draft.FencedLost(m.From)
	}
	return false
}

// abandonLane drops the parcels to a lost shelf once its successor has used them.
func (h *handoff) abandonLane(id shelf.Lane, peer *atlas.Shelf) {
	if lane := h.pipeline.Draft.Lane(id); len(lane.Outbox) > 0 && peer != nil && peer.State == atlas.Lost && !peer.Recovering() {
		h.pipeline.Do(shelf.Change{Forget: &shelf.Through{Lane: id, Number: lane.Given}})
	}
}

// Revive puts a part of a recovery's plan on the shelf.
func (h *handoff) Revive(r *shelf.Revival) {
	h.pipeline.Do(shelf.Change{Revive: r})
	keys := make([]object.Key, len(r.Objects))
	forwards := slices.Clone(r.Forwards)
	for i, o := range r.Objects {
		keys[i] = o.Key
		forwards = append(forwards, object.Arrow{Key: o.Key, Place: h.pipeline.Draft.Forwards.Get(o.Key)})
		h.pipeline.Touch(o.Key)
	}
	h.pipeline.OnCommit(Urgent, func() {
		for _, a := range forwards {
			h.router.Point(a)
			h.backlog.addForward(a, 0)
		}
	})
	h.backlog.checkBuckets()
	h.hooks.Listener.Arrived(h.pipeline.ID(), keys, nil)
}
