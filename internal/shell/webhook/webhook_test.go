package webhook

import (
	"context"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
)

var (
	secret      = []byte("0123456789abcdef01234567")
	otherSecret = []byte("76543210fedcba9876543210")
	messageID   = object.NewOpID(1000, 1, 2)
)

func newSender(t *testing.T) *Sender {
	s := NewSender()
	t.Cleanup(s.Close)
	return s
}

func serve(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.URL
}

func now() object.Millis { return object.Millis(time.Now().UnixMilli()) }

func begin(s *Sender, a *atlas.Atlas, endpoint string) <-chan followup.Result {
	result := make(chan followup.Result, 1)
	d := followup.Delivery{ID: messageID, Now: now(), Message: &object.Message{Endpoint: endpoint, Value: []byte(`{"order":7}`)}}
	s.Send(a, d, func(r followup.Result) { result <- r })
	return result
}

func atlasWith(url string) *atlas.Atlas {
	return &atlas.Atlas{Past: now(), Endpoints: []atlas.Endpoint{{Name: "e", URL: url, Secret: secret}}}
}

// verifying answers 401 to whatever the library of Standard Webhooks does not accept.
func verifying(secret []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		verifier, _ := standardwebhooks.NewWebhookRaw(secret)
		if verifier.Verify(body, r.Header) != nil || string(body) != `{"order":7}` || r.Header.Get("Webhook-Id") != messageID.String() {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}
}

func TestAMessageIsSignedWithItsSecretAndForADayWithTheLast(t *testing.T) {
	s, a := newSender(t), atlasWith(serve(t, verifying(secret)))
	accepted := func(url string) bool {
		a.Endpoints[0].URL = url
		return (<-begin(s, a, "e")).Error == ""
	}
	knowsOld, knowsNew := a.Endpoints[0].URL, serve(t, verifying(otherSecret))
	if !accepted(knowsOld) || accepted(knowsNew) {
		t.Error("the message is not signed with just its endpoint's secret")
	}
	if err := a.Do(atlas.Command{PutEndpoint: &atlas.EndpointChange{Name: "e", Secret: otherSecret}}); err != nil {
		t.Fatal(err)
	}
	if !accepted(knowsOld) || !accepted(knowsNew) {
		t.Error("after a change of the secret, one of the two does not verify")
	}
	a.Endpoints[0].Former[0].Until -= object.Millis(24 * time.Hour / time.Millisecond)
	if accepted(knowsOld) || !accepted(knowsNew) {
		t.Error("a day later, the message is not signed with just the new secret")
	}
}

func TestEachReplacedSecretSignsForItsOwnDay(t *testing.T) {
	url := serve(t, verifying(secret))
	s, a := newSender(t), atlasWith(url)
	for i := range byte(9) {
		err := a.Do(atlas.Command{PutEndpoint: &atlas.EndpointChange{Name: "e", URL: url, Secret: append([]byte{i}, otherSecret...)}})
		if result := <-begin(s, a, "e"); result.Error != "" || (err != nil) != (i == 8) {
			t.Fatalf("replacement %d ends with %v, and then the result is %+v", i+1, err, result)
		}
	}
}

func TestARedirectIsNotFollowed(t *testing.T) {
	elsewhere := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("the message has left its endpoint") })
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, elsewhere, http.StatusTemporaryRedirect)
	})
	if result := <-begin(newSender(t), atlasWith(url), "e"); !strings.Contains(result.Error, "307") {
		t.Errorf("the result is %+v", result)
	}
}

func TestAnswersSayWhetherAndWhenToTryAgain(t *testing.T) {
	for status, want := range map[int]followup.Result{
		204: {},
		410: {Error: "the endpoint answered 410 Gone", Final: true, RetryAfter: 7 * time.Second},
		503: {Error: "the endpoint answered 503 Service Unavailable", RetryAfter: 7 * time.Second},
	} {
		url := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "7")
			w.WriteHeader(status)
		})
		if got := <-begin(newSender(t), atlasWith(url), "e"); got != want {
			t.Errorf("after %d the result is %+v, want %+v", status, got, want)
		}
	}
	if got := <-begin(newSender(t), &atlas.Atlas{}, "e"); got.Error == "" || got.Final {
		t.Errorf("without an endpoint the result is %+v", got)
	}
}

func TestACertificateMustBeVouchedFor(t *testing.T) {
	server := httptest.NewTLSServer(verifying(secret))
	defer server.Close()
	s, a := newSender(t), atlasWith(server.URL)
	if result := <-begin(s, a, "e"); !strings.Contains(result.Error, "certificate") {
		t.Errorf("with a stranger's certificate the result is %+v", result)
	}
	a = a.Edit()
	a.Endpoints[0].CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	if result := <-begin(s, a, "e"); result.Error != "" {
		t.Errorf("with the endpoint's own authority the result is %+v", result)
	}
}

func TestAnEndpointThatHangsTakesOnlyItsOwnConnections(t *testing.T) {
	var open atomic.Int32
	full, release := make(chan struct{}), make(chan struct{})
	s, a := newSender(t), atlasWith(serve(t, func(http.ResponseWriter, *http.Request) {
		if open.Add(1) == followup.MostConnections {
			close(full)
		}
		<-release
	}))
	defer close(release)
	s.timeout = time.Hour
	a.Endpoints = append(a.Endpoints, atlas.Endpoint{Name: "well", URL: serve(t, verifying(secret)), Secret: secret})
	for range followup.AllConnections + 1 {
		begin(s, a, "e")
	}
	<-full
	if result := <-begin(s, a, "well"); result.Error != "" || open.Load() != followup.MostConnections {
		t.Errorf("the result is %+v, beside %d requests that hang", result, open.Load())
	}
}

func TestATryEndsInTime(t *testing.T) {
	release := make(chan struct{})
	s, a := newSender(t), atlasWith(serve(t, func(http.ResponseWriter, *http.Request) { <-release }))
	defer close(release)
	s.timeout = 20 * time.Millisecond
	if result := <-begin(s, a, "e"); result.Error == "" {
		t.Error("an endpoint that never answers has taken a message")
	}
}

func TestOnlyLoopbackMayDoWithoutTLS(t *testing.T) {
	for url, good := range map[string]bool{
		"https://example.com/a?b=c": true, "http://127.0.0.1:8/a": true, "http://[::1]/": true, "http://localhost:8": true,
		"http://example.com": false, "http://127.0.0.1.example.com": false, "http://10.0.0.1": false,
		"ftp://localhost": false, "https://": false, "https://me:secret@example.com": false, "": false,
	} {
		if err := Check(url, ""); good != (err == nil) {
			t.Errorf("%q: %v", url, err)
		}
	}
}

// A gateway in front of the endpoint takes the path for a WebSocket's, and then waits.
func TestATryEndsInTimeThoughItsAnswerSwitchesProtocols(t *testing.T) {
	url := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := w.(http.Hijacker).Hijack()
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"))
	})
	s := newSender(t)
	s.timeout = 200 * time.Millisecond
	select {
	case <-begin(s, atlasWith(url), "e"):
	case <-time.After(25 * s.timeout):
		t.Fatal("the try has not ended after 25 times its timeout")
	}
}

func TestDialsThatGotNoAnswerDoNotKeepAnEndpointsConnections(t *testing.T) {
	s, a := newSender(t), atlasWith(serve(t, verifying(secret)))
	var dials atomic.Int64
	s.timeout = 200 * time.Millisecond
	s.dialer.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if dials.Add(1) <= int64(followup.Connections(a)) {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	for range followup.Connections(a) {
		begin(s, a, "e")
	}
	for deadline := time.Now().Add(time.Minute); (<-begin(s, a, "e")).Error != ""; {
		if time.Now().After(deadline) {
			t.Fatalf("no message arrives, after %d dials", dials.Load())
		}
	}
}

func TestAnAnswerWithALongHeadTakesItsMessage(t *testing.T) {
	url := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Padding", strings.Repeat("x", 24<<10)) })
	if result := <-begin(newSender(t), atlasWith(url), "e"); result.Error != "" {
		t.Errorf("a 200 counts as a failure: %s", result.Error)
	}
}
