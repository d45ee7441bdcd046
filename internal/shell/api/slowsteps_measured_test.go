//go:build quiet

package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

func TestTheWaitForAnIssuersKeyCountsAgainstTheTimeout(t *testing.T) {
	known, err := issuer.NewKey("ES256")
	must(t, err)
	unknown, err := issuer.NewKey("ES256")
	must(t, err)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(issuer.Publish(known)) }))
	defer site.Close()
	h := start(t, Config{})
	_, err = h.client(adminSecret).PutIssuer(context.Background(), "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKSURL: site.URL})
	must(t, err)
	began := time.Now()
	got := h.send("GET /v1/objects/wallet/ann", "", login{h, unknown}.as("ann"), "Fletch-Timeout: 200ms")
	if took := time.Since(began); took > time.Second {
		t.Errorf("with Fletch-Timeout: 200ms, the answer %d took %v", got.StatusCode, took.Round(time.Millisecond))
	}
}

func TestAWaitForTheThrottleEndsWithTheTimeout(t *testing.T) {
	if took := waitForAChokedThrottle(t, Limits{}); took > time.Second {
		t.Errorf("the answer took %v", took)
	}
}
