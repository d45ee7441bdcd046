package admin

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// FollowUpStates are in the order of node.FollowUpState.
var FollowUpStates = []client.FollowUpState{client.Pending, client.Late, client.Failed}

func (s *Handlers) ListFollowUps(x *Request) *problem.Problem {
	query, p := parseFollowUpQuery(x)
	if p != nil {
		return p
	}
	found := s.backend.FollowUps(query, x.Timeout)
	if p := problem.FromCore(found.Status, ""); p != nil {
		return p
	}
	page := client.FollowUpPage{
		Pending: found.Counts.Pending, Late: found.Counts.Late, Failed: found.Counts.Failed,
		FollowUps: []client.FollowUp{}, Unanswered: []uint32{},
	}
	for _, c := range found.Found {
		f := operations.DescribeFollowUp(c.FollowUp)
		f.Carrier = string(c.Carrier)
		page.FollowUps = append(page.FollowUps, f)
		if found.More {
			page.Next = f.ID
		}
	}
	for _, id := range found.Unanswered {
		page.Unanswered = append(page.Unanswered, uint32(id))
	}
	return x.AnswerWith(page)
}

func parseFollowUpQuery(x *Request) (q node.FollowUpQuery, p *problem.Problem) {
	state := slices.Index(FollowUpStates, cmp.Or(client.FollowUpState(x.Query("state")), client.Pending))
	limit, err := strconv.Atoi(cmp.Or(x.Query("limit"), "100"))
	switch {
	case state < 0:
		return q, problem.Invalid.Because("state is pending, late or failed")
	case err != nil || limit < 0 || limit > operations.UsualPage:
		return q, problem.Invalid.Because("limit is a number from 0 to %d", operations.UsualPage)
	}
	q = node.FollowUpQuery{State: node.FollowUpState(state), Limit: limit}
	if key := x.Query("key"); key != "" {
		if q.Key, err = object.ParseKey(key); err != nil {
			return q, problem.Invalid.Because("%v", err)
		}
	}
	if after := x.Query("after"); after != "" {
		q.After, p = parseFollowUpID(after)
	}
	return q, p
}

func parseFollowUpID(text string) (object.OpID, *problem.Problem) {
	id, err := object.ParseOpID(text)
	if err != nil {
		return id, problem.Invalid.Because("%.80q is not the ID of a follow-up", text)
	}
	return id, nil
}

func (s *Handlers) FollowUpOutcome(x *Request) *problem.Problem {
	id, p := parseFollowUpID(x.Name())
	if p != nil {
		return p
	}
	key, err := object.ParseKey(x.Query("key"))
	if err != nil {
		return problem.Invalid.Because("give the call's first key as ?key=: %v", err)
	}
	x.ReadOnly = true
	x.Connection.BeginOperation()
	outcome := s.backend.Outcome(id, key, x.Timeout).Outcome
	switch {
	case outcome.Status == object.NoProcedure:
		return problem.NotFound.Because("no call with that ID and first key has run; it may be pending, have failed, or have been dropped")
	case !outcome.Status.Ran():
		return problem.FromCore(outcome.Status, outcome.Detail)
	}
	answer := client.FollowUpOutcome{
		Rejected: outcome.Status != object.Succeeded, Detail: outcome.Detail, Result: operations.AppendJSON(nil, outcome.Result),
		Versions: []uint64{}, CallContext: operations.DescribeContext(&outcome),
	}
	for _, version := range outcome.Versions[:len(outcome.Versions)-len(outcome.Found)] { // those of the keys that it names
		answer.Versions = append(answer.Versions, uint64(version))
	}
	return x.AnswerWith(answer)
}

func (s *Handlers) RetryFollowUp(x *Request) *problem.Problem {
	return s.step(x, object.RetryFollowUp, "retry follow-up")
}

func (s *Handlers) DropFollowUp(x *Request) *problem.Problem {
	return s.step(x, object.DropFollowUp, "drop follow-up")
}

// DropFollowUps insists on a state, so that a path which has lost its ID drops nothing.
func (s *Handlers) DropFollowUps(x *Request) *problem.Problem {
	state := slices.Index(FollowUpStates, client.FollowUpState(x.Query("state")))
	switch {
	case state < 0:
		return problem.Invalid.Because("say which to drop, with ?state=pending, late or failed")
	}
	choice := node.FollowUpChoice{State: node.FollowUpState(state), For: x.Query("for")}
	x.Act = Act{"drop " + x.Query("state") + " follow-ups", cmp.Or(choice.For, "all")}
	return s.once(x, func(timeout time.Duration) *problem.Problem {
		return answerDropped(x, s.backend.DropFollowUps(choice, timeout))
	})
}

func answerDropped(x *Request, dropped node.Dropped) *problem.Problem {
	if p := problem.FromCore(dropped.Status, ""); p != nil {
		return p
	}
	answer := client.DroppedFollowUps{Dropped: dropped.Count, Unfinished: []uint32{}}
	for _, id := range dropped.Unfinished {
		answer.Unfinished = append(answer.Unfinished, uint32(id))
	}
	return x.AnswerWith(answer)
}

// step is a write of the carrier like any other, with an ID and a receipt, but it leaves the carrier's version as it is.
func (s *Handlers) step(x *Request, action object.Action, verb string) *problem.Problem {
	id, p := parseFollowUpID(x.Name())
	if p != nil {
		return p
	}
	x.Act = Act{verb, id.String()}
	carrier := x.Query("carrier")
	if _, err := object.ParseKey(strings.TrimPrefix(carrier, object.ReservedPrefix)); err != nil {
		return problem.Invalid.Because("give the carrier that the listing shows, as ?carrier=")
	}
	op := &object.Operation{Keys: []object.Key{object.Key(carrier)}, Writes: 1, Step: &object.Step{Action: action, FollowUp: id}}
	if _, p := s.objects.Submit(x.Request, op, problem.ConditionFailed); p != nil {
		return p
	}
	return x.AnswerWith(map[string]bool{"ok": true})
}
