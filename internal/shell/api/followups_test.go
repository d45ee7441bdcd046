package api

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

const jobsCode = `
def plan(objects, args, ctx):
    if args == "no" and ctx.now:
        reject("no")
    ctx.later(60 // args, "jobs.plan", write=["a"], read=["b"], args={"n": 1})
    ctx.send("warehouse", "<order>")
`

var failedCall = &object.FollowUp{
	ID: object.NewOpID(5000, 1, 2), Keys: []object.Key{"a"}, Writes: 1, Call: &object.Call{Module: "jobs", Function: "plan"},
	Progress: object.Progress{Tries: 1, Error: "division by zero", Failed: true},
}

func (f *fake) DropFollowUps(choice node.FollowUpChoice, _ time.Duration) node.Dropped {
	return node.Dropped{Status: f.playing().fail, Count: 10*int(choice.State) + len(choice.For), Unfinished: []object.ShelfID{4}}
}

func (f *fake) FollowUps(q node.FollowUpQuery, _ time.Duration) node.FollowUpPage {
	page := node.FollowUpPage{Status: f.playing().fail, Unanswered: []object.ShelfID{4}}
	page.Counts.Pending, page.Counts.Late, page.Counts.Failed = 3, 2, 1
	if admin.FollowUpStates[q.State] == client.Failed && q.Limit > 0 && q.After != failedCall.ID {
		page.Found = []node.Carried{{Carrier: "~1@osaka", FollowUp: failedCall}}
		page.More = true
	}
	return page
}

func (f *fake) Outcome(id object.OpID, _ object.Key, _ time.Duration) node.Answer {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r, ran := f.receipts[id]; ran {
		return node.Answer{Outcome: r.outcome}
	}
	return node.Answer{Outcome: object.Outcome{Status: object.NoProcedure}}
}

func TestACallsAnswerTellsOfItsContext(t *testing.T) {
	h := start(t, Config{})
	c, id := h.client(adminSecret), client.NewID()
	_, err := c.Deploy(t.Context(), "jobs", jobsCode)
	must(t, err)
	h.expect(h.send("GET /v1/follow-ups/"+id+"?key=a", ""), 404, "not_found")

	made, err := c.Call(t.Context(), "jobs.plan", client.Call{Write: []string{"a"}, Args: 1}, client.WithID(id))
	must(t, err)
	if f := made.FollowUps; made.Now != 1000 || len(f) != 2 || f[0].Due.UnixMilli() != 61_000 || f[0].Read[0] != "b" || string(f[1].Value) != `"<order>"` {
		t.Errorf("the answer is %+v", made)
	}
	if outcome, err := c.FollowUpOutcome(t.Context(), id, "a"); err != nil || outcome.Rejected || len(outcome.FollowUps) != 2 {
		t.Errorf("the outcome is %+v (%v)", outcome, err)
	}
	h.expect(h.send("POST /v1/call/jobs.plan", `{"write":["a"],"args":0}`), 409, `"error":true`)
	if r := h.expect(h.send("POST /v1/call/jobs.plan", `{"write":["a"],"args":"no"}`), 409, `"now":1000`); r.problem.Error {
		t.Error("a reject() is called an error")
	}
}

func TestACallsAnswerShowsEmptyArgumentsAndValues(t *testing.T) {
	h := start(t, Config{})
	const code = `
def plan(objects, args, ctx):
    ctx.later(60, "jobs.plan", write=["a"], args=args)
    ctx.send("warehouse", args)
`
	_, err := h.client(adminSecret).Deploy(t.Context(), "jobs", code)
	must(t, err)
	for _, empty := range []string{`{}`, `[]`, `""`} {
		for _, member := range []string{`"args":`, `"value":`} {
			h.expect(h.send("POST /v1/call/jobs.plan", `{"write":["a"],"args":`+empty+`}`), 200, member+empty)
		}
	}
}

func TestAUserIsNotShownFollowUps(t *testing.T) {
	op := &object.Operation{Keys: []object.Key{"a"}, User: &object.User{Subject: "ana"}}
	outcome := &object.Outcome{Versions: []object.Version{1}, Context: &object.Context{Now: 1}, FollowUps: []*object.FollowUp{failedCall}}
	if answer := string(operations.AppendCallAnswer(nil, op, outcome)); answer != `{"result":null,"versions":{"a":1}}` {
		t.Errorf("she gets %s", answer)
	}
}

func TestFollowUpsAreListedRetriedAndDropped(t *testing.T) {
	h := start(t, Config{})
	c := h.client(adminSecret)
	h.expect(h.send("GET /v1/follow-ups?limit=0", ""), 200, `{"pending":3,"late":2,"failed":1,"follow_ups":[],"next":"","unanswered":[4]}`)
	for _, bad := range []string{"GET /v1/follow-ups?state=done", "GET /v1/follow-ups?after=x", "GET /v1/follow-ups?limit=-1", "DELETE /v1/follow-ups/" + client.NewID()} {
		h.expect(h.send(bad, ""), 400, "invalid")
	}
	for f, err := range c.FollowUps(t.Context(), client.Failed) {
		must(t, err)
		must(t, c.RetryFollowUp(t.Context(), f.ID, f.Carrier))
		must(t, c.DropFollowUp(t.Context(), f.ID, f.Carrier))
	}
	ops, _ := h.seen()
	if len(ops) != 2 || ops[0].Keys[0] != "~1@osaka" || *ops[0].Step != (object.Step{Action: object.RetryFollowUp, FollowUp: failedCall.ID}) || ops[1].Step.Action != object.DropFollowUp {
		t.Errorf("the core has got %+v", ops)
	}
	h.expect(h.send("DELETE /v1/follow-ups/"+client.NewID()+"?carrier=a", ""), 409, "no such follow-up")
}

func TestAnEndpointKeepsItsSecretUntilItIsGivenAnother(t *testing.T) {
	h := start(t, Config{})
	put := func(body string) reply { return h.send("PUT /v1/endpoints/warehouse", body) }
	h.expect(put(`{"url":"http://example.com"}`), 400, "HTTPS")
	h.expect(put(`{"url":"https://example.com","secret":"whsec_c2hvcnQ="}`), 400, "24 to 64")
	h.expect(put(`{"url":"https://example.com","ca":"none"}`), 400, "PEM")
	h.expectUntouched()

	_, secret, _ := strings.Cut(h.expect(put(`{"url":"https://example.com"}`), 200, "whsec_").body, `"secret":"`)
	h.expect(put(`{"url":"https://example.org"}`), 200, secret)
	own := "whsec_" + strings.Repeat("A", 32)
	h.expect(put(`{"url":"https://example.org","secret":"`+own+`"}`), 200, own)
	h.expect(h.send("GET /v1/endpoints", ""), 200, `[{"name":"warehouse","url":"https://example.org"}]`)
	h.expect(h.send("DELETE /v1/endpoints/warehouse", ""), 200, "no endpoint")
	h.expect(h.send("GET /v1/endpoints", ""), 200, `[]`)
	if strings.Contains(h.log.String(), "whsec_") {
		t.Error("a secret has been logged")
	}
}

func TestABulkDropMustNameAState(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("DELETE /v1/follow-ups?state=failed&for=crm", ""), 200, `{"dropped":23,"unfinished":[4]}`)
	for _, query := range []string{"", "?for=crm", "?state=done", "?state=failed&for="} {
		h.expect(h.send("DELETE /v1/follow-ups"+query, ""), 400, "invalid")
	}
}
