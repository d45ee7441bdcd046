package custody

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A partner without a quorum answers no fence. But its last leader often still runs, and can speak for it:
//
//  1. The giver's log names one term of the partner, its door, and every express parcel names that too.
//     Until its give has committed, a parcel is taken in no other term.
//  2. So once that term is over, its leader knows every parcel that may have been taken without its give. That is its testimony.
//  3. The giver's new leader makes those gives again, with the same numbers and objects. Whether or not a take has
//     committed, the two logs are then as if no give had been lost.
//
// A testimony may say too much: a take that it names may have been lost, and the giver may have used the object since.
// To give that is harmless only if it could be given now. So nothing is given until every partner has answered or testified.
//
// An object cannot be given again if it was only passing through, is pinned, or is claimed twice. The leader then waits for its fences,
// as it does if a door's leader has died or restarted. spec/parcels.pml checks the three steps, with DOORS and one partner.

// testimonyAfter leaves an ordinary failover to the fence, which moves no object in vain.
const testimonyAfter = 500 * time.Millisecond

// Testimony is what a leader had taken by express when its term ended, committed or not.
type Testimony struct {
	term  uint64
	lanes map[object.ShelfID]shelf.LaneState // by giver, without outboxes
}

// Testify must be the last call of a Leader.
func (l *Leader) Testify() Testimony {
	t := Testimony{term: l.Term, lanes: map[object.ShelfID]shelf.LaneState{}}
	for id, lane := range l.Draft.Lanes {
		if id.Express {
			t.lanes[id.Peer] = shelf.LaneState{Taken: lane.Taken, Unconfirmed: lane.Unconfirmed}
		}
	}
	return t
}

// Answer returns nil unless it is asked about its own term.
func (t Testimony) Answer(m *wire.TestimonyRequest) *wire.Testimony {
	if t.term == 0 || m.Door != t.term {
		return nil
	}
	lane := t.lanes[m.Fence.Giver]
	return &wire.Testimony{Request: *m, Taken: lane.Taken, Took: tookAfter(lane, m.Fence.Given)}
}

func tookAfter(lane shelf.LaneState, given uint64) []shelf.Took {
	return slices.DeleteFunc(slices.Clone(lane.Unconfirmed), func(took shelf.Took) bool { return took.Number <= given })
}

// OnTestimony ends the wait once each partner has answered or testified, if all that they may have taken can be given again.
// Those that testify are asked until then, so no answer is the last.
func (h *Handoff) OnTestimony(m *wire.Testimony) {
	f, fence := &h.fencing, m.Request.Fence
	if fence.Term != h.pipeline.Term || m.Taken > fence.Given+uint64(len(m.Took)) {
		return
	}
	f.testified[fence.Taker] = m.Took
	if !h.canGiveAgain() {
		return
	}
	for _, partner := range f.waiting {
		for _, took := range f.testified[partner] {
			give := &shelf.Give{Lane: shelf.Lane{Peer: partner, Express: true}}
			for _, a := range took.Arrows {
				give.Objects = append(give.Objects, h.Transfer(a.Key, partner, false))
			}
			h.give(give)
		}
	}
	f.waiting = nil
}

// canGiveAgain reports whether all awaited partners have testified, and only of objects that are free to go, each to one of them.
func (h *Handoff) canGiveAgain() bool {
	named := map[object.Key]bool{}
	for _, partner := range h.fencing.waiting {
		parcels, testified := h.fencing.testified[partner]
		if !testified {
			return false
		}
		for _, took := range parcels {
			for _, a := range took.Arrows {
				if named[a.Key] || !h.freeToGo(a) {
					return false
				}
				named[a.Key] = true
			}
		}
	}
	return true
}

// freeToGo reports whether an object is here as it was just before some move, with no later move known, and no guest call out.
func (h *Handoff) freeToGo(a object.Arrow) bool {
	draft := h.pipeline.Draft
	o := draft.Objects.Get(a.Key)
	return o != nil && o.Moves == a.Place.Moves-1 && draft.Forwards.Get(a.Key).Moves < a.Place.Moves && !h.hooks.Listener.Pinned(a.Key)
}
