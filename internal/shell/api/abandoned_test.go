package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/feedpage"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/feeds"
)

// quietFeed has each read wait for as long as it is wanted, and tells why that has ended.
type quietFeed struct {
	FeedPager
	began chan bool
	ended chan error
}

func (f quietFeed) Page(_ context.Context, r feeds.Request) (*feedpage.Page, func(), error) {
	f.began <- true
	<-r.Wanted.Done()
	f.ended <- r.Wanted.Err()
	return &feedpage.Page{Cursor: feedpage.NewCursor(r.Feed, r.Filter)}, func() {}, nil
}

func TestAWaitingReadOfAFeedEndsWithItsConnection(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of a hang-up")
	}
	for name, end := range map[string]func(*harness, *wire){
		"closed by the proxy":  func(h *harness, _ *wire) { h.server.conns.CloseAll() },
		"closed by the client": func(h *harness, w *wire) { must(h.t, w.Close()) },
		"half closed": func(h *harness, w *wire) {
			must(h.t, w.Conn.(*net.TCPConn).CloseWrite())
			h.expect(w.reply(), 200, `"changes":[]`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed := quietFeed{began: make(chan bool), ended: make(chan error, 1)}
			h := start(t, Config{Feeds: feed})
			h.edit(func(a *atlas.Atlas) { a.Feeds = []atlas.Feed{{Name: "orders", ID: 1}} })
			w := h.dial(t).say(request("POST /v1/feeds/orders/read", "Fletch-Timeout: 30s\r\n", `{"from":"now","wait_ms":30000}`))
			<-feed.began
			end(h, w)
			if why := <-feed.ended; !errors.Is(why, context.Canceled) {
				t.Errorf("the wait ended by: %v", why)
			}
		})
	}
}

func TestARequestWhoseConnectionWasClosedForAnotherHasNoEffect(t *testing.T) {
	h := start(t, Config{Limits: Limits{Connections: 1}})
	h.server.gate.Fill()
	h.knock("PUT /v1/objects/a", "Content-Length: 1\r\n\r\n1")
	next := h.dial(t)
	h.expect(next.say(head("GET /healthz")).reply(), 200, "")
	h.server.gate.TellFirst(admit.Start)
	eventually(t, "the write was refused or ran", func() bool {
		ops, _ := h.seen()
		return len(ops) > 0 || strings.Contains(next.say(head("GET /metrics")).reply().body, `{priority="normal",reason="door"} 1`)
	})
	h.expectUntouched()
}

func TestAWriteThatMayHaveCopiesIsCountedByWhyItWasRefused(t *testing.T) {
	h := start(t, Config{})
	h.server.gate.Fill()
	c := h.knock("PUT /v1/objects/a", "Via: 1.1 balancer\r\nContent-Length: 1\r\n\r\n1")
	h.firstAtGate()
	_, err := c.Read(make([]byte, 1))
	must(t, err)
	h.expect(h.send("GET /metrics", ""), 200, `fletch_refusals_total{priority="normal",reason="door"} 1`)
}

func TestAnAnswerThatIsTakenSteadilyIsNotCutOff(t *testing.T) {
	const size, piece = 1 << 20, 32 << 10
	s := New(Config{Backend: newFake(t), Self: 1})
	s.routes = []route{{"GET", "/large", public, s.metrics.other, 0, func(x *exchange) *problem.Problem {
		x.AnswerBytes(make([]byte, size))
		return nil
	}}}
	_ = new(fasthttp.Response).String() // fasthttp's clock must start outside the bubble
	synctest.Test(t, func(t *testing.T) {
		for pause, whole := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
			near, far := net.Pipe()
			s.reception.accept(far)
			_, err := io.WriteString(near, head("GET /large"))
			must(t, err)
			answer, err := http.ReadResponse(bufio.NewReader(near), nil)
			must(t, err)
			for taken := 0; taken < size && err == nil; taken += piece {
				time.Sleep(pause)
				_, err = io.CopyN(io.Discard, answer.Body, piece)
			}
			if (err == nil) != whole {
				t.Errorf("with pauses of %v: %v", pause, err)
			}
			must(t, near.Close())
			_ = answer.Body.Close()
			time.Sleep(time.Minute)
		}
	})
}
