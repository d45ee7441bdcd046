package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// knock sends a request's head and some more, and returns once it waits at the gate.
func (h *harness) knock(line, rest string) net.Conn {
	waiting := h.server.gate.Waiting
	before := waiting()
	c, err := net.Dial("tcp", h.addr)
	must(h.t, err)
	h.t.Cleanup(func() { _ = c.Close() })
	_, err = fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n%s", line, adminSecret, rest)
	must(h.t, err)
	for waiting() == before {
		time.Sleep(time.Millisecond)
	}
	return c
}

// firstAtGate refuses the request whose turn it is, and tells what it had claimed.
func (h *harness) firstAtGate() admit.Claim {
	claim, _, found := h.server.gate.TellFirst(admit.Refuse)
	if !found {
		h.t.Fatal("nobody waits at the gate")
	}
	return claim
}

func TestAnAnnouncedLengthEarnsNoPlaceAtTheGate(t *testing.T) {
	h := start(t, Config{})
	h.server.gate.Fill()
	h.knock("PUT /v1/objects/a", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", 1<<39, strings.Repeat(" ", 2*admit.SmallBody)))
	if claim := h.firstAtGate(); claim.Bytes < 2*admit.SmallBody {
		t.Errorf("it counts as %d bytes", claim.Bytes)
	}
}

func TestAnEscapedNameEarnsNoPriorityAtTheGate(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/procedures/m", "priority('export', 'low')\ndef export(objects, args): pass", "Content-Type: text/plain"), 200, "")
	h.expect(h.send("POST /v1/call/m.%65xport", `{"write":["a"]}`), 200, "")
	h.server.gate.Fill()
	h.knock("POST /v1/call/m.%65xport", "Content-Length: 2\r\n\r\n{}")
	if claim := h.firstAtGate(); claim.Priority != object.Low {
		t.Errorf("its priority is %v", claim.Priority)
	}
}

func TestTheBodyOfARefusedRequestIsNotTakenForTheNext(t *testing.T) {
	value := `"` + strings.Repeat("x", 2*admit.SmallBody) + `"`
	for name, rest := range map[string]string{
		"large":   fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(value), value),
		"chunked": "Transfer-Encoding: chunked\r\n\r\n1\r\n7\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t, Config{})
			h.server.gate.Fill()
			c := h.knock("PUT /v1/objects/a", rest)
			h.firstAtGate()
			answers := bufio.NewReader(c)
			refusal, err := http.ReadResponse(answers, nil)
			must(t, err)
			if h.expect(readReply(t, refusal), 429, ""); refusal.Close {
				return
			}
			_, _ = io.WriteString(c, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
			next, err := http.ReadResponse(answers, nil)
			must(t, err)
			h.expect(readReply(t, next), 200, "")
		})
	}
}

// The gate refuses without a look at the token, and must still say what a refusal further on would.
func TestARefusalAtTheGateHasItsOriginsHeadersAndATrueOutcome(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/cors", `{"origins":["https://shop.example"]}`), 200, "")
	id := "Idempotency-Key: " + object.NewOpID(object.Millis(time.Now().UnixMilli()), 1, 2).String()
	own := func(text string) string {
		return strings.Replace(text, "Host: x\r\nFletch-No-Resend: x", "Host: "+h.addr, 1)
	}
	h.server.gate.Fill()
	for text, want := range map[string]struct {
		outcome client.Outcome
		origin  string
	}{
		head("GET /v1/objects/a", "Origin: https://shop.example"):                   {client.Refused, "https://shop.example"},
		own(withBody("PUT /v1/objects/a", "1", id, "Origin: https://shop.example")): {client.Unknown, "https://shop.example"},
		own(withBody("PUT /v1/objects/a", "1", id, "vIa: balancer")):                {client.Unknown, ""},
		own(withBody("PUT /v1/objects/a", "1", id)):                                 {client.Unknown, ""},
		own(withBody("PUT /v1/objects/a", "1")):                                     {client.Refused, ""},
	} {
		w := h.dial(t).say(text)
		eventually(t, "it waited", func() bool { return h.server.gate.Waiting() == 1 })
		h.firstAtGate()
		r := h.expect(w.reply(), 429, admit.GateFull)
		if r.problem.Outcome != want.outcome || r.Header.Get("Access-Control-Allow-Origin") != want.origin || r.Header.Get("Retry-After") == "" {
			t.Errorf("%q is %s, with %v", text, r.problem.Outcome, r.Header)
		}
	}
}
