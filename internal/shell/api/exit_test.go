package api

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

func (h *harness) forgetToken(name string) {
	h.edit(func(a *atlas.Atlas) {
		a.Tokens = slices.DeleteFunc(a.Tokens, func(token atlas.Token) bool { return token.Name == name })
	})
}

// The core gives the same answer to a request that joins a running attempt as to one that finds its receipt.
func TestARepeatedCallShowsNothingOutsideItsTokensPrefixes(t *testing.T) {
	h := start(t, Config{})
	_, carts := h.mint(client.TokenSpec{Name: "carts", Scopes: []string{"call"}, Prefixes: []string{"cart/"}})
	_, both := h.mint(client.TokenSpec{Name: "both", Scopes: []string{"call"}, Prefixes: []string{"cart/", "vault/"}})
	for status, first := range map[int]object.Outcome{
		http.StatusOK:       {Result: []byte(`"SECRET"`)},
		http.StatusConflict: {Status: object.Rejected, Detail: "SECRET"},
	} {
		id := object.NewOpID(object.Millis(time.Now().UnixMilli()), uint64(status), 1)
		call := func(token string) reply {
			return h.send("POST /v1/call/counter.add", `{"write":["cart/1"],"args":{"n":1}}`, "Idempotency-Key: "+id.String(), token)
		}
		h.expect(call(asAdmin), http.StatusOK, "")
		first.Found, first.Versions = []object.Key{"vault/SECRET"}, []object.Version{1, 1}
		h.mu.Lock()
		h.receipts[id] = receipt{h.receipts[id].fingerprint, first}
		h.mu.Unlock()

		h.expect(call(both), status, "SECRET")
		if r := h.expect(call(carts), http.StatusForbidden, "outside the token's prefixes"); strings.Contains(r.body, "SECRET") {
			t.Errorf("the token is told %s", r.body)
		}
	}
}

func TestATokenThatIsRevokedDuringAQuestionGetsNoAnswer(t *testing.T) {
	asks := func(line string) bool {
		return strings.HasPrefix(line, "GET ") && line != "GET /v1/watch" || strings.HasSuffix(line, "/read")
	}
	h := startAfter(t, Config{}, func(h *harness) {
		for i := range h.server.routes {
			if r := &h.server.routes[i]; asks(r.method + " " + r.pattern) {
				r.handle = func(x *exchange) *problem.Problem {
					h.forgetToken("leaked")
					return x.AnswerWith("SECRET")
				}
			}
		}
	})
	for _, line := range slices.DeleteFunc(provedRoutes(h), func(line string) bool { return !asks(line) }) {
		_, leaked := h.mint(client.TokenSpec{Name: "leaked", Scopes: []string{"admin"}})
		answer, _ := io.ReadAll(h.dial(t).say(line + " HTTP/1.1\r\nHost: x\r\nConnection: close\r\n" + leaked + "\r\n\r\n"))
		if len(answer) > 0 && !strings.HasPrefix(string(answer), "HTTP/1.1 401") || strings.Contains(string(answer), "SECRET") { // its connection may be ended first
			t.Errorf("%s gets %.300s", line, answer)
		}
	}
}

// A proxy that was frozen during the request learns of the revocation only by a proof.
func TestWhatOtherProxiesHaveToldLeavesOnlyAfterAnotherProof(t *testing.T) {
	for _, line := range []string{"GET /v1/objects?values=true", "GET /v1/where/k"} {
		h := start(t, Config{})
		var proofs atomic.Int32
		h.prove.Store(new(func() bool { return proofs.Add(1) == 1 }))
		h.expect(h.send(line, ""), http.StatusServiceUnavailable, "too few proxies")
	}
}

func TestARevokedTokensConnectionDoesNotOutlastASlowQuestion(t *testing.T) {
	h := start(t, Config{})
	_, leaked := h.mint(client.TokenSpec{Name: "leaked", Scopes: []string{"read"}})
	ended := make(chan struct{})
	defer close(ended)
	h.play(script{before: func() {
		h.forgetToken("leaked")
		<-ended
	}})
	if answer, err := io.ReadAll(h.dial(t).say("GET /v1/objects HTTP/1.1\r\nHost: x\r\n" + leaked + "\r\n\r\n")); len(answer) > 0 || err != nil {
		t.Errorf("it got %q, %v", answer, err)
	}
}

func TestARevokedTokensConnectionDoesNotWaitForASlowBody(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	_, leaked := h.mint(client.TokenSpec{Name: "leaked", Scopes: []string{"write"}})
	rest := " HTTP/1.1\r\nHost: x\r\n" + leaked + "\r\n"
	w := h.dial(t).say("GET /v1/caller" + rest + "\r\n")
	h.expect(w.reply(), http.StatusOK, "")
	w.say("PUT /v1/objects/k" + rest + "Content-Length: 100\r\n\r\n1")
	h.forgetToken("leaked")
	w.expectClosed()
}

func TestAUserIsNotToldTheHolderWithHerTiming(t *testing.T) {
	h := start(t, Config{})
	timing := h.send("GET /v1/objects/public/a", "", h.login(0, 0).as("ann"), "Fletch-Timing: 1").Header.Get("Server-Timing")
	if !strings.Contains(timing, "total") || strings.Contains(timing, "holder") {
		t.Errorf("she is told %q", timing)
	}
}

func TestASecretInPlaceOfANameIsRefusedAndNotLogged(t *testing.T) {
	h := start(t, Config{})
	secret, _ := h.mint(client.TokenSpec{Name: "shop", Scopes: []string{"read"}})
	for _, line := range []string{"DELETE /v1/tokens/S", "DELETE /v1/tokens/S%0A", "DELETE /v1/tokens/Bearer%20S", "DELETE /v1/issuers/S", "DELETE /v1/cuts/S"} {
		h.expect(h.send(strings.Replace(line, "S", secret, 1), ""), http.StatusBadRequest, "a token's secret")
	}
	h.expect(h.send("POST /v1/tokens", `{"scopes":["read"],"name":"`+secret+`"}`), http.StatusBadRequest, "a token's secret")
	if strings.Contains(h.log.String(), secret) {
		t.Error("the log has the secret")
	}
}

func TestAKeyWithASecretInItIsErasedAndNotLogged(t *testing.T) {
	h := start(t, Config{})
	secret, _ := h.mint(client.TokenSpec{Name: "shop", Scopes: []string{"read"}})
	h.expect(h.send("POST /v1/erasures", `{"key":"issued/`+secret+`","through_version":2}`), http.StatusOK, "")
	if strings.Contains(h.log.String(), secret) {
		t.Error("the log has the secret")
	}
}

func TestTheCutOfASnapshotHasNoPartsForABackup(t *testing.T) {
	h := start(t, Config{})
	h.edit(func(a *atlas.Atlas) {
		a.Cuts = []atlas.Cut{{ID: atlas.SnapshotCutID("ABCDEFGHIJKLMNOPQRSTUVWXYZ"), Number: 1}}
	})
	h.expect(h.send("GET /v1/parts?cut=1&shelf=1&from=0", ""), http.StatusBadRequest, "a feed's snapshot")
}
