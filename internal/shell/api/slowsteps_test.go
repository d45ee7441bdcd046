package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

func TestTheTimeInWhichABodyArrivesCountsAgainstTheTimeout(t *testing.T) {
	const timeout, pause = time.Minute, 300 * time.Millisecond
	h, id := start(t, Config{Limits: Limits{Read: time.Hour}}), client.NewID()
	c, err := net.Dial("tcp", h.addr)
	must(t, err)
	defer func() { _ = c.Close() }()
	value := `"` + strings.Repeat("x", 4*admit.SmallBody) + `"`
	_, err = fmt.Fprintf(c, "PUT /v1/objects/a HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"+
		"Idempotency-Key: %s\r\nFletch-Timeout: %v\r\nContent-Length: %d\r\n\r\n%s", adminSecret, id, timeout, len(value), value[:3*admit.SmallBody])
	must(t, err)
	eventually(t, "the body has begun to arrive", func() bool { return !strings.Contains(h.send("GET /v1/progress?id="+id, "").body, `"received":0`) })
	time.Sleep(pause)
	_, err = io.WriteString(c, value[3*admit.SmallBody:])
	must(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	must(t, err)
	h.expect(readReply(t, answer), 200, "")
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timeout > timeout-pause/2 {
		t.Errorf("after %v of its %v, the core was given %v", pause, timeout, h.timeout)
	}
}

func TestASmallBodyThatStallsEndsWithItsTimeout(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	c, err := net.Dial("tcp", h.addr)
	must(t, err)
	defer func() { _ = c.Close() }()
	_, err = io.WriteString(c, head("PUT /v1/objects/a", "Fletch-Timeout: 200ms", "Content-Length: 100")+"1")
	must(t, err)
	must(t, c.SetDeadline(time.Now().Add(30*time.Second)))
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	must(t, err)
	h.expect(readReply(t, answer), 408, "")
}

// Nothing but the timeout can end these waits within an hour.
func TestTheTimeoutAloneEndsAWaitForTheThrottle(t *testing.T) {
	waitForAChokedThrottle(t, Limits{Read: time.Hour})
}

// The timeout is in a request's head, so it can bound only the waits that come after that has been read.
func waitForAChokedThrottle(t *testing.T, limits Limits) (longest time.Duration) {
	const timeout = "Fletch-Timeout: 200ms"
	for text, status := range map[string]int{
		head("GET /v1/status", timeout):                                           429,
		request("PUT /v1/objects/a", timeout+"\r\n", strings.Repeat("1", 40_000)): 408,
	} {
		h := start(t, Config{Limits: limits})
		t.Cleanup(h.server.conns.CloseAll)
		w := h.dial(t)
		h.expect(w.say(head("GET /v1/objects/a")).reply(), 404, "")
		h.server.shares.Other.Choke(time.Hour)
		began := time.Now()
		h.expect(w.say(text).reply(), status, "")
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestACrowdOfNewConnectionsDelaysNoRequestOnAnOpenOne(t *testing.T) {
	h := start(t, Config{Limits: Limits{Cores: 2}})
	ann := h.login(admin.MaxLimit, 0).as("ann")
	h.expect(h.send("GET /v1/caller", ""), 200, "")
	h.server.shares.Arrivals.Choke(time.Hour)
	h.expect(h.send("GET /v1/caller", "", ann), 200, "")
	h.expect(h.send("PUT /v1/objects/a", strings.Repeat("1", 40_000)), 200, "")
}

func TestAProxyTellsHowMuchOfABodyHasArrived(t *testing.T) {
	h := start(t, Config{})
	id := client.NewID()
	w := h.dial(t).say(head("PUT /v1/objects/a", "Idempotency-Key: "+id, "Content-Length: 30000"))
	for _, total := range []string{"10000", "20000"} {
		w.say(strings.Repeat("1", 10_000))
		eventually(t, total+" bytes have arrived", func() bool { return strings.Contains(h.send("GET /v1/progress?id="+id, "").body, total) })
	}
	h.expect(h.send("GET /v1/progress?id="+client.NewID(), ""), 200, `"received":0`)
	h.expect(h.send("GET /v1/progress", ""), 200, `"received":0`)
	h.expect(w.say(strings.Repeat("1", 10_000)).reply(), 200, "")
}
