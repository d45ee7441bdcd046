package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

// noteReader sets a flag once a follower has said that it tries again.
type noteReader struct{ triesAgain atomic.Bool }

func (n *noteReader) Write(text []byte) (int, error) {
	if strings.Contains(string(text), "trying again") {
		n.triesAgain.Store(true)
	}
	return len(text), nil
}

// The outage lasts until the follower has given up one attempt. Its first read then ends it.
func TestAFollowerThatStartsInAnOutageWaitsForItsEnd(t *testing.T) {
	t.Setenv("FLETCH_TOKEN", "t")
	var notes noteReader
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, body := http.StatusForbidden, `{"status":403,"code":"forbidden","outcome":"refused","detail":"it has come to read"}`
		if !notes.triesAgain.Load() {
			status, body = http.StatusServiceUnavailable, `{"status":503,"code":"unavailable","outcome":"refused","detail":"an outage"}`
		} else if r.URL.Path == "/v1/feeds" {
			status, body = http.StatusOK, `{"feeds":[{"name":"orders"}]}`
		}
		w.WriteHeader(status)
		_, _ = w.Write([]byte(body))
	}))
	defer proxy.Close()
	args := []string{"feed", "follow", "orders", "--url", proxy.URL, "--timeout", "300ms"}
	expectRun(t, "", append(args, "--until-caught-up"), 1, "refused")

	root := newRoot()
	root.SetArgs(args)
	root.SetErr(&notes)
	if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "it has come to read") {
		t.Errorf("it ends with %v", err)
	}
}
