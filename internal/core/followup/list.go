package followup

import (
	"iter"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// responseBytes closes a shelf's part of a page. Every shelf may answer at once.
const responseBytes = 64 << 10

// Waiting counts the follow-ups on the shelf.
func (s *Schedule) Waiting() wire.FollowUpCounts {
	wall, _ := s.leader.Clock.Wall()
	return wire.FollowUpCounts{Pending: s.index.pending.Len(), Late: s.index.late(wall), Failed: s.index.failed.Len()}
}

// Backlog is for the shelf's report.
func (s *Schedule) Backlog() atlas.Backlog {
	counts := s.Waiting()
	return atlas.Backlog{Late: counts.Late, Failed: counts.Failed, Full: s.keeper.full()}
}

// Receive takes a request to list or to drop. It returns false for any other message, and until the index is whole.
// So it does for a listing of a key's follow-ups while one of those is on its way from here, since no shelf would list that.
func (s *Schedule) Receive(m wire.ShelfMessage) bool {
	if !s.unindexed.Done() {
		return false
	}
	switch request := m.(type) {
	case *wire.FollowUpsRequest:
		if s.isGiving(request.Query.Key) || s.executor.Unsettled(request.Query.Key) || s.departed.mayLack(request.Query.Key) {
			return false
		}
		s.indexVisitors(0)
		response := &wire.FollowUpsResponse{From: s.leader.ID(), RequestID: request.ReplyTo.RequestID, Counts: s.Waiting()}
		response.Found, response.More = s.list(request.Query)
		s.env.Send(request.ReplyTo.Proxy, response)
	case *wire.DropRequest:
		s.indexVisitors(0)
		s.drop(request)
	default:
		return false
	}
	return true
}

// isGiving reports whether a follow-up that names a key is in a parcel which may not have been taken.
func (s *Schedule) isGiving(key object.Key) bool {
	for c := range s.leaving {
		if slices.Contains(c.FollowUp.Keys, key) {
			return true
		}
	}
	return false
}

// leaving has the follow-ups in the parcels that may not have been taken.
func (s *Schedule) leaving(yield func(wire.Carried) bool) {
	var all []wire.Carried
	for _, lane := range s.leader.Draft.Lanes {
		for _, parcel := range lane.Outbox {
			for _, o := range parcel.Objects {
				for _, f := range o.FollowUps {
					all = append(all, wire.Carried{Carrier: o.Key, FollowUp: f})
				}
			}
		}
	}
	slices.SortFunc(all, byID) // since lanes have no order
	slices.Values(all)(yield)
}

func byID(a, b wire.Carried) int { return a.FollowUp.ID.Compare(b.FollowUp.ID) }

func (s *Schedule) list(q wire.FollowUpQuery) (found []wire.Carried, more bool) {
	bytes := 0
	for c := range s.matching(q) {
		if len(found) == q.Limit || bytes >= responseBytes {
			return found, true
		}
		found = append(found, c)
		bytes += c.FollowUp.Size()
	}
	return found, false
}

// matching has, by ID, a query's follow-ups that are here or have lately left.
func (s *Schedule) matching(q wire.FollowUpQuery) iter.Seq[wire.Carried] {
	wall, _ := s.leader.Clock.Wall()
	return func(yield func(wire.Carried) bool) {
		gone, chosen := s.departed.matching(q, wall), naming(q.Key)
		for e := range s.inState(q.State, q.After) {
			for ; len(gone) > 0 && gone[0].FollowUp.ID.Compare(e.ID) <= 0; gone = gone[1:] {
				if gone[0].FollowUp.ID != e.ID && !yield(gone[0]) {
					return
				}
			}
			if chosen(e) && !yield(wire.Carried{Carrier: e.carrier, FollowUp: e.FollowUp}) {
				return
			}
		}
		slices.Values(gone)(yield)
	}
}

// inState has the follow-ups of a state whose IDs come after one, in that order.
func (s *Schedule) inState(state wire.FollowUpState, after object.OpID) iter.Seq[*entry] {
	wall, _ := s.leader.Clock.Wall()
	return func(yield func(*entry) bool) {
		first := withID(after, state)
		s.index.treeOf(first).Ascend(&entry{FollowUp: first}, func(e *entry) (goOn bool) {
			return e.ID == after || (state != wire.Late || e.late(wall)) && yield(e)
		})
	}
}

// withID is what the index needs to find a follow-up.
func withID(id object.OpID, state wire.FollowUpState) *object.FollowUp {
	return &object.FollowUp{ID: id, Progress: object.Progress{Failed: state == wire.Failed}}
}
