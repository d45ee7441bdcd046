package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

func (h *harness) expectThrottled(t *testing.T) {
	t.Helper()
	defer h.server.conns.CloseAll()
	eventually(t, "the connection waited for the throttle", func() bool { return h.server.shares.Other.Waiting() == 1 })
}

func TestOrdinaryOperationsNeverWaitForTheThrottle(t *testing.T) {
	h := start(t, Config{Limits: Limits{Cores: 1}}) // on which all work shares one throttle
	w := h.dial(t)
	h.expect(w.say(head("GET /v1/objects/a")).reply(), 404, "")
	h.server.shares.Other.Choke(time.Hour)
	for range 50 {
		h.expect(w.say(request("PUT /v1/objects/a", "", strings.Repeat("1", admit.SmallBody))).reply(), 200, "")
		h.expect(w.say(head("GET /v1/objects/a")).reply(), 200, "")
	}
}

func TestAllOtherWorkWaitsForTheThrottle(t *testing.T) {
	const flood = 30 // these fit in one read
	for name, text := range map[string]string{
		"health checks": strings.Repeat("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n", flood),
		"no token":      strings.Repeat("GET /v1/status HTTP/1.1\r\nHost: x\r\n\r\n", flood),
		"no such path":  strings.Repeat(head("GET /nowhere"), flood),
		"bad keys":      strings.Repeat(head("GET /v1/objects/%20"), flood),
		"metrics":       head("GET /metrics"),
		"status":        head("GET /v1/status"),
		"a listing":     head("GET /v1/objects"),
		"a large body":  request("PUT /v1/objects/a", "", strings.Repeat("1", 40_000)),
	} {
		if t.Failed() {
			break // each failure takes a minute
		}
		t.Run(name, func(t *testing.T) {
			h := start(t, Config{})
			w := h.dial(t)
			h.expect(w.say(head("GET /v1/objects/a")).reply(), 404, "")
			h.server.shares.Other.Choke(time.Hour)
			w.say(text)
			h.expectThrottled(t)
		})
	}
}

func TestAUsersIntricateArgsWaitForTheThrottle(t *testing.T) {
	h := start(t, Config{})
	token, w := h.login(admin.MaxLimit, 0).token("ann"), h.dial(t)
	call := func(args string) *wire {
		body := `{"write":["pot/sum"],"args":` + args + `}`
		return w.say(fmt.Sprintf("POST /v1/call/wallet.add HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", token, len(body), body))
	}
	h.expect(h.send("PUT /v1/objects/pot/sum", `0`), 200, "")
	h.expect(call("0").reply(), 200, "")
	h.server.shares.Other.Choke(time.Hour)
	h.expect(call(`"`+strings.Repeat("x", 2000)+`"`).reply(), 200, "")
	call("[" + strings.Repeat("0,", 1000) + "0]")
	h.expectThrottled(t)
}
