package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// The source's second call is a request to the login service that gets no answer. It ends with its
// context, as it should. Any later call would have a token at once.
func TestOneUnansweredRequestForATokenDoesNotStopAClientForEver(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer expired" {
			fail(401, client.Refused, "unauthorized")(w, r)
			return
		}
		succeed(w, r)
	}))
	defer server.Close()
	var asked atomic.Int32
	hanging := make(chan struct{})
	c, err := client.NewInformed(client.Config{URLs: []string{server.URL}, Timeout: time.Second, TokenSource: func(ctx context.Context) (string, error) {
		switch asked.Add(1) {
		case 1:
			return "expired", nil
		case 2:
			close(hanging)
			<-ctx.Done()
			return "", ctx.Err()
		}
		return "fresh", nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for _, err := range c.Watch(t.Context(), "k") {
			if err != nil {
				return
			}
		}
	}()
	<-hanging
	for range 15 {
		if _, err = c.Put(t.Context(), "k", 1); err == nil {
			return
		}
	}
	t.Errorf("15 writes in a row have failed, and the source was not asked again: %v", err)
}

func TestAWatchOutlastsAFailureOfItsTokenSource(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer expired" {
			fail(401, client.Refused, "unauthorized")(w, r)
			return
		}
		_, _ = w.Write([]byte("event: object\ndata: {\"key\":\"k\",\"version\":1,\"value\":1}\n\n"))
	}))
	defer server.Close()
	answers := []string{"expired", "", "fresh"}
	c, err := client.NewInformed(client.Config{URLs: []string{server.URL}, TokenSource: func(context.Context) (token string, err error) {
		token, answers = answers[0], answers[1:]
		if token == "" {
			err = errors.New("the login service is restarting")
		}
		return token, err
	}})
	if err != nil {
		t.Fatal(err)
	}
	for event, err := range c.Watch(t.Context(), "k") {
		if err != nil {
			t.Fatal(err)
		}
		if event.Kind == client.Changed {
			return
		}
	}
}

func TestATokenThatWasReadFromAFileIsTrimmed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer good" {
			fail(401, client.Refused, "unauthorized")(w, r)
			return
		}
		succeed(w, r)
	}))
	defer server.Close()
	const saved = "\ufeffgood\r\n"
	for _, config := range []client.Config{{Token: saved}, {TokenSource: func(context.Context) (string, error) { return saved, nil }}} {
		config.URLs, config.Timeout = []string{server.URL}, 5*time.Second
		c, err := client.New(config)
		if err == nil {
			_, err = c.Get(t.Context(), "k")
		}
		if err != nil {
			t.Error(err)
		}
	}
}
