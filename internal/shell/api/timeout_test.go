package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

func TestASecondStepGetsWhatIsLeftOfTheTimeout(t *testing.T) {
	const firstStep = 10 * time.Millisecond
	h := start(t, Config{})
	expectLess := func(step string) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.timeout > defaultTimeout-firstStep {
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
