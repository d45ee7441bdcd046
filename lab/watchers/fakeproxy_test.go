package watchers

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// onAFakeClock runs a subtest in which time passes only while all goroutines wait.
func onAFakeClock(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			test(t)
			time.Sleep(time.Hour) // for the proxy to wake, and see that its watcher has gone
		})
	})
}

// fakeProxy is a handler that is reached without sockets, which would keep a fake clock from moving.
type fakeProxy http.HandlerFunc

func (handle fakeProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, hangUp := context.WithCancel(r.Context())
	s := &fakeStream{ResponseRecorder: httptest.NewRecorder(), ctx: ctx, hangUp: hangUp, begun: make(chan struct{}), flushed: make(chan []byte, 1000)}
	go func() {
		handle(s, r.WithContext(ctx))
		s.Flush()
		close(s.flushed)
	}()
	select {
	case <-s.begun:
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/event-stream"}}, Body: s}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// fakeStream is both ends of an answer. Like a socket, it keeps what was flushed until that is read.
type fakeStream struct {
	*httptest.ResponseRecorder
	ctx     context.Context
	hangUp  context.CancelFunc
	begun   chan struct{}
	flushed chan []byte
	unread  []byte
}

func (s *fakeStream) Flush() {
	if !s.Flushed {
		s.Flushed = true
		close(s.begun)
	}
	s.flushed <- bytes.Clone(s.Body.Bytes())
	s.Body.Reset()
}

func (s *fakeStream) Read(p []byte) (int, error) {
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

func (s *fakeStream) Close() error {
	s.hangUp()
	return nil
}
