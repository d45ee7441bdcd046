package api

import (
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/object"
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

// judge sends a request to a full door, gives it a verdict, and tells what it had claimed.
func (h *harness) judge(w *wire, text string, v admit.Verdict, status int) admission.Claim {
	w.t.Helper()
	w.say(text)
	eventually(w.t, "the request waited at the door", func() bool { return h.server.door.Waiting() == 1 })
	claim, _, _ := h.server.door.TellFirst(v)
	h.expect(w.reply(), status, "")
	return claim
}

func TestARefusalAtTheDoorCostsNoCheckOfASignature(t *testing.T) {
	h := start(t, Config{})
	l, w := h.login(admin.MaxLimit, 0), h.dial(t)
	h.server.door.Fill()
	for served, user := range []string{"ann", "bob"} { // on a new connection, and on one that has shown a token
		token := l.token(user)
		h.judge(w, readAs(token), admit.Verdict{Refused: true}, 429)
		if checks := h.server.users.Checks.Load(); int(checks) != served {
			t.Errorf("%d signatures were checked for %d requests that were let in", checks, served)
		}
		h.judge(w, readAs(token), admit.Verdict{}, 404) // it waits only once
	}
}

func TestAnUnverifiedTokenEarnsNoPriorityAndTakesNobodysTurn(t *testing.T) {
	h := start(t, Config{})
	l, anns, eves := h.login(admin.MaxLimit, 0), h.dial(t), h.dial(t)
	ann, eve := l.token("ann"), l.token("eve")
	h.expect(anns.say(readAs(ann)).reply(), 404, "")
	h.expect(eves.say(readAs(eve)).reply(), 404, "")
	h.server.door.Fill()
	refuse := func(w *wire, text string) admission.Claim { return h.judge(w, text, admit.Verdict{Refused: true}, 429) }
	own, rivals := refuse(anns, readAs(ann)), refuse(eves, readAs(eve))
	if own.Priority != object.Low {
		t.Errorf("a read with a verified token waits at entrance %d", own.Priority)
	}
	posing := readAs(forged(ann, eve), "Fletch-Priority: high")
	if claim := refuse(eves, posing); claim.Priority != admit.Unverified || claim.Caller != rivals.Caller {
		t.Errorf("a caller who poses as another waits at entrance %d, as %d", claim.Priority, claim.Caller)
	}
	first, second := refuse(h.dial(t), posing), refuse(h.dial(t), readAs(forged(eve, ann)))
	if first.Priority != admit.Unverified || first.Caller == own.Caller || first.Caller != second.Caller {
		t.Errorf("a stranger waits at entrance %d, as %d and as %d", first.Priority, first.Caller, second.Caller)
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

func TestACrowdedDoorStartsNothingForAClientThatHasHungUp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of a hang-up")
	}
	h := start(t, Config{})
	h.server.door.Fill()
	w := h.dial(t).say(request("PUT /v1/objects/a", "", "1"))
	must(t, w.Conn.(*net.TCPConn).CloseWrite())
	eventually(t, "the request waited at the door", func() bool { return h.server.door.Waiting() == 1 })
	h.server.door.Crowd()
	h.server.door.TellFirst(admit.Verdict{})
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
