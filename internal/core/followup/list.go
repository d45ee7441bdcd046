package followup

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// responseBytes closes a shelf's part of a page. Every shelf may answer at once.
const responseBytes = 64 << 10

// Waiting counts the follow-ups on the shelf.
func (s *Schedule) Waiting() wire.FollowUpCounts {
	wall, _ := s.leader.Wall()
	return wire.FollowUpCounts{Pending: s.index.pending.Len(), Late: s.index.late(wall), Failed: s.index.failed.Len()}
}

// Backlog is for the shelf's report. A shelf that is within a hundredth of its limit counts as full, or
// one that hovers there would be so only now and then.
func (s *Schedule) Backlog() atlas.Backlog {
	if s.env.View.Format.InUse < 2 {
		return atlas.Backlog{}
	}
	counts := s.Waiting()
	return atlas.Backlog{Late: counts.Late, Failed: counts.Failed, Full: s.leader.Draft.FollowUps() >= MaxOnShelf-MaxOnShelf/100}
}

// Receive takes a request for a listing. It returns false for any other message, and until the index is whole.
func (s *Schedule) Receive(m wire.ShelfMessage) bool {
	request, mine := m.(*wire.FollowUpsRequest)
	if !mine || !s.unindexed.Done() {
		return false
	}
	response := &wire.FollowUpsResponse{From: s.leader.ID(), RequestID: request.ReplyTo.RequestID, Counts: s.Waiting()}
	response.Found, response.More = s.list(request.Query)
	s.env.Send(request.ReplyTo.Proxy, response)
	return true
}

func (s *Schedule) list(q wire.FollowUpQuery) (found []wire.Carried, more bool) {
	wall, _ := s.leader.Wall()
	tree, bytes := s.index.pending, 0
	if q.State == wire.Failed {
		tree = s.index.failed
	}
	tree.Ascend(&entry{FollowUp: &object.FollowUp{ID: q.After}}, func(e *entry) (goOn bool) {
		switch {
		case e.ID == q.After:
			return true
		case q.State == wire.Late && !e.late(wall):
			return false
		case len(found) == q.Limit || bytes >= responseBytes:
			more = true
			return false
		}
		found = append(found, wire.Carried{Carrier: e.carrier, FollowUp: e.FollowUp})
		bytes += e.Size()
		return true
	})
	return found, more
}
