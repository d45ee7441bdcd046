package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// A user's body has at most smallBody bytes, "so that no crowd of users can take the room for large bodies".
// The room is a 32nd of the default here. The default takes 4,096 connections, which 256 accounts may have.
func TestNoCrowdOfUsersTakesTheRoomForLargeBodies(t *testing.T) {
	h := start(t, Config{Limits: Limits{BodyBytes: 1 << 20}})
	l := h.login(0, 0)
	for account := range 24 {
		token := l.token(fmt.Sprint("bot", account))
		opening := strings.Replace(head("POST /v1/call/wallet.add", "Transfer-Encoding: chunked"), adminSecret, token, 1)
		for range 6 {
			h.dial(t).say(fmt.Sprintf("%s%x\r\n%s\r\n", opening, admit.SmallBody, strings.Repeat(" ", admit.SmallBody)))
		}
	}
	time.Sleep(time.Second) // longer than Limits.SlowUpload
	h.expect(h.send("PUT /v1/objects/prices", strings.Repeat("1", 20_000)), 200, "")
	h.expect(h.send("PUT /v1/procedures/wallet", walletCode+"#"+strings.Repeat("x", 20_000), "Content-Type: text/plain"), 200, "")
}

// Nothing that a client writes earns it a place.
func TestAChunkedBodyEarnsNoPlaceAtTheGate(t *testing.T) {
	h := start(t, Config{})
	h.server.gate.Fill()
	value := `"` + strings.Repeat("x", 4*admit.SmallBody) + `"`
	h.knock("PUT /v1/objects/a", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(value), value))
	plain := h.firstAtGate()
	h.knock("PUT /v1/objects/a", fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(value), value))
	if chunked := h.firstAtGate(); chunked.Bytes < plain.Bytes {
		t.Errorf("the same %d bytes count as %d with their length, and %d in a chunk", len(value), plain.Bytes, chunked.Bytes)
	}
}

func TestAnAnswerWithoutRoomIsRefusedOnlyIfNothingHappened(t *testing.T) {
	h := start(t, Config{Limits: Limits{AnswerBytes: 1 << 20}})
	h.expect(h.send("PUT /v1/objects/a", `"`+strings.Repeat("x", 200<<10)+`"`), 200, "")
	for range 20 {
		h.expect(h.send("GET /v1/objects/a", ""), 200, "xxx")
	}
	eventually(t, "the last answer was released", func() bool { return h.server.answers.Room() == 1<<20 })
	hog := new(admit.Connection)
	h.server.answers.Admit(hog, admit.ForService, 1<<20, time.Now().Add(time.Hour)) // so that its grace never ends
	h.expect(h.send("GET /v1/objects/a", ""), 429, `"refused"`)
	h.expect(h.send("POST /v1/txn", `{"get": ["a"]}`), 429, `"refused"`)
	h.expect(h.send("POST /v1/txn", `{"get": ["a"], "put": {"b": 1}}`), 504, `"unknown"`)
	h.expect(h.send("GET /v1/objects/b", ""), 200, "")
	h.server.answers.Release(hog)
	h.expect(h.send("GET /v1/objects/a", ""), 200, "xxx")
}
