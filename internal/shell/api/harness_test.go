package api

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/halden-market/fletch/client"
)

var document = sync.OnceValue(func() *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err != nil {
		panic(err)
	}
	return doc
})

// harness is a server on a fake, whose every exchange is held to openapi.yaml.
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

func start(t testing.TB, config Config) *harness {
	h := &harness{t: t, fake: newFake(t)}
	config.Backend, config.Self = h.fake, 1
	config.Log = slog.New(slog.NewTextHandler(&h.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	h.server = New(config)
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

// RoundTrip checks every answer against the document, and also every request
// that the server accepted.
func (h *harness) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := h.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	input := h.documented(req)
	if input == nil {
		return resp, nil
	}
	if resp.StatusCode == http.StatusOK {
		if req.GetBody != nil {
			input.Request.Body, _ = req.GetBody()
		}
		if err := openapi3filter.ValidateRequest(req.Context(), input); err != nil {
			h.t.Errorf("%s %s was accepted against the document: %v", req.Method, req.URL.Path, err)
		}
	}
	answer := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: resp.StatusCode, Header: resp.Header, Body: resp.Body, Options: input.Options,
	}
	if err := openapi3filter.ValidateResponse(req.Context(), answer); err != nil {
		h.t.Errorf("%s %s was answered against the document: %v", req.Method, req.URL.Path, err)
	}
	resp.Body = answer.Body
	return resp, nil
}

func (h *harness) documented(req *http.Request) *openapi3filter.RequestValidationInput {
	for pattern, item := range document().Paths.Map() {
		param, ok := (&route{pattern: pattern}).match([]byte(req.URL.Path))
		if operation := item.GetOperation(req.Method); ok && operation != nil {
			_, rest, _ := strings.Cut(pattern, "{")
			name, _, _ := strings.Cut(rest, "}")
			return &openapi3filter.RequestValidationInput{
				Request: req.Clone(req.Context()), PathParams: map[string]string{name: string(param) + req.URL.Query().Get("key")},
				Route:   &routers.Route{Spec: document(), Path: pattern, PathItem: item, Method: req.Method, Operation: operation},
				Options: &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
			}
		}
	}
	return nil
}

type reply struct {
	*http.Response
	body    string
	problem problem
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
	if resp.Header.Get("Content-Type") == "application/problem+json" {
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
