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
// An object that was only passing through is not in the giver's log, and cannot be given again. The leader then waits for its fence,
// as it does if the door's leader has died or restarted. spec/parcels.pml checks this, with DOORS.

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

// OnTestimony ends the wait for a partner, if all that it may have taken can be given again.
func (h *handoff) OnTestimony(m *wire.Testimony) {
	fence, lane := m.Request.Fence, shelf.Lane{Peer: m.Request.Fence.Taker, Express: true}
	i := slices.Index(h.fencing.waiting, fence.Taker)
	if fence.Term != h.pipeline.Term || i < 0 || m.Taken > fence.Given+uint64(len(m.Took)) || !h.holdsAll(m.Took) {
		return
	}
	h.fencing.waiting = slices.Delete(h.fencing.waiting, i, i+1)
	for _, took := range m.Took {
		give := &shelf.Give{Lane: lane}
		for _, a := range took.Arrows {
			give.Objects = append(give.Objects, h.Transfer(a.Key, lane.Peer, false))
		}
		h.give(give)
	}
}

// holdsAll reports whether the objects of some parcels are here as they were just before those.
func (h *handoff) holdsAll(parcels []shelf.Took) bool {
	for _, took := range parcels {
		for _, a := range took.Arrows {
			if o := h.pipeline.Draft.Objects.Get(a.Key); o == nil || o.Moves != a.Place.Moves-1 {
				return false
			}
		}
	}
	return true
}
