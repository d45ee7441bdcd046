package api

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
)

// raw sends a request whose first lines are exactly as given.
func (h *harness) raw(t *testing.T, line, version, body string, headers ...string) reply {
	lines := append([]string{line + " " + version, fmt.Sprint("Content-Length: ", len(body))}, headers...)
	return h.dial(t).say(strings.Join(lines, "\r\n") + "\r\n\r\n" + body).reply()
}

const asAdmin = "Authorization: Bearer " + adminSecret

func TestOnlyARequestThatCameStraightIsToldRefused(t *testing.T) {
	h := start(t, Config{})
	h.edit(func(a *atlas.Atlas) { a.Proxies[0].URL = "https://Osaka-1.example:7100" })
	h.play(script{fail: object.Unavailable})
	_, port, _ := net.SplitHostPort(h.addr)
	for _, c := range []struct{ version, host, header, sureFor string }{
		{"HTTP/1.1", h.addr, "Accept: */*", h.addr},
		{"HTTP/1.1", "localhost:" + port, "Accept: */*", "localhost:" + port},
		{"HTTP/1.1", "osaka-1.example:" + port, "Accept: */*", "osaka-1.example:" + port},
		{"HTTP/1.1", "proxies", "Fletch-No-Resend: shop.example", "shop.example"},

		{"HTTP/1.0", h.addr, "Accept: */*", ""},
		{"HTTP/1.1", "proxies", "Accept: */*", ""},
		{"HTTP/1.1", "balancer.example:" + port, "Accept: */*", ""},
		{"HTTP/1.1", "127.0.0.1:1", "Accept: */*", ""},
		{"HTTP/1.1", "127.0.0.2:" + port, "Accept: */*", ""},
		{"HTTP/1.1", h.addr, "Via: 1.1 squid", ""},
		{"HTTP/1.1", h.addr, "x-forwarded-for: 192.0.2.1", ""},
		{"HTTP/1.1", h.addr, "Origin: https://shop.example", ""},
		{"HTTP/1.1", "proxies", "Fletch-No-Resend: *", ""},
		{"HTTP/1.1", "proxies", "Fletch-No-Resend: shop.example\r\nX-Forwarded-For: 192.0.2.1", ""},
	} {
		want := map[bool]client.Outcome{true: client.Refused, false: client.Unknown}[c.sureFor != ""]
		r := h.raw(t, "PUT /v1/objects/a", c.version, "1", asAdmin, "Host: "+c.host, c.header)
		if r.StatusCode != 503 || r.problem.Outcome != want || r.problem.SureFor != c.sureFor || r.Header.Get("Retry-After") == "" {
			t.Errorf("%+v got %d %s", c, r.StatusCode, r.body)
		}
	}
}

// advertise puts the server's address in the atlas, without which Fletch's clients get no proof of a refusal.
func (h *harness) advertise() {
	h.edit(func(a *atlas.Atlas) { a.Proxies[0].URL = "http://" + h.addr })
}

func TestAnAttemptRunsOnlyAsTheFirstCopyAtItsOwnProxy(t *testing.T) {
	h := start(t, Config{})
	h.advertise()
	_, port, _ := net.SplitHostPort(h.addr)
	for i, c := range []struct {
		attempt, header string
		fail            object.Status
		status          int
		outcome         client.Outcome
	}{
		{h.addr + " ran", "Accept: */*", 0, 200, ""},
		{h.addr + " ran", "Accept: */*", object.Unavailable, 503, client.Unknown},
		{h.addr + " ran", "Authorization: Bearer revoked", 0, 401, client.Unknown},
		{h.addr + " refused", "Accept: */*", object.Unavailable, 503, client.Refused},
		{h.addr + " refused", "Accept: */*", 0, 503, client.Unknown},
		{h.addr + " stopped early", "Authorization: Bearer revoked", 0, 401, client.Refused},
		{h.addr + " stopped early", "Accept: */*", 0, 503, client.Unknown},
		{"seoul another's", "Accept: */*", 0, 503, client.Unknown},
		{"seoul another's", "Via: 1.1 nginx", 0, 200, ""},
		{"seoul another's", "Fletch-No-Resend: seoul", 0, 200, ""},
		{"localhost:" + port + " nobody's", "Accept: */*", 0, 200, ""},
		{"localhost:" + port + " nobody's", "Accept: */*", object.Unavailable, 503, client.Unknown},
	} {
		h.play(script{fail: c.fail})
		path := fmt.Sprint("/v1/objects/k", i)
		r := h.send("PUT "+path, "1", "Fletch-Attempt: "+c.attempt, "Fletch-Target: "+path, "Idempotency-Key: "+client.NewID(), c.header)
		proved := r.problem.SureFor == h.addr && r.problem.SureWithin != nil
		if r.StatusCode != c.status || r.problem.Outcome != c.outcome || proved != (c.outcome == client.Refused) {
			t.Errorf("%+v got %d %s", c, r.StatusCode, r.body)
		}
		h.play(script{})
		if stored := h.send("GET "+path, "").StatusCode == 200; stored != (c.status == 200) {
			t.Errorf("%+v has run: %t", c, stored)
		}
	}
}

func TestBehindABalancerARefusalIsTrueOfEveryCopy(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	_, reader := h.mint(client.TokenSpec{Name: "reader", Scopes: []string{"read"}})
	expired := func(ago time.Duration) string {
		token, err := l.key.Token("ann", -ago, nil)
		must(t, err)
		return "Authorization: Bearer " + token
	}
	const call, own = "POST /v1/call/wallet.add", `{"write":["wallet/ann"]}`
	for _, c := range []struct {
		line, body, token string
		core              object.Status
		status            int
		outcome           client.Outcome
	}{
		{"PUT /v1/objects/a", "1", asAdmin, object.Overloaded, 429, client.Unknown},
		{"DELETE /v1/objects/a", "", asAdmin, object.Unavailable, 503, client.Unknown},
		{"POST /v1/txn", `{"put":{"a":1}}`, asAdmin, object.Invalid, 400, client.Unknown}, // another proxy may know the region
		{call, own, asAdmin, object.NoProcedure, 404, client.Unknown},
		{call, own, "Authorization: Bearer revoked", 0, 401, client.Unknown},
		{call, own, expired(time.Second), 0, 401, client.Unknown},
		{call, own, l.as("bob"), 0, 403, client.Unknown}, // a deploy may have come between the copies
		{"DELETE /v1/procedures/gone", "", asAdmin, 0, 404, client.Unknown},

		{call, own, expired(time.Hour), 0, 401, client.Refused},
		{call, own, "Accept: */*", 0, 401, client.Refused},
		{"PUT /v1/objects/a", "1", reader, 0, 403, client.Refused},
		{"PUT /v1/objects/a", "{", asAdmin, 0, 400, client.Refused},
		{"PUT /v1/objects/a", "1", asAdmin, object.IDReused, 422, client.Refused},
		{"POST /v1/objects/a", "1", asAdmin, 0, 405, client.Refused},
		{"POST /v1/txn", `{"get":["a"]}`, asAdmin, object.Unavailable, 503, client.Refused},
		{"GET /v1/objects/a", "", asAdmin, object.Unavailable, 503, client.Refused},
	} {
		h.play(script{fail: c.core})
		r := h.raw(t, c.line, "HTTP/1.1", c.body, c.token, "Host: proxies", "Idempotency-Key: "+client.NewID())
		if r.StatusCode != c.status || r.problem.Outcome != c.outcome {
			t.Errorf("%s %s: got %d %s, want %d %s", c.line, c.body, r.StatusCode, r.body, c.status, c.outcome)
		}
	}
}

func TestACopyWithoutAnIDIsNotCalledRejectedForWhatTheFirstDid(t *testing.T) {
	h := start(t, Config{})
	create := func(headers ...string) reply {
		return h.raw(t, "PUT /v1/objects/a", "HTTP/1.1", "1", append(headers, asAdmin, "Host: proxies", "If-None-Match: *")...)
	}
	h.expect(create(), 200, `"version":1`)
	if r := h.expect(create(), 412, `"outcome":"unknown"`); r.problem.ID != "" || r.Header.Get("Idempotency-Key") != "" {
		t.Errorf("it is given an ID that the first copy did not have: %s", r.body)
	}
	h.expect(create("Idempotency-Key: "+client.NewID()), 412, `"outcome":"rejected"`)
}

// A balancer that rewrites Host looks just like a client that has come straight.
func TestAWriteWithAnIDIsToldRefusedOnlyIfItsSenderCanRuleOutCopies(t *testing.T) {
	h := start(t, Config{})
	for _, c := range []struct {
		fail   object.Status
		header string
		want   client.Outcome
	}{
		{object.Unavailable, "Accept: */*", client.Unknown},
		{object.Overloaded, "Accept: */*", client.Unknown},
		{object.NoProcedure, "Accept: */*", client.Refused},
		{object.Unavailable, "Fletch-No-Resend: " + h.addr, client.Refused},
		{object.Unavailable, "Fletch-Target: /v1/objects/a", client.Refused},
	} {
		h.play(script{fail: c.fail})
		r := h.raw(t, "PUT /v1/objects/a", "HTTP/1.1", "1", asAdmin, "Host: "+h.addr, "Idempotency-Key: "+client.NewID(), c.header)
		if r.problem.Outcome != c.want {
			t.Errorf("with %s it gets %s", c.header, r.body)
		}
	}
}
