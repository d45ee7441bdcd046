package followup

import (
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// One request drops up to dropStep follow-ups, and looks at up to searchStep, so that it takes a few milliseconds of a round.
const (
	dropStep   = 4096
	searchStep = 16 * dropStep
)

// drop removes the follow-ups that a request names, and answers with the next that it could name.
// One whose state has changed is passed over, and one whose carrier has left is chased.
func (s *Schedule) drop(request *wire.DropRequest) {
	if s.chasing && len(request.IDs) > 0 { // it is probably a copy, and otherwise it is sent again
		return
	}
	response := &wire.DropResponse{From: s.leader.ID(), RequestID: request.ReplyTo.RequestID, Through: request.After, Recall: s.recall()}
	here := make(map[object.OpID]bool, len(request.IDs)) // for each that is named
	var chased []wire.Carried
	for _, id := range request.IDs {
		e := s.index.find(withID(id, request.Choice.State))
		drops := e != nil && !here[id] && s.keepsItsState(e)
		if drops && s.executor.Unsettled(e.carrier) { // it may be running as a guest
			chased = append(chased, wire.Carried{Carrier: e.carrier, FollowUp: e.FollowUp})
		} else if drops {
			s.keeper.Finish(e.carrier, id)
			response.Dropped++
		}
		here[id] = here[id] || drops
	}
	var unnamed []object.OpID
	for _, c := range s.chosenAway(request.Choice) {
		if dropped, named := here[c.FollowUp.ID]; !named {
			unnamed = append(unnamed, c.FollowUp.ID)
		} else if !dropped {
			chased = append(chased, c)
		}
	}
	s.listChosen(request, response)
	response.More = response.More || len(unnamed) > s.env.Scale.Of(dropStep)
	response.Next = append(response.Next, unnamed[:min(len(unnamed), s.env.Scale.Of(dropStep))]...)
	s.chasing = s.chasing || len(chased) > 0
	// A new entry, even an empty one, shows that no other leader has follow-ups that this one lacks.
	s.leader.OnCommit(custody.NewEntry, func() {
		s.chase(chased, response, func() {
			s.chasing = s.chasing && len(chased) == 0
			s.env.Send(request.ReplyTo.Proxy, response)
		})
	})
}

// listChosen adds the next of a request's follow-ups that are here to its response.
func (s *Schedule) listChosen(request *wire.DropRequest, response *wire.DropResponse) {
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
