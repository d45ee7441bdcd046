package api

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/operations"
)

// wire is a connection on which a test says what it likes.
type wire struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (h *harness) dial(t *testing.T) *wire {
	c, err := net.Dial("tcp", h.addr)
	must(t, err)
	t.Cleanup(func() { _ = c.Close() })
	must(t, c.SetDeadline(time.Now().Add(time.Minute)))
	return &wire{c, t, bufio.NewReader(c)}
}

func head(line string, headers ...string) string {
	return strings.Join(append([]string{line + " HTTP/1.1", "Host: x", "Fletch-No-Resend: x", "Authorization: Bearer " + adminSecret}, headers...), "\r\n") + "\r\n\r\n"
}

func (w *wire) say(text string) *wire {
	w.t.Helper()
	_, err := io.WriteString(w, text)
	must(w.t, err)
	return w
}

func (w *wire) reply() reply {
	w.t.Helper()
	resp, err := http.ReadResponse(w.reader, nil)
	must(w.t, err)
	return readReply(w.t, resp)
}

func (w *wire) expectClosed() {
	w.t.Helper()
	if _, err := io.Copy(io.Discard, w.reader); errors.Is(err, os.ErrDeadlineExceeded) {
		w.t.Fatal("the server kept the connection open")
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came about that " + what)
		}
	}
}

func (h *harness) await(t *testing.T, n int, s admit.Class) {
	t.Helper()
	eventually(t, fmt.Sprintf("%d connections had class %d", n, s), func() bool { return h.server.conns.CountOf(s) == n })
}

func selfSigned() (server, client *tls.Config) {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	client = s.Client().Transport.(*http.Transport).TLSClientConfig
	client.ServerName = "127.0.0.1"
	return s.TLS, client
}

func TestSlowSendersAreCutOff(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: 200 * time.Millisecond, Park: 50 * time.Millisecond}})
	for name, opening := range map[string]string{
		"headers":    "PUT /v1/objects/a HTTP/1.1\r\nX-Slow: ",
		"small body": head("PUT /v1/objects/a", "Content-Length: 5000"),
		"large body": head("PUT /v1/objects/a", "Content-Length: 200000") + strings.Repeat("1", 100_000),
		"chunk":      head("PUT /v1/objects/a", "Transfer-Encoding: chunked") + "1000\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			w := h.dial(t).say(opening)
			go func() { // never silent for as long as the limit, and never done within the test
				for err := error(nil); err == nil; _, err = io.WriteString(w, "1") {
					time.Sleep(20 * time.Millisecond)
				}
			}()
			h.expect(w.reply(), 408, `"refused"`)
			w.expectClosed()
		})
	}
	h.dial(t).expectClosed()
	h.expectUntouched()

	server, _ := selfSigned()
	start(t, Config{TLS: server, Limits: Limits{Read: 200 * time.Millisecond}}).dial(t).say("\x16\x03\x01").expectClosed()
}

func TestASlowReaderIsCutOff(t *testing.T) {
	h := start(t, Config{Limits: Limits{Write: 200 * time.Millisecond}})
	h.values["a"] = object.Value{Version: 1, JSON: []byte(strings.Repeat("1", object.MaxValueBytes))}
	h.play(script{}) // publishes the value
	w := h.dial(t)
	h.expect(w.say(head("GET /v1/objects/a")).reply(), 200, "111")
	w.say(strings.Repeat(head("GET /v1/objects/a"), 400))
	eventually(t, "the connection was closed", func() bool { return h.server.conns.Count() == 0 })
}

func TestABodyCutShortIsNotWritten(t *testing.T) {
	h := start(t, Config{})
	chunked := head("PUT /v1/objects/a", "Transfer-Encoding: chunked")
	for _, request := range []string{
		head("PUT /v1/objects/a", "Content-Length: 5") + "123",
		head("PUT /v1/objects/a", "Content-Length: 20000") + strings.Repeat("1", 10_000),
		chunked + "5\r\n123",
		chunked + "3\r\n123\r\n",
	} {
		w := h.dial(t).say(request)
		must(t, w.Conn.(*net.TCPConn).CloseWrite())
		w.expectClosed()
	}
	h.expectUntouched()
	h.expect(h.dial(t).say(chunked+"3\r\n123\r\n4e20\r\n"+strings.Repeat("4", 20_000)+"\r\n0\r\n\r\n").reply(), 200, `"version":1`)
	h.expect(h.send("GET /v1/objects/a", ""), 200, `:123`+strings.Repeat("4", 20_000)+`}`)
}

func TestHugeBodiesAreRefusedUnread(t *testing.T) {
	h := start(t, Config{})
	start := strings.Repeat("1", admit.SmallBody)
	h.expect(h.dial(t).say(head("POST /v1/txn", "Content-Length: 1000000000000")+start).reply(), 413, `"refused"`)
	anonymous := strings.Replace(head("POST /v1/txn", "Content-Length: 4000000"), adminSecret, "wrong", 1)
	h.expect(h.dial(t).say(anonymous+start).reply(), 401, `"refused"`)

	w := h.dial(t).say(head("PUT /v1/objects/a", "Transfer-Encoding: chunked"))
	go func() {
		for err := error(nil); err == nil; {
			_, err = fmt.Fprintf(w, "%x\r\n%s\r\n", len(start), start)
		}
	}()
	h.expect(w.reply(), 413, `"refused"`)
	h.expectUntouched()
}

func TestAnUnreadBodyIsNeverTakenForARequest(t *testing.T) {
	h := start(t, Config{})
	hidden := strings.Repeat("\r\n", admit.SmallBody/2) + head("DELETE /v1/objects/a")
	w := h.dial(t).say(head("PUT /v1/objects/bad%20key", fmt.Sprint("Content-Length: ", len(hidden))) + hidden + head("GET /healthz"))
	h.expect(w.reply(), 400, "bad key")
	h.expect(w.reply(), 200, `"ok"`)
	h.expectUntouched()
}

// stall sends all but the last byte of a large body, and waits until it has its room.
func (h *harness) stall(t *testing.T, size int, credential string) *wire {
	t.Helper()
	free := func() int64 {
		free, _ := h.server.uploads.Usage()
		return int64(free)
	}
	before := free()
	opening := strings.Replace(head("PUT /v1/objects/a", fmt.Sprint("Content-Length: ", size)), adminSecret, credential, 1)
	w := h.dial(t).say(opening + strings.Repeat("1", size-1))
	eventually(t, "the body had its room", func() bool { return free() == before-int64(size) })
	return w
}

func TestLargeBodiesShareABudgetThatSmallOnesDoNotNeed(t *testing.T) {
	h := start(t, Config{Limits: Limits{BodyBytes: 500_000, Read: time.Minute, SlowUpload: time.Hour}})
	large := strings.Repeat("1", 200_000)
	hog := h.stall(t, len(large), adminSecret)
	h.expect(h.send("PUT /v1/objects/b", large), 429, `"refused"`)
	h.expect(h.send("PUT /v1/objects/b", "1"), 200, "")
	h.expect(hog.say("1").reply(), 200, "")
	h.expect(h.send("PUT /v1/objects/b", large), 200, "")
}

func TestAnAnnouncedLengthHoldsNoRoom(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: time.Minute, SlowUpload: time.Hour}})
	const stalled = 16
	for range stalled {
		h.dial(t).say(head("POST /v1/txn", fmt.Sprint("Content-Length: ", operations.MaxTxnBody)) + strings.Repeat(" ", admit.SmallBody))
	}
	eventually(t, "all the uploads were under way", func() bool {
		_, arriving := h.server.uploads.Usage()
		return arriving == stalled
	})
	h.expect(h.send("PUT /v1/objects/b", strings.Repeat("1", 200_000)), 200, "")
}

func TestOneTokenCannotTakeAllTheRoomForBodies(t *testing.T) {
	h := start(t, Config{Limits: Limits{BodyBytes: 400_000, Read: time.Minute, SlowUpload: time.Hour}})
	secret, hog := h.mint(client.TokenSpec{Name: "hog", Scopes: []string{"write"}})
	large := strings.Repeat("1", 100_000)
	h.stall(t, len(large), secret)
	h.stall(t, len(large), secret)
	h.expect(h.send("PUT /v1/objects/b", large, hog), 429, `"refused"`)
	h.expect(h.send("PUT /v1/objects/b", large), 200, "")
}

func TestASlowUploadGivesWayToALaterOneOfItsToken(t *testing.T) {
	h := start(t, Config{Limits: Limits{BodyBytes: 700_000, Read: time.Hour, SlowUpload: time.Nanosecond}})
	secret, _ := h.mint(client.TokenSpec{Name: "other", Scopes: []string{"write"}})
	other := h.stall(t, 100_000, secret)
	slow := h.stall(t, 200_000, adminSecret)
	h.expect(h.send("PUT /v1/objects/b", strings.Repeat("1", 200_000)), 200, "")
	h.expect(slow.reply(), 408, `"refused"`)
	h.expect(other.say("1").reply(), 200, `"version":1`)
}

func TestOneTokenCannotTakeAllTheConnections(t *testing.T) {
	h := start(t, Config{Limits: Limits{Connections: 10, Read: time.Hour, Park: time.Hour}})
	secret, _ := h.mint(client.TokenSpec{Name: "hog", Scopes: []string{"read"}})
	h.transport.CloseIdleConnections()
	h.await(t, 0, admit.Awake)
	shopper := h.dial(t)
	h.expect(shopper.say(head("GET /v1/objects/a")).reply(), 404, "")
	for range 30 {
		h.dial(t).say(strings.Replace(head("GET /v1/objects/a"), adminSecret, secret, 1)).reply()
	}
	h.expect(shopper.say(head("GET /v1/objects/a")).reply(), 404, "")
	h.expect(h.send("PUT /v1/objects/a", "1"), 200, "")
}

func TestAFloodOfConnectionsDisplacesOnlyItself(t *testing.T) {
	h := start(t, Config{Limits: Limits{Connections: 10, Read: time.Hour, Park: 10 * time.Millisecond}})
	shopper := h.dial(t)
	h.expect(shopper.say(head("GET /v1/objects/a")).reply(), 404, "")
	h.await(t, 1, admit.Asleep)
	var flood []*wire
	for range 100 {
		flood = append(flood, h.dial(t))
	}
	for _, w := range flood[:91] {
		w.expectClosed()
	}
	h.expect(shopper.say(head("GET /v1/objects/a")).reply(), 404, "")
	h.expect(h.send("PUT /v1/objects/a", "1"), 200, "")
	if n := h.server.conns.Count(); n > 10 {
		t.Errorf("%d connections are open", n)
	}
}

func TestWhenFullSleepersGoAndBusyConnectionsStay(t *testing.T) {
	h := start(t, Config{Limits: Limits{Connections: 1, Park: 10 * time.Millisecond}})
	sleeper := h.dial(t)
	sleeper.say(head("GET /v1/objects/a")).reply()
	h.await(t, 1, admit.Asleep)

	entered, proceed := make(chan bool), make(chan bool)
	h.play(script{before: func() { entered <- true; <-proceed }})
	busy := h.dial(t).say(head("DELETE /v1/objects/a"))
	<-entered
	sleeper.expectClosed()
	h.dial(t).expectClosed()
	close(proceed)
	h.expect(busy.reply(), 200, "")
}

func TestAConnectionParksAndWakesOverTLS(t *testing.T) {
	server, client := selfSigned()
	h := start(t, Config{TLS: server, Limits: Limits{Park: 5 * time.Millisecond, Idle: 2 * time.Second}})
	secure := tls.Client(h.dial(t).Conn, client)
	w := &wire{secure, t, bufio.NewReader(secure)}
	for i := range 200 {
		h.expect(w.say(head("PUT /v1/objects/a", "Content-Length: 1")+"1").reply(), 200, fmt.Sprintf(`"version":%d}`, i+1))
		time.Sleep(4*time.Millisecond + time.Duration(i)*10*time.Microsecond) // around the moment of parking
	}
	h.await(t, 1, admit.Asleep)
	w.expectClosed()
}

func TestShutdownFinishesWhatIsUnderWay(t *testing.T) {
	h := start(t, Config{})
	idle := h.dial(t)
	idle.say(head("GET /healthz")).reply()
	entered, proceed := make(chan bool), make(chan bool)
	h.play(script{before: func() { entered <- true; <-proceed }})
	busy := h.dial(t).say(head("DELETE /v1/objects/a"))
	<-entered
	stopped := make(chan error, 1)
	go func() { stopped <- h.server.Shutdown(t.Context()) }()
	idle.expectClosed()
	if len(stopped) > 0 {
		t.Error("Shutdown returned with a request under way")
	}
	close(proceed)
	if r := h.expect(busy.reply(), 200, ""); !r.Close {
		t.Error("the last answer does not say that the connection closes")
	}
	must(t, <-stopped)
}
