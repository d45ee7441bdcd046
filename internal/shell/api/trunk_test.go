package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/h2"
)

// trunked makes requests on one connection of HTTP/2, by net/http's client.
type trunked struct {
	*harness
	link *http.ClientConn
	url  string
}

func (h *harness) trunk(trust *tls.Config) trunked {
	transport, scheme := &http.Transport{TLSClientConfig: trust, Protocols: new(http.Protocols), DisableCompression: true}, "http"
	transport.Protocols.SetUnencryptedHTTP2(trust == nil)
	if trust != nil {
		scheme = "https"
		transport.Protocols.SetHTTP2(true)
	}
	link, err := transport.NewClientConn(context.Background(), scheme, h.addr)
	must(h.t, err)
	h.t.Cleanup(func() { _ = link.Close() })
	return trunked{h, link, scheme + "://" + h.addr}
}

func (t trunked) try(ctx context.Context, line, body string, headers ...string) (reply, error) {
	method, path, _ := strings.Cut(line, " ")
	req, _ := http.NewRequestWithContext(ctx, method, t.url+path, strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer "+adminSecret)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Set(name, value)
	}
	resp, err := t.link.RoundTrip(req)
	if err != nil {
		return reply{}, err
	}
	return readReply(t.t, resp), nil
}

func (t trunked) send(line, body string, headers ...string) reply {
	t.t.Helper()
	r, err := t.try(context.Background(), line, body, headers...)
	must(t.t, err)
	return r
}

// sendAside returns a function that waits for the answer.
func (t trunked) sendAside(ctx context.Context, line, body string, headers ...string) func() (reply, error) {
	answer := sync.OnceValues(func() (reply, error) { return t.try(ctx, line, body, headers...) })
	go func() { _, _ = answer() }()
	return answer
}

func TestATrunkAnswersAsAConnectionDoes(t *testing.T) {
	id := "Idempotency-Key: " + object.NewOpID(object.Millis(time.Now().UnixMilli()), 1, 2).String()
	for _, c := range [][]string{
		{"GET /v1/objects/a", ""},
		{"GET /v1/objects/?key=a", "", "Fletch-Timing: 1", "Fletch-Direct: 1", "Origin: https://shop.example"},
		{"GET /v1/objects/a?kye=a", ""},
		{"GET /v1/objects/a", "", "Authorization: Bearer wrong"},
		{"DELETE /v1/objects/a", "", id},
		{"PUT /v1/objects/a", "2", `If-Match: "7"`, "Via: balancer"},
		{"PUT /v1/objects/a", `"` + strings.Repeat("x", admit.SmallBody-2) + `"`},
		{"POST /v1/txn", `{"get":["a"],"put":{"b":1}}`, id},
		{"POST /v1/call/counter.add", `{"write":["a"],"args":{"n":-1}}`, id},
		{"POST /v1/call/counter.add", `{"write":`},
	} {
		for _, fail := range []object.Status{object.Succeeded, object.Overloaded, object.TimedOut} {
			var answers [2]string
			for way := range answers {
				h := start(t, Config{})
				h.send("PUT /v1/objects/a", "1")
				h.play(script{fail: fail})
				send := []func(string, string, ...string) reply{h.send, h.trunk(nil).send}[way]
				r, text := send(c[0], c[1], append(c[2:], "Fletch-No-Resend: x")...), new(strings.Builder)
				must(t, r.Header.Write(text))
				answers[way] = varying.ReplaceAllString(fmt.Sprint(r.StatusCode, text, r.body), "~")
			}
			if answers[0] != answers[1] {
				t.Errorf("%.100q: a connection says\n%s\nand a trunk\n%s", c, answers[0], answers[1])
			}
		}
	}
}

func TestOnlyAClientThatOffersNothingElseGetsATrunk(t *testing.T) {
	serverTLS, clientTLS := selfSigned()
	h := start(t, Config{TLS: serverTLS})
	if r := h.expect(h.trunk(clientTLS.Clone()).send("PUT /v1/objects/a", "1"), 200, `"version":1`); r.ProtoMajor != 2 {
		t.Errorf("it spoke %s", r.Proto)
	}
	clientTLS.NextProtos = []string{"h2", "http/1.1"}
	browser, err := tls.Dial("tcp", h.addr, clientTLS)
	must(t, err)
	defer browser.Close()
	if got := browser.ConnectionState().NegotiatedProtocol; got != "http/1.1" {
		t.Errorf("a browser gets %q", got)
	}
}

func TestATrunkSendsAllButOrdinaryOperationsElsewhere(t *testing.T) {
	h := start(t, Config{})
	trunk := h.trunk(nil)
	for _, c := range [][]string{
		{"GET /v1/watch?key=a", ""}, {"GET /healthz", ""}, {"GET /v1/objects/a", "", "Padding: " + strings.Repeat("x", headBytes)},
		{"POST /v1/tokens", "{}"}, {"PUT /v1/objects/a", strings.Repeat("1", 200_000)},
	} {
		want := client.Unknown
		if c[1] == "" {
			want = client.Refused
		}
		if r := h.expect(trunk.send(c[0], c[1], c[2:]...), 421, "HTTP/1.1"); r.problem.Outcome != want {
			t.Errorf("%s is %s", c[0], r.problem.Outcome)
		}
	}
	h.expectUntouched()
	h.expect(trunk.send("GET /v1/objects/a", ""), 404, "")
}

func TestATrunksHostIsNoProofThatARequestHasComeStraight(t *testing.T) {
	h := start(t, Config{})
	h.play(script{fail: object.Overloaded})
	h.expect(h.send("PUT /v1/objects/a", "1"), 429, `"outcome":"refused"`)
	h.expect(h.trunk(nil).send("PUT /v1/objects/a", "1"), 429, `"outcome":"unknown"`)
}

func TestATrunksRequestsWaitAtTheGateEachByItself(t *testing.T) {
	h := start(t, Config{})
	trunk := h.trunk(nil)
	trunk.send("GET /v1/objects/a", "")
	h.server.gate.Fill()
	answers := make([]func() (reply, error), 20)
	for i := range answers {
		answers[i] = trunk.sendAside(t.Context(), fmt.Sprint("PUT /v1/objects/k", i), "1", "Fletch-No-Resend: x", "Fletch-Timeout: 60s")
		eventually(t, "it waits", func() bool { return h.server.gate.Waiting() == i+1 })
	}
	for i, answer := range answers {
		h.server.gate.TellFirst([]admit.Task{admit.Start, admit.Refuse}[i%2])
		r, err := answer()
		must(t, err)
		h.expect(r, []int{200, 429}[i%2], []string{fmt.Sprintf(`"k%d"`, i), `"outcome":"refused"`}[i%2])
	}
}

func TestATrunkLosesOnlyTheAnswerThatItWasSlowToTake(t *testing.T) {
	h := start(t, Config{Limits: Limits{AnswerBytes: 300_000, Park: time.Hour}})
	h.send("PUT /v1/objects/large", `"`+strings.Repeat("x", 200_000)+`"`)
	trunk := h.framedTrunk(t)
	must(t, trunk.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1000}))
	trunk.head(1, http.MethodGet, "large")
	trunk.expect(1, http2.FrameData)
	eventually(t, "another took its room", func() bool { return h.send("GET /v1/objects/large", "").StatusCode == http.StatusOK })
	trunk.expect(1, http2.FrameRSTStream)
	trunk.head(3, http.MethodGet, "small")
	trunk.expect(3, http2.FrameData)
}

func TestARequestThatIsResetAtTheGateNeverStarts(t *testing.T) {
	h := start(t, Config{})
	trunk := h.trunk(nil)
	trunk.send("GET /v1/objects/a", "")
	h.server.gate.Fill()
	ctx, cancel := context.WithCancel(t.Context())
	answer := trunk.sendAside(ctx, "PUT /v1/objects/a", "1", "Fletch-Timeout: 60s")
	eventually(t, "it waits", func() bool { return h.server.gate.Waiting() == 1 })
	cancel()
	_, _ = answer()
	eventually(t, "the reset was sent", func() bool { return trunk.link.InFlight() == 0 })
	h.expect(trunk.send("GET /healthz", ""), 421, "")
	h.server.gate.Close()
	h.expect(trunk.send("GET /v1/objects/a", ""), 404, "")
	h.expectUntouched()
}

func TestAUserHasOnlyHerShareOfCircuits(t *testing.T) {
	h := start(t, Config{})
	ann, trunk := h.login(admin.MaxLimit, 2).as("ann"), h.trunk(nil)
	arrived, release := make(chan struct{}), make(chan struct{})
	h.play(script{before: func() { arrived <- struct{}{}; <-release }})
	const line, body = "POST /v1/call/wallet.add", `{"write":["wallet/ann"]}`
	var answers []func() (reply, error)
	for range 2 {
		answers = append(answers, trunk.sendAside(t.Context(), line, body, ann))
		<-arrived
	}
	h.expect(trunk.send(line, body, ann), 429, "may have no more")
	close(release)
	for _, answer := range answers {
		r, err := answer()
		must(t, err)
		h.expect(r, 200, "")
	}
}

func TestARevocationEndsATokensCircuitsAndNotTheirTrunk(t *testing.T) {
	h := start(t, Config{Limits: Limits{Park: time.Hour}})
	ann, trunk := h.login(admin.MaxLimit, 0).as("ann"), h.trunk(nil)
	h.transport.CloseIdleConnections()
	h.expect(trunk.send("GET /v1/objects/wallet/ann", "", ann), 404, "")
	h.edit(func(a *atlas.Atlas) { a.Issuers = nil })
	eventually(t, "only the trunk was left", func() bool { return h.server.conns.Count() == 1 })
	h.expect(trunk.send("GET /v1/objects/wallet/ann", "", ann), 401, "")
	h.expect(trunk.send("GET /v1/objects/a", ""), 404, "")
}

func TestATrunkThatShowsNoTokenIsClosed(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: 100 * time.Millisecond, Park: 10 * time.Millisecond}})
	h.dial(t).say(h2.Preface).expectClosed()
	eventually(t, "nothing was left", func() bool { return h.server.conns.Count() == 0 })
}

func TestShutdownFinishesWhatATrunkHasUnderWay(t *testing.T) {
	h := start(t, Config{})
	arrived, release := make(chan struct{}), make(chan struct{})
	h.play(script{before: func() { close(arrived); <-release }})
	answer := h.trunk(nil).sendAside(t.Context(), "PUT /v1/objects/a", "1")
	<-arrived
	var stopping sync.WaitGroup
	stopping.Go(func() { _ = h.server.Shutdown(t.Context()) })
	eventually(t, "it was closing", h.server.conns.Closing.Load)
	close(release)
	r, err := answer()
	must(t, err)
	h.expect(r, 200, "")
	stopping.Wait()
}

func TestManyCallersOnATrunkEachGetTheirOwnAnswers(t *testing.T) {
	serverTLS, clientTLS := selfSigned()
	h := start(t, Config{TLS: serverTLS, Limits: Limits{Park: time.Millisecond}})
	trunk, large := h.trunk(clientTLS), `"`+strings.Repeat("x", 200_000)+`"`
	h.mu.Lock()
	h.values["large"] = object.Value{Version: 1, JSON: []byte(large)}
	h.mu.Unlock()
	var callers sync.WaitGroup
	for caller := range 64 {
		callers.Go(func() {
			for i := range 20 {
				h.expect(trunk.send(fmt.Sprint("PUT /v1/objects/k", caller), "1"), 200, fmt.Sprintf(`{"key":"k%d","version":%d}`, caller, i+1))
			}
			h.expect(trunk.send("GET /v1/objects/large", ""), 200, large)
		})
	}
	callers.Wait()
	eventually(t, "its idle circuits were closed", func() bool { return h.server.conns.Count() == 1 })
}

// framedTrunk is for what no ordinary client does.
type framedTrunk struct {
	*http2.Framer
	t *testing.T
}

func (h *harness) framedTrunk(t *testing.T) framedTrunk {
	w := h.dial(t).say(h2.Preface)
	return framedTrunk{http2.NewFramer(w, w.reader), t}
}

func (f framedTrunk) head(id uint32, method, key string) {
	var block []byte
	for _, field := range [][2]string{{":method", method}, {":path", "/v1/objects/" + key}, {":authority", "x"}, {"authorization", "Bearer " + adminSecret}} {
		block = h2.AppendField(block, []byte(field[0]), []byte(field[1]))
	}
	must(f.t, f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, EndStream: method == http.MethodGet}))
}

// expect checks a stream's next frame, other than its head.
func (f framedTrunk) expect(id uint32, kind http2.FrameType) {
	f.t.Helper()
	frame, err := f.ReadFrame()
	for err == nil && (frame.Header().StreamID != id || frame.Header().Type == http2.FrameHeaders) {
		frame, err = f.ReadFrame()
	}
	if must(f.t, err); frame.Header().Type != kind {
		f.t.Fatalf("got %v, and not %v", frame, kind)
	}
}

func TestABodyThatNeverComesLosesItsStreamAndNotItsTrunk(t *testing.T) {
	h := start(t, Config{Limits: Limits{Write: 300 * time.Millisecond, Park: 10 * time.Millisecond}})
	trunk := h.framedTrunk(t)
	trunk.head(1, http.MethodGet, "a")
	trunk.expect(1, http2.FrameData)
	trunk.head(3, http.MethodPut, "a")
	trunk.expect(3, http2.FrameRSTStream)
	trunk.head(5, http.MethodGet, "a")
	trunk.expect(5, http2.FrameData)
}

func TestATrunkPaysForHeadsThatBecomeNoRequests(t *testing.T) {
	const heads = 100
	input := bytes.NewBufferString(h2.Preface)
	framer, malformed := http2.NewFramer(input, nil), h2.AppendField(nil, []byte("no name"), nil)
	for i := range uint32(heads) {
		must(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: malformed, EndHeaders: true}))
	}
	payer := &trunk{conn: new(conn), input: input.Bytes()}
	payer.h2 = h2.NewConn(payer, headBytes, admit.SmallBody)
	must(t, payer.offerAll(nil))
	if debt := -payer.conn.Socket.Credit; debt != heads*admit.RequestCost {
		t.Errorf("it owes %v", debt)
	}
}

// The gatekeeper reads a visit while it lasts, under a lock of its own.
func TestACircuitThatCannotStartLeavesItsVisitAlone(t *testing.T) {
	h, input := start(t, Config{}), bytes.NewBufferString(h2.Preface)
	sender := framedTrunk{http2.NewFramer(input, nil), t}
	sender.head(1, http.MethodGet, "a")
	carrier := &trunk{server: h.server, conn: new(conn), flushDue: true}
	carrier.h2 = h2.NewConn(carrier, headBytes, admit.SmallBody)
	stream, _, err := carrier.h2.Next(input.Bytes())
	must(t, err)
	carrier.h2.Cut(stream)
	c, visit := stream.Owner.(*circuit), new(admit.Visit)
	c.text, _ = stream.Request()
	visit.Task = admit.Start
	if c.Take(visit); visit.Task != admit.Start || carrier.h2.Streams() != 0 {
		t.Errorf("its task is %d, and %d streams are in use", visit.Task, carrier.h2.Streams())
	}
}
