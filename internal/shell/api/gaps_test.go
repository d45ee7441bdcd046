package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/knownbug"
)

func TestABadEscapeInAPagesPathIsTheCallersMistake(t *testing.T) {
	h := start(t, Config{Console: http.NotFoundHandler()})
	for _, path := range []string{"/console/index.ht%l", "/console/%", "/debug/pprof/he%p"} {
		h.expect(h.dial(t).say(head("GET "+path)).reply(), http.StatusBadRequest, "escape")
	}
}

func TestTheFirstRequestOfAConnectionKeepsItsTimeout(t *testing.T) {
	if knownbug.Fails(t, 1302, "no answer after five times its timeout") {
		return
	}
	h := start(t, Config{})
	h.server.shares.Arrivals.Choke(time.Hour)
	for range 32 { // a crowd uses up the listener's last turn
		h.dial(t)
	}
	w := h.dial(t).say(head("GET /v1/objects/a", "Fletch-Timeout: 200ms"))
	must(t, w.SetReadDeadline(time.Now().Add(time.Second)))
	if _, err := w.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("it has no answer after five times its timeout")
	}
	h.server.conns.CloseAll()
}

func TestARevokedTokensConnectionDoesNotOutlastASlowOperation(t *testing.T) {
	if 2*dismissEvery > time.Second {
		t.Error("the looks before and after an operation's last second take more than the other that is promised")
	}
	h := start(t, Config{})
	_, leaked := h.mint(client.TokenSpec{Name: "leaked", Scopes: []string{"write"}})
	revoked, ended := make(chan struct{}), make(chan struct{})
	defer close(ended)
	h.play(script{before: func() {
		h.forgetToken("leaked")
		close(revoked)
		<-ended
	}})
	w := h.dial(t).say("PUT /v1/objects/k HTTP/1.1\r\nHost: x\r\n" + leaked + "\r\nFletch-Timeout: 60s\r\nContent-Length: 1\r\n\r\n1")
	<-revoked
	must(t, w.SetReadDeadline(time.Now().Add(20*time.Second)))
	if _, err := io.ReadAll(w); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection waits for its operation")
	}
}

func TestARevokedTokensConnectionDoesNotWaitForItsFirstBody(t *testing.T) {
	if knownbug.Fails(t, 1333, "the connection is still open") {
		return
	}
	h := start(t, Config{Limits: Limits{Read: time.Hour}})
	defer h.server.conns.CloseAll()
	_, leaked := h.mint(client.TokenSpec{Name: "leaked", Scopes: []string{"write"}})
	w := h.dial(t).say("PUT /v1/objects/k HTTP/1.1\r\nHost: x\r\n" + leaked + "\r\nContent-Length: 100\r\n\r\n1")
	h.forgetToken("leaked")
	must(t, w.SetReadDeadline(time.Now().Add(3*time.Second)))
	if _, err := io.ReadAll(w); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is still open 3 s after the revocation")
	}
}

func TestADeployRemovesNoProcedureThatAnotherModuleSchedules(t *testing.T) {
	h := start(t, Config{})
	deploy := func(module, source string) reply {
		return h.send("PUT /v1/procedures/"+module, source, "Content-Type: text/plain")
	}
	h.expect(deploy("b", "def f(objects, args): pass"), http.StatusOK, "")
	h.expect(deploy("a", "def f(objects, args, ctx):\n    ctx.later(0, 'b.f', write = ['k'])\n"), http.StatusOK, "")
	if deploy("b", "def g(objects, args): pass").StatusCode == http.StatusOK {
		t.Error("b.f is gone, though module a schedules it")
	}
	h.expect(deploy("a", "def f(objects, args): pass"), http.StatusOK, "")
	h.expect(deploy("b", "def g(objects, args): pass"), http.StatusOK, "")
}

func TestAProcedureCanReadAnyFloatThatAPutTakes(t *testing.T) {
	const value = `{"a":1e400}`
	h := start(t, Config{})
	put := h.send("PUT /v1/objects/k", value)
	if put.StatusCode == http.StatusBadRequest {
		return
	}
	h.expect(put, http.StatusOK, "")
	module, err := procedure.Compile("m", "def f(objects, args):\n    return objects[0].value")
	must(t, err)
	op := &object.Operation{Keys: []object.Key{"k"}, Call: &object.Call{Module: "m", Function: "f"}}
	if outcome := module.Run(op, []object.Value{{Version: 1, JSON: []byte(value)}}).Outcome; outcome.Error {
		t.Errorf("it is stored, and a procedure cannot read it: %s", outcome.Detail)
	}
}
