package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/api/attempts"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/clock"
)

// harness is a server on a fake. It records its exchanges for test/openapi.
type harness struct {
	*fake
	t         testing.TB
	server    *Server
	addr      string
	transport http.Transport
	log       lockedBuffer
}

type lockedBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (l *lockedBuffer) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.Write(p)
}

func (l *lockedBuffer) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.String()
}

func start(t testing.TB, config Config) *harness { return startAfter(t, config, func(*harness) {}) }

// startAfter lets a test change the server before it serves.
func startAfter(t testing.TB, config Config, change func(*harness)) *harness {
	h := &harness{t: t, fake: newFake(t)}
	config.Backend, config.Self = h.fake, 1
	config.Log = slog.New(slog.NewTextHandler(&h.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	h.server = New(config)
	// It seems to have been up for an hour, so that it remembers the whole of a slow attempt.
	h.server.copies.attempts = attempts.NewLedger(config.Self, func() time.Duration { return clock.Mono() - time.Hour }, config.Restarted)
	change(h)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	h.addr = l.Addr().String()
	served := make(chan error)
	go func() { served <- h.server.Serve(l) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		h.transport.CloseIdleConnections()
		must(t, h.server.Shutdown(ctx))
		must(t, <-served)
	})
	return h
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (h *harness) client(secret string) *client.Client {
	c, err := client.New(client.Config{URLs: []string{"http://" + h.addr}, Token: secret, Transport: h})
	must(h.t, err)
	return c
}

// RoundTrip reads the whole answer, and records the exchange.
func (h *harness) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := h.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(resp.Body)
	if err := errors.Join(err, resp.Body.Close()); err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	if req.Method != http.MethodOptions { // preflights are described only in words
		record(h.t, "exchange", func() any { return newRecordedExchange(h.t, req, resp, body) })
	}
	return resp, nil
}

type reply struct {
	*http.Response
	body    string
	problem problem.Problem
}

// send makes one request, like "PUT /v1/objects/a", as the admin unless the
// headers, like "If-Match: 3", say otherwise.
func (h *harness) send(line, body string, headers ...string) reply {
	h.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	req, err := http.NewRequest(method, "http://"+h.addr+path, strings.NewReader(body))
	must(h.t, err)
	req.Header.Set("Authorization", "Bearer "+adminSecret)
	req.Header.Set("Content-Type", "application/json")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Set(name, value)
	}
	resp, err := h.RoundTrip(req)
	must(h.t, err)
	return readReply(h.t, resp)
}

func readReply(t testing.TB, resp *http.Response) reply {
	t.Helper()
	text, err := io.ReadAll(resp.Body)
	must(t, err)
	must(t, resp.Body.Close())
	r := reply{Response: resp, body: strings.TrimSpace(string(text))}
	if resp.Header.Get("Content-Type") == "application/problem+json" && len(text) > 0 {
		must(t, json.Unmarshal(text, &r.problem))
	}
	return r
}

// expect checks a reply's status, and that its body has some text.
func (h *harness) expect(r reply, status int, text string) reply {
	h.t.Helper()
	if r.StatusCode != status || !strings.Contains(r.body, text) {
		h.t.Errorf("got %d %.300s\nwant %d with %s", r.StatusCode, r.body, status, text)
	}
	return r
}

func (h *harness) expectUntouched() {
	h.t.Helper()
	if ops, commands := h.seen(); len(ops)+len(commands) > 0 {
		h.t.Errorf("%d operations and %d commands reached the core", len(ops), len(commands))
	}
}
