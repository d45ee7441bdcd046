package followup

import (
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/wire"
)

// One request drops up to dropStep follow-ups, and looks at up to searchStep, so that it takes a few milliseconds of a round.
const (
	dropStep   = 4096
	searchStep = 16 * dropStep
)

// drop removes the follow-ups that a request names, and answers with the next that it could name.
// One whose carrier has left, or whose state has changed, is passed over.
func (s *Schedule) drop(request *wire.DropRequest) {
	response := &wire.DropResponse{From: s.leader.ID(), RequestID: request.ReplyTo.RequestID}
	for _, id := range request.IDs {
		if e := s.index.find(withID(id, request.Choice.State)); e != nil && s.keepsItsState(e) {
			s.keeper.Finish(e.carrier, id)
			response.Dropped++
		}
	}
	searched := 0
	for e := range s.inState(request.Choice.State, request.After) {
		if searched == s.env.Scale.Of(searchStep) || len(response.Next) == s.env.Scale.Of(dropStep) {
			response.More = true
			break
		}
		searched++
		response.Through = e.ID
		if request.Choice.For == "" || e.IsFor(request.Choice.For) {
			response.Next = append(response.Next, e.ID)
		}
	}
	// A new entry, even an empty one, shows that no other leader has follow-ups that this one lacks.
	s.leader.OnCommit(custody.NewEntry, func() { s.env.Send(request.ReplyTo.Proxy, response) })
}

// keepsItsState reports whether the draft still has a follow-up, as failed or as pending as the index does.
func (s *Schedule) keepsItsState(e *entry) bool {
	carrier := s.leader.Draft.Objects.Get(e.carrier)
	if carrier == nil {
		return false
	}
	now := carrier.FollowUp(e.ID)
	return now != nil && now.Progress.Failed == e.Progress.Failed
}
