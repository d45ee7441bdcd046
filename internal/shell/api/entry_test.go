package api

import (
	"bufio"
	"net/http"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestACallerAsksForAPriorityInAHeader(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/objects/a", "1", "Fletch-Priority: urgent"), 400, "Fletch-Priority")
	h.expectUntouched()
	for i, name := range object.Priorities {
		h.expect(h.send("PUT /v1/objects/a", "1", "Fletch-Priority: "+name), 200, "")
		h.fake.mu.Lock()
		got := h.fake.ops[i].Priority
		h.fake.mu.Unlock()
		if got.String() != name {
			t.Errorf("%s was submitted as %s", name, got)
		}
	}
}

func TestAProxyThatDivertsRefusesOperationsAndNothingElse(t *testing.T) {
	h := start(t, Config{})
	h.play(script{diverts: true})
	for line, body := range map[string]string{
		"GET /v1/objects/a": "", "PUT /v1/objects/a": "1", "DELETE /v1/objects/a": "",
		"POST /v1/txn": `{"get":["a"]}`, "POST /v1/call/counter.add": `{"write":["a"]}`,
	} {
		answer := h.send(line, body)
		if h.expect(answer, 503, node.Diverting); answer.Header.Get("Retry-After") != "0" || answer.problem.Outcome != client.Refused {
			t.Errorf("%s is %s, and may be sent elsewhere after %s s", line, answer.problem.Outcome, answer.Header.Get("Retry-After"))
		}
	}
	h.expectUntouched()
	h.expect(h.send("GET /readyz", ""), 503, node.Diverting)
	h.expect(h.send("GET /metrics", ""), 200, `fletch_refusals_total{priority="low",reason="diverted"} 1`)
	for _, path := range []string{"/healthz", "/ca.pem", "/v1/status", "/v1/authority", "/v1/tokens", "/v1/objects", "/v1/where/a"} {
		h.expect(h.send("GET "+path, ""), 200, "")
	}
	h.expect(h.send("PUT /v1/procedures/m", "def f(objects, args): pass", "Content-Type: text/plain"), 200, "")

	h.play(script{})
	h.expect(h.send("GET /readyz", ""), 200, "")
	h.expect(h.send("PUT /v1/objects/a", "1"), 200, "")
}

func TestOnlyThoseWhomTheGateRefusesAreSentToANeighbourWithRoom(t *testing.T) {
	h := start(t, Config{})
	h.play(script{overflows: true})
	h.expect(h.send("PUT /v1/objects/a", "1"), 200, "")
	h.expect(h.send("GET /readyz", ""), 200, "")

	h.server.gate.Fill()
	for _, c := range []struct {
		header string
		status int
	}{{"Via: balancer", 503}, {"Fletch-Last-Resort: 1", 429}} {
		waiting := h.knock("GET /v1/objects/a", c.header+"\r\n\r\n")
		h.firstAtGate()
		answer, err := http.ReadResponse(bufio.NewReader(waiting), nil)
		must(t, err)
		h.expect(readReply(t, answer), c.status, "")
	}
}

func TestAClientThatKnowsOnlyAProxyThatDivertsIsServed(t *testing.T) {
	h := start(t, Config{})
	h.play(script{diverts: true})
	_, err := h.client(adminSecret).Put(t.Context(), "a", 1)
	must(t, err)
	h.expect(h.send("GET /metrics", ""), 200, `fletch_refusals_total{priority="normal",reason="diverted"} 1`+"\n")

	h.server.gate.Fill()
	h.knock("GET /v1/objects/a", "Fletch-Last-Resort: 1\r\n\r\n") // it waits like any other
	h.firstAtGate()
}
