package api

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// followUpStates are in the order of node.FollowUpState.
var followUpStates = []client.FollowUpState{client.Pending, client.Late, client.Failed}

func (s *objectHandlers) listFollowUps(x *exchange) *problem {
	query, p := parseFollowUpQuery(x)
	if p != nil {
		return p
	}
	found := s.backend.FollowUps(query, x.timeout)
	if p := fromCore(found.Status, ""); p != nil {
		return p
	}
	page := client.FollowUpPage{
		Pending: found.Counts.Pending, Late: found.Counts.Late, Failed: found.Counts.Failed,
		FollowUps: []client.FollowUp{}, Unanswered: []uint32{},
	}
	for _, c := range found.Found {
		f := DescribeFollowUp(c.FollowUp)
		f.Carrier = string(c.Carrier)
		page.FollowUps = append(page.FollowUps, f)
		if found.More {
			page.Next = f.ID
		}
	}
	for _, id := range found.Unanswered {
		page.Unanswered = append(page.Unanswered, uint32(id))
	}
	return x.answerWith(page)
}

func parseFollowUpQuery(x *exchange) (q node.FollowUpQuery, p *problem) {
	state := slices.Index(followUpStates, cmp.Or(client.FollowUpState(x.query("state")), client.Pending))
	limit, err := strconv.Atoi(cmp.Or(x.query("limit"), "100"))
	switch {
	case state < 0:
		return q, invalid.because("state is pending, late or failed")
	case err != nil || limit < 0 || limit > maxPage:
		return q, invalid.because("limit is a number from 0 to %d", maxPage)
	}
	q = node.FollowUpQuery{State: node.FollowUpState(state), Limit: limit}
	if after := x.query("after"); after != "" {
		q.After, p = parseFollowUpID(after)
	}
	return q, p
}

func parseFollowUpID(text string) (object.OpID, *problem) {
	id, err := object.ParseOpID(text)
	if err != nil {
		return id, invalid.because("%.80q is not the ID of a follow-up", text)
	}
	return id, nil
}

func (s *objectHandlers) followUpOutcome(x *exchange) *problem {
	id, p := parseFollowUpID(x.name())
	if p != nil {
		return p
	}
	key, err := object.ParseKey(x.query("key"))
	if err != nil {
		return invalid.because("give the call's first key as ?key=: %v", err)
	}
	x.readOnly = true
	x.beginOperation()
	outcome := s.backend.Outcome(id, key, x.timeout).Outcome
	switch {
	case outcome.Status == object.NoProcedure:
		return notFound.because("no call with that ID and first key has run; it may be pending, have failed, or have been dropped")
	case !outcome.Status.Ran():
		return fromCore(outcome.Status, outcome.Detail)
	}
	answer := client.FollowUpOutcome{
		Rejected: outcome.Status != object.Succeeded, Detail: outcome.Detail, Result: appendJSON(nil, outcome.Result),
		Versions: []uint64{}, CallContext: describeContext(&outcome),
	}
	for _, version := range outcome.Versions {
		answer.Versions = append(answer.Versions, uint64(version))
	}
	return x.answerWith(answer)
}

func (s *objectHandlers) retryFollowUp(x *exchange) *problem {
	return s.step(x, object.RetryFollowUp, "retry follow-up")
}

func (s *objectHandlers) dropFollowUp(x *exchange) *problem {
	return s.step(x, object.DropFollowUp, "drop follow-up")
}

// step is a write of the carrier like any other, with an ID and a receipt, but it leaves the carrier's version as it is.
func (s *objectHandlers) step(x *exchange, action object.Action, verb string) *problem {
	id, p := parseFollowUpID(x.name())
	if p != nil {
		return p
	}
	x.act = act{verb, id.String()}
	carrier := x.query("carrier")
	if _, err := object.ParseKey(strings.TrimPrefix(carrier, object.ReservedPrefix)); err != nil {
		return invalid.because("give the carrier that the listing shows, as ?carrier=")
	}
	op := &object.Operation{Keys: []object.Key{object.Key(carrier)}, Writes: 1, Step: &object.Step{Action: action, FollowUp: id}}
	if _, p := s.submit(x, op, conditionFailed); p != nil {
		return p
	}
	x.answer([]byte(`{"ok":true}`))
	return nil
}

// DescribeFollowUp puts a follow-up into the words of the API.
func DescribeFollowUp(f *object.FollowUp) client.FollowUp {
	described := client.FollowUp{
		ID: f.ID.String(), Due: time.UnixMilli(int64(f.Due())).UTC(),
		Failed: f.Progress.Failed, Tries: int(f.Progress.Tries), Error: f.Progress.Error,
	}
	if f.Progress.Tries > 0 && f.Progress.RetryAt != 0 && !f.Progress.Failed {
		described.RetryAt = time.UnixMilli(int64(f.Progress.RetryAt)).UTC()
	}
	if f.Message != nil {
		described.Endpoint = f.Message.Endpoint
		described.Value = orNil(f.Message.Value)
		return described
	}
	described.Procedure = f.Call.Module + "." + f.Call.Function
	described.Args = orNil(f.Call.Args)
	described.Allowance = int(f.Allowance)
	for i, key := range f.Keys {
		if i < int(f.Writes) {
			described.Write = append(described.Write, string(key))
		} else {
			described.Read = append(described.Read, string(key))
		}
	}
	return described
}

// orNil keeps an empty text, which is no JSON, out of an answer.
func orNil(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}

func describeContext(outcome *object.Outcome) (described client.CallContext) {
	if outcome.Context == nil {
		return described
	}
	described = client.CallContext{Now: int64(outcome.Context.Now), Region: outcome.Context.Region}
	for _, f := range outcome.FollowUps {
		described.FollowUps = append(described.FollowUps, DescribeFollowUp(f))
	}
	return described
}

// showsContext reports whether an answer tells of its procedure's ctx. The arguments of
// follow-ups may come from objects that a user cannot read.
func showsContext(op *object.Operation, outcome *object.Outcome) bool {
	return outcome.Context != nil && op.User == nil
}

// appendContext adds its members to an object that has some, and is still open.
func appendContext(b []byte, outcome *object.Outcome) []byte {
	members, err := json.Marshal(describeContext(outcome))
	if err != nil || len(members) <= len("{}") {
		return b
	}
	return append(append(b, ','), members[1:len(members)-1]...)
}
