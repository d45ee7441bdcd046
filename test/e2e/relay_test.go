package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// relayed is one request that a relay has passed on, with the proxy's answer.
type relayed struct {
	path   string
	status int
	body   string
}

// startRelay stands between a client and a proxy. A request goes on if before allows it, and its answer
// comes back if after does. Otherwise the connection breaks. The read by which a client learns the epoch always passes.
func startRelay(t *testing.T, target string, before func() bool, after func(relayed) bool) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		exempt := r.URL.Path == "/v1/caller"
		if !exempt && !before() {
			panic(http.ErrAbortHandler)
		}
		request, _ := http.NewRequestWithContext(context.WithoutCancel(r.Context()), r.Method, target+r.RequestURI, bytes.NewReader(body))
		request.Header = r.Header.Clone()
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer func() { _ = response.Body.Close() }()
		answer, err := io.ReadAll(response.Body)
		if err != nil || !exempt && !after(relayed{r.URL.Path, response.StatusCode, string(answer)}) {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Retry-After", response.Header.Get("Retry-After"))
		w.WriteHeader(response.StatusCode)
		_, _ = w.Write(answer)
	}))
	t.Cleanup(server.Close)
	return server
}
