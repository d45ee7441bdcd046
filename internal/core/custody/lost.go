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
func (h *Handoff) fenceLost() {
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
			h.hooks.Listener.Lost(id)
		}
		if s := &view.Shelves[i]; s.Recovery != nil && s.State != atlas.Creating {
			h.dropPassed(s.Recovery.Abandoned)
		}
	}
}

// Abandon leaves some objects to the recovery of a shelf that has been fenced, in a parcel that is never sent.
func (g *giver) Abandon(lost object.ShelfID, keys []object.Key) {
	if len(keys) == 0 {
		return
	}
	change := &shelf.Give{Lane: shelf.Lane{Peer: lost}}
	for _, key := range keys {
		change.Objects = append(change.Objects, shelf.Transfer{Key: key})
	}
	parcel, returning := g.pack(change)
	for _, key := range keys {
		g.hooks.Listener.Left(key)
		g.pipeline.Touch(key)
	}
	g.pipeline.OnCommit(Urgent, func() { g.announce(parcel, returning) })
}

// dropPassed stops expecting the passed objects whose parcels a recovery has found lost.
func (h *Handoff) dropPassed(abandoned []atlas.PassedCopy) {
	for _, a := range abandoned {
		if passed := (shelf.Copy{Key: a.Key, Moves: a.Moves}); a.Shelf == h.pipeline.ID() && slices.Contains(h.pipeline.Draft.Passed, passed) {
			h.pipeline.Do(shelf.Change{DropPassed: []shelf.Copy{passed}})
		}
	}
}

// FenceBlocked reports whether the leader waits for the answer of a partner that is lost. It
// will never learn what went there by express, and perhaps onward. Any object on the
// shelf or on its way here may be a stale copy, so the shelf has to be recovered too.
func (h *Handoff) FenceBlocked() bool { return h.fencing.waitsFor(h.env.View.IsLost) }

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
func (h *Handoff) abandonLane(id shelf.Lane, peer *atlas.Shelf) {
	if lane := h.pipeline.Draft.Lane(id); len(lane.Outbox) > 0 && peer != nil && peer.State == atlas.Lost && !peer.Recovering() {
		h.pipeline.Do(shelf.Change{Forget: &shelf.Through{Lane: id, Number: lane.Given}})
	}
}
