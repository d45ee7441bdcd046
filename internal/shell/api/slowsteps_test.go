package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

func TestTheTimeInWhichABodyArrivesCountsAgainstTheTimeout(t *testing.T) {
	const timeout, pause = 500 * time.Millisecond, 300 * time.Millisecond
	h := start(t, Config{})
	c, err := net.Dial("tcp", h.addr)
	must(t, err)
	defer func() { _ = c.Close() }()
	value := `"` + strings.Repeat("x", 4*admit.SmallBody) + `"`
	_, err = fmt.Fprintf(c, "PUT /v1/objects/a HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"+
		"Fletch-Timeout: %v\r\nContent-Length: %d\r\n\r\n%s", adminSecret, timeout, len(value), value[:3*admit.SmallBody])
	must(t, err)
	time.Sleep(pause)
	_, err = io.WriteString(c, value[3*admit.SmallBody:])
	must(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	must(t, err)
	h.expect(readReply(t, answer), 200, "")
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timeout > timeout-pause/2 {
		t.Errorf("after %v of its %v, the core was given %v", pause, timeout, h.timeout)
	}
}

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

func TestASmallBodyThatStallsEndsWithItsTimeout(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	c, err := net.Dial("tcp", h.addr)
	must(t, err)
	defer func() { _ = c.Close() }()
	_, err = io.WriteString(c, head("PUT /v1/objects/a", "Fletch-Timeout: 200ms", "Content-Length: 100")+"1")
	must(t, err)
	must(t, c.SetDeadline(time.Now().Add(30*time.Second)))
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	must(t, err)
	h.expect(readReply(t, answer), 408, "")
}

func TestAWaitForTheThrottleEndsWithTheTimeout(t *testing.T) {
	if knownbug.MayFail(t, 51, `the answer \d+ took`) {
		return
	}
	h := start(t, Config{})
	h.server.shares.Arrivals.Choke(2 * time.Second)
	began := time.Now()
	got := h.send("GET /v1/objects/a", "", "Fletch-Timeout: 200ms")
	if took := time.Since(began); took > time.Second {
		t.Errorf("with Fletch-Timeout: 200ms, the answer %d took %v", got.StatusCode, took.Round(time.Millisecond))
	}
}
