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

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// knock sends a request's head and some more, and returns once it waits at the door.
func (h *harness) knock(line, rest string) net.Conn {
	waiting := h.server.door.Waiting
	before := waiting()
	c, err := net.Dial("tcp", h.addr)
	must(h.t, err)
	h.t.Cleanup(func() { _ = c.Close() })
	_, err = fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n%s", line, adminSecret, rest)
	must(h.t, err)
	for waiting() == before {
		time.Sleep(time.Millisecond)
	}
	return c
}

// firstAtDoor refuses the request whose turn it is, and tells what it had claimed.
func (h *harness) firstAtDoor() admission.Claim {
	claim, _, found := h.server.door.TellFirst(admit.Verdict{Refused: true})
	if !found {
		h.t.Fatal("nobody waits at the door")
	}
	return claim
}

func TestAnAnnouncedLengthEarnsNoPlaceAtTheDoor(t *testing.T) {
	h := start(t, Config{})
	h.server.door.Fill()
	h.knock("PUT /v1/objects/a", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", 1<<39, strings.Repeat(" ", 2*admit.SmallBody)))
	if claim := h.firstAtDoor(); claim.Cost < admission.WriteCost {
		t.Errorf("it costs %d", claim.Cost)
	}
}

func TestAnEscapedNameEarnsNoPriorityAtTheDoor(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/procedures/m", "priority('export', 'low')\ndef export(objects, args): pass", "Content-Type: text/plain"), 200, "")
	h.expect(h.send("POST /v1/call/m.%65xport", `{"write":["a"]}`), 200, "")
	h.server.door.Fill()
	h.knock("POST /v1/call/m.%65xport", "Content-Length: 2\r\n\r\n{}")
	if claim := h.firstAtDoor(); claim.Priority != object.Low {
		t.Errorf("its priority is %v", claim.Priority)
	}
}

func TestTheBodyOfARefusedRequestIsNotTakenForTheNext(t *testing.T) {
	value := `"` + strings.Repeat("x", 2*admit.SmallBody) + `"`
	for name, rest := range map[string]string{
		"large":   fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(value), value),
		"chunked": "Transfer-Encoding: chunked\r\n\r\n1\r\n7\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t, Config{})
			h.server.door.Fill()
			c := h.knock("PUT /v1/objects/a", rest)
			h.firstAtDoor()
			answers := bufio.NewReader(c)
			refusal, err := http.ReadResponse(answers, nil)
			must(t, err)
			if h.expect(readReply(t, refusal), 429, ""); refusal.Close {
				return
			}
			_, _ = io.WriteString(c, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
			next, err := http.ReadResponse(answers, nil)
			must(t, err)
			h.expect(readReply(t, next), 200, "")
		})
	}
}
