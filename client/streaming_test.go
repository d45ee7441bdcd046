package client_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// withStreams runs a test by synctest's clock, with a client of some proxies whose answers arrive as they are flushed.
func withStreams(t *testing.T, proxies []http.HandlerFunc, test func(*testing.T, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		config := client.Config{Transport: streaming(proxies)}
		for i := range proxies {
			config.URLs = append(config.URLs, "http://"+strconv.Itoa(i))
		}
		c, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Hour) // for the proxies to wake, and see that their client has gone
		test(t, c)
	})
}

// streaming is proxies without a network. The host's name is a proxy's position.
type streaming []http.HandlerFunc

func (proxies streaming) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	ctx, hangUp := context.WithCancel(r.Context())
	s := &flushedStream{ResponseRecorder: httptest.NewRecorder(), ctx: ctx, hangUp: hangUp, head: make(chan *http.Response, 1), flushed: make(chan []byte, 1000)}
	go func() {
		proxies[i](s, r.WithContext(ctx))
		s.Flush()
		close(s.flushed)
	}()
	select {
	case response := <-s.head:
		return response, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// flushedStream is both ends of an answer. Like a socket, it keeps what was flushed until that is read.
type flushedStream struct {
	*httptest.ResponseRecorder
	ctx     context.Context
	hangUp  context.CancelFunc
	head    chan *http.Response
	flushed chan []byte
	unread  []byte
}

func (s *flushedStream) Flush() {
	if !s.Flushed {
		s.Flushed = true
		response := s.Result()
		response.Body = s
		s.head <- response
	}
	s.flushed <- bytes.Clone(s.Body.Bytes())
	s.Body.Reset()
}

func (s *flushedStream) Read(p []byte) (int, error) {
	for open := true; len(s.unread) == 0; {
		select {
		case s.unread, open = <-s.flushed:
		case <-s.ctx.Done():
		}
		if !open || s.ctx.Err() != nil {
			return 0, cmp.Or(s.ctx.Err(), io.EOF)
		}
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (s *flushedStream) Close() error {
	s.hangUp()
	return nil
}
