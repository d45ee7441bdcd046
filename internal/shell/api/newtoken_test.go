package api

import (
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

func readAs(token string, headers ...string) string {
	return strings.Replace(head("GET /v1/objects/public/a", headers...), adminSecret, token, 1)
}

// forged has one token's claims and another's signature.
func forged(claims, signature string) string {
	return claims[:strings.LastIndex(claims, ".")] + signature[strings.LastIndex(signature, "."):]
}

// judge sends a request to a full gate, gives it a verdict, and tells what it had claimed.
func (h *harness) judge(w *wire, text string, v admit.Task, status int) admit.Claim {
	w.t.Helper()
	w.say(text)
	eventually(w.t, "the request waited at the gate", func() bool { return h.server.gate.Waiting() == 1 })
	claim, _, _ := h.server.gate.TellFirst(v)
	h.expect(w.reply(), status, "")
	return claim
}

func TestARefusalAtTheGateCostsNoCheckOfASignature(t *testing.T) {
	h := start(t, Config{})
	l, w := h.login(admin.MaxLimit, 0), h.dial(t)
	h.server.gate.Fill()
	for served, user := range []string{"ann", "bob"} { // on a new connection, and on one that has shown a token
		token := l.token(user)
		h.judge(w, readAs(token), admit.Refuse, 429)
		if checks := h.server.users.Checks.Load(); int(checks) != served {
			t.Errorf("%d signatures were checked for %d requests that were let in", checks, served)
		}
		h.judge(w, readAs(token), admit.Start, 404) // it waits only once
	}
}

func TestAnUnverifiedTokenTakesNobodysTurn(t *testing.T) {
	h := start(t, Config{})
	l, anns, eves := h.login(admin.MaxLimit, 0), h.dial(t), h.dial(t)
	ann, eve := l.token("ann"), l.token("eve")
	h.expect(anns.say(readAs(ann)).reply(), 404, "")
	h.expect(eves.say(readAs(eve)).reply(), 404, "")
	h.server.gate.Fill()
	refuse := func(w *wire, text string) admit.Claim { return h.judge(w, text, admit.Refuse, 429) }
	own, rivals := refuse(anns, readAs(ann)), refuse(eves, readAs(eve))
	if shared := refuse(eves, readAs(ann)); shared.Caller != own.Caller || own.Caller == rivals.Caller {
		t.Errorf("on another's connection, a verified token waits as %d and not as %d", shared.Caller, own.Caller)
	}
	posing := readAs(forged(ann, eve), "Fletch-Priority: high")
	if claim := refuse(eves, posing); claim.Priority != own.Priority || claim.Caller != rivals.Caller || claim.Name == own.Name {
		t.Errorf("a caller who poses as another claims %+v", claim)
	}
	first, second := refuse(h.dial(t), posing), refuse(h.dial(t), readAs(forged(eve, ann)))
	if first.Party != admit.Strangers || first.Caller == own.Caller || first.Caller != second.Caller {
		t.Errorf("a stranger waits in party %d, as %d and as %d", first.Party, first.Caller, second.Caller)
	}
}

func TestAFalseTokenIsNoWayPastTheThrottle(t *testing.T) {
	h := start(t, Config{})
	l, w := h.login(admin.MaxLimit, 0), h.dial(t)
	h.expect(w.say(readAs(l.token("ann"))).reply(), 404, "")
	h.server.shares.Other.Choke(time.Hour)
	posing := readAs(forged(l.token("bob"), l.token("ann")))
	h.expect(w.say(posing).reply(), 401, "")
	w.say(posing)
	h.expectThrottled(t)
}

func TestACrowdedGateStartsNothingForAClientThatHasHungUp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of a hang-up")
	}
	h := start(t, Config{})
	h.server.gate.Fill()
	w := h.dial(t).say(request("PUT /v1/objects/a", "", "1"))
	must(t, w.Conn.(*net.TCPConn).CloseWrite())
	eventually(t, "the request waited at the gate", func() bool { return h.server.gate.Waiting() == 1 })
	h.server.gate.Crowd()
	h.server.gate.TellFirst(admit.Start)
	h.expect(w.reply(), 429, "")
	h.expectUntouched()
}

func TestNewConnectionsAreNoWayPastTheThrottleForAFalseToken(t *testing.T) {
	h := start(t, Config{Limits: Limits{Cores: 4}})
	l := h.login(admin.MaxLimit, 0)
	posing := readAs(forged(l.token("bob"), l.token("ann")))
	h.expect(h.dial(t).say(posing).reply(), 401, "")
	h.server.shares.Arrivals.Choke(time.Hour) // the listener has paid for some more
	defer h.server.conns.CloseAll()
	checks := h.server.users.Checks.Load()
	h.dial(t).say(posing)
	eventually(t, "the request was read", func() bool {
		return h.server.shares.Arrivals.Waiting() == 1 || h.server.users.Checks.Load() > checks
	})
	if h.server.users.Checks.Load() > checks {
		t.Error("its signature was checked before its address had a turn")
	}
}
