package api

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

// regular opens a connection whose next request goes to the crew.
func (h *harness) regular(t *testing.T) *wire {
	w := h.dial(t)
	h.expect(w.say(head("GET /v1/objects/none")).reply(), 404, "no object")
	return w
}

// irregular makes a connection whose next request goes to fasthttp's server.
func (h *harness) irregular(t *testing.T) *wire {
	w := h.dial(t)
	h.expect(w.say(head("GET /healthz")).reply(), 200, "")
	return w
}

// keepAtGate has every request wait there for a moment, until a channel is closed.
func (h *harness) keepAtGate(until <-chan struct{}) {
	h.server.gate.Fill()
	go func() {
		for {
			select {
			case <-until:
				return
			case <-time.After(time.Millisecond):
				h.server.gate.TellFirst(admit.Start)
			}
		}
	}()
}

func TestRequestsWaitAtTheGateWithoutHandsOfTheCrew(t *testing.T) {
	h := start(t, Config{})
	wires := make([]*wire, 100)
	for i := range wires {
		wires[i] = h.regular(t)
	}
	h.server.gate.Fill()
	for i, w := range wires {
		w.say(withBody(fmt.Sprint("PUT /v1/objects/k", i), "1"))
		eventually(t, "it waits", func() bool { return h.server.gate.Waiting() == i+1 })
	}
	stacks := make([]byte, 4<<20)
	if held := strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "(*post).Take"); held >= len(wires)/2 {
		t.Errorf("%d of them hold a goroutine", held)
	}
	for i, w := range wires {
		h.server.gate.TellFirst([]admit.Task{admit.Start, admit.Refuse}[i%2])
		h.expect(w.reply(), []int{200, 429}[i%2], "")
	}
	h.expect(wires[0].say(head("GET /v1/objects/k0", "Fletch-Timeout: 20ms")).reply(), 429, admit.GateFull)
	h.server.gate.Close()
	h.expect(wires[0].say(head("GET /v1/objects/k1")).reply(), 404, "")
}

func withBody(line, body string, headers ...string) string {
	return head(line, append(headers, fmt.Sprint("Content-Length: ", len(body)))...) + body
}

var varying = regexp.MustCompile(`Date: .*|Fletch-Time: \d+|dur=[\d.]+|[0-9a-f]{8}-[0-9a-f-]{27}`)

func TestTheCrewAnswersAsTheServerDoes(t *testing.T) {
	id := "Idempotency-Key: " + object.NewOpID(object.Millis(time.Now().UnixMilli()), 1, 2).String()
	get := head("GET /v1/objects/a")
	for _, c := range []struct {
		request string
		started bool // by the crew
	}{
		{get, true},
		{head("GET /v1/objects/?key=a", "Fletch-Timing: 1", "Fletch-Direct: 1", "Origin: https://shop.example"), true},
		{head("GET /v1/objects/a%2Fb/../c", "Content-Length: 0"), true},
		{head("DELETE /v1/objects/a", id), true},
		{withBody("PUT /v1/objects/a", "2", `If-Match: "1"`), true},
		{withBody("PUT /v1/objects/a", "2", `If-Match: "7"`, "Via: balancer"), true},
		{withBody("POST /v1/txn", `{"get":["a"],"put":{"b":1}}`, id), true},
		{withBody("POST /v1/call/counter.add", `{"write":["a"],"args":{"n":1}}`, id, "Fletch-Priority: low"), true},
		{withBody("POST /v1/call/counter.add", `{"write":["a"],"args":{"n":-1}}`), true},
		{withBody("POST /v1/call/counter.add", `{"write":`), false},
		{withBody("PUT /v1/objects/a", "2", "Expect: 100-continue"), false},
		{withBody("PUT /v1/objects/a", `"`+strings.Repeat("x", 5000)+`"`), false},
		{withBody("PUT /v1/objects/a", "2", "Content-Length: 2"), false},
		{withBody("GET /v1/objects/a", get), false},
		{head("PUT /v1/objects/a", "Transfer-Encoding: chunked") + "1\r\n2\r\n0\r\n\r\n", false},
		{head("PUT /v1/objects/a", "Content-Length: 5") + "12", false},
		{head("PUT /v1/objects/a"), false},
		{head("HEAD /v1/objects/a"), false},
		{head("GET /v1/objects/a", "Connection: close"), false},
		{head("GET /v1/objects/a", "Padding: "+strings.Repeat("x", 5000)), false},
		{head("GET http://x/v1/objects/a"), false},
		{head("GET /v1/caller"), false},
		{strings.Replace(get, "1.1", "1.0", 1), false},
		{strings.Replace(get, "Host: x", "Host: a@x", 1), false},
		{strings.Replace(get, "Host: x", "Host: [x", 1), false},
		{strings.Replace(get, "Host: x\r\n", "", 1), false},
		{strings.Replace(get, adminSecret, "wrong", 1), false},
		{"nonsense\r\n\r\n", false},
	} {
		for _, fail := range []object.Status{object.Succeeded, object.Overloaded, object.TimedOut} {
			var answers [4]string // by the server, by the crew, by the crew after a wait at the gate, and on a new connection
			for crewed := range answers {
				h := start(t, Config{Limits: Limits{Park: 20 * time.Millisecond}})
				h.send("PUT /v1/objects/a", "1")
				w := []func(*testing.T) *wire{h.irregular, h.regular, h.regular, h.dial}[crewed](t)
				h.started.Store(0)
				answered := make(chan struct{})
				if crewed == 2 {
					h.keepAtGate(answered)
				}
				h.play(script{fail: fail})
				must(t, w.say(c.request).Conn.(*net.TCPConn).CloseWrite())
				answer, err := io.ReadAll(w.reader)
				close(answered)
				must(t, err)
				answers[crewed] = varying.ReplaceAllString(string(answer), "~")
				if started := h.started.Load() > 0; crewed < 3 && started != (c.started && crewed > 0) {
					t.Errorf("%.200q: started is %v", c.request, started)
				}
			}
			if answers[0] != answers[1] || answers[0] != answers[2] || answers[0] != answers[3] {
				t.Errorf("%.200q: the server says\n%s\nand the crew\n%s\nand after a wait\n%s\nand at first\n%s", c.request, answers[0], answers[1], answers[2], answers[3])
			}
		}
	}
}

func TestRequestsAreAnsweredInOrderHoweverTheirBytesCome(t *testing.T) {
	h := start(t, Config{Limits: Limits{Park: time.Millisecond}})
	var clients sync.WaitGroup
	for client := range 8 {
		const writes = 100
		w, text := h.regular(t), ""
		for i := range writes {
			text += withBody(fmt.Sprint("PUT /v1/objects/k", client), fmt.Sprint(100+i))
		}
		clients.Go(func() {
			for piece := len(text) / writes * (client + 1) / 4; text != ""; text = text[min(piece, len(text)):] {
				_, _ = io.WriteString(w, text[:min(piece, len(text))])
				time.Sleep(time.Duration(len(text)%7) * 300 * time.Microsecond)
			}
		})
		clients.Go(func() {
			for i := range writes {
				h.expect(w.reply(), 200, fmt.Sprintf(`{"key":"k%d","version":%d}`, client, i+1))
			}
		})
	}
	clients.Wait()
	h.await(t, 8, admit.Asleep)
}

func TestAJobThatBlocksHoldsUpNoOther(t *testing.T) {
	var c crew
	defer c.dismiss()
	var begun, ended sync.WaitGroup
	const jobs = 2 * idleHands
	begun.Add(jobs)
	ended.Add(jobs)
	for range jobs {
		c.Do(func() {
			begun.Done()
			begun.Wait()
			ended.Done()
		})
	}
	ended.Wait()
	eventually(t, "only so many hands were kept", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.idle) == idleHands
	})
}

// The end of the input comes with the request, so the poller tells of both at once.
func TestAConnectionThatIsHalfClosedEndsWithItsAnswer(t *testing.T) {
	h := start(t, Config{Limits: Limits{Park: time.Hour}})
	for range 50 {
		w := h.regular(t)
		must(t, w.SetDeadline(time.Now().Add(30*time.Second)))
		must(t, w.say(head("GET /v1/objects/none")).Conn.(*net.TCPConn).CloseWrite())
		h.expect(w.reply(), 404, "no object")
		_, err := io.ReadAll(w.reader)
		must(t, err)
	}
}
