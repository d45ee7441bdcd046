package api

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

func TestASecondStepGetsWhatIsLeftOfTheTimeout(t *testing.T) {
	const firstStep = 10 * time.Millisecond
	h := start(t, Config{})
	expectLess := func(step string) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.timeout > admit.DefaultTimeout-firstStep {
			t.Errorf("%s had %v", step, h.timeout)
		}
	}
	key, err := issuer.NewKey("EdDSA")
	must(t, err)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(firstStep)
		_, _ = w.Write(issuer.Publish(key))
	}))
	defer web.Close()
	h.expect(h.send("PUT /v1/issuers/a", `{"issuer":"a","audiences":["a"],"jwks_url":"`+web.URL+`"}`), 200, key.KeyID)
	expectLess("the command that registers an issuer")

	h.play(script{fail: object.Invalid, before: func() { time.Sleep(firstStep) }})
	h.expect(h.send("PUT /v1/objects/a", "1"), 400, "")
	expectLess("the try under a new ID")
}

func TestTheWaitAtTheGateCountsAgainstTheTimeout(t *testing.T) {
	const timeout, wait = 200 * time.Millisecond, 10 * time.Millisecond
	const rest = "Fletch-Timeout: 200ms\r\nContent-Length: 1\r\n\r\n1"
	h := start(t, Config{})
	h.server.gate.Fill()
	c := h.knock("PUT /v1/objects/a", rest)
	time.Sleep(wait)

	if claim, patience, found := h.server.gate.TellFirst(admit.Start); !found || claim.Priority != object.Normal || patience > timeout/2 {
		t.Errorf("it would have waited for %v, with the claim %+v", patience, claim)
	}
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	must(t, err)
	h.expect(readReply(t, answer), 200, "")
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timeout > timeout-wait {
		t.Errorf("the core was given %v", h.timeout)
	}
}

func TestTheTimeThatARequestLayUnreadCountsAgainstItsTimeout(t *testing.T) {
	h := start(t, Config{})
	h.server.gate.Fill()
	c := h.knock("PUT /v1/objects/a", "Fletch-Timeout: 60s\r\nContent-Length: 1\r\n\r\n1")
	h.server.gate.Skip(10 * time.Second)
	h.server.gate.TellFirst(admit.Start)
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	must(t, err)
	h.expect(readReply(t, answer), 200, "")
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timeout > 50*time.Second {
		t.Errorf("the core was given %v", h.timeout)
	}
}
