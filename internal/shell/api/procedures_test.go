package api

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

func TestAModuleIsListedShownRolledBackAndRemoved(t *testing.T) {
	h := start(t, Config{})
	c, ctx := h.client(adminSecret), t.Context()
	_, err := c.Deploy(ctx, "counter", "def _helper(): pass\ndef sub(objects, args): pass\n")
	must(t, err)
	modules, err := c.Modules(ctx, false)
	must(t, err)
	if m := modules[0]; len(modules) != 1 || m.Version != 2 || m.By != "admin" || m.At.IsZero() || m.Source != "" ||
		!slices.Equal(m.Procedures, []string{"sub"}) || len(m.Earlier) != 1 {
		t.Errorf("the listing is %+v", modules)
	}
	h.expect(h.send("GET /v1/procedures/counter", ""), 200, "def sub")
	h.expect(h.send("GET /v1/procedures/counter?version=1", ""), 200, `"procedures":["add"]`)

	for range 2 { // as after a lost answer
		h.expect(h.send("POST /v1/procedures/counter/rollback?to=1", ""), 200, `"version":3`)
	}
	if shown, err := c.Module(ctx, "counter", 0); err != nil || shown.Source != counterCode {
		t.Errorf("after a rollback there is %+v, %v", shown, err)
	}
	for range 2 {
		h.expect(h.send("DELETE /v1/procedures/counter", ""), 200, `"version":4`)
	}
	h.expect(h.send("GET /v1/procedures", ""), 200, `"modules":[]`)
	h.expect(h.send("GET /v1/status", ""), 200, `"modules":[]`)
	h.expect(h.send("GET /v1/procedures?removed=true", ""), 200, `"removed":true`)
	h.expect(h.send("GET /v1/procedures/counter", ""), 404, "rolled back to version 3, 2, 1")
	h.expect(h.send("POST /v1/procedures/counter/rollback?to=4", ""), 404, "only 3, 2, 1")
	h.expect(h.send("POST /v1/procedures/counter/rollback", ""), 400, "name a version")
	h.expect(h.send("DELETE /v1/procedures/cuonter", ""), 404, "no module")
	if module, err := c.RollBack(ctx, "counter", 2); err != nil || module.Version != 5 {
		t.Errorf("a rollback of the removal gives %+v, %v", module, err)
	}
}

func TestAnEmptyFileReplacesNoModule(t *testing.T) {
	h := start(t, Config{})
	for _, source := range []string{"", "\n", "# The shop.\n", "PRICE = 3\ndef _helper(): pass\n"} {
		h.expect(h.send("PUT /v1/procedures/counter", source, "Content-Type: text/plain"), 400, "no procedures and no rules")
	}
	h.expectUntouched()
	h.expect(h.send("PUT /v1/procedures/public", `allow_read("event/*")`, "Content-Type: text/plain"), 200, "public")
}

func TestAModulesRulesGoAndReturnWithIt(t *testing.T) {
	h := start(t, Config{})
	ann := h.login(admin.MaxLimit, 0).as("ann")
	h.expect(h.send("PUT /v1/procedures/m", "allow_read('open')\nallow_call('f', write = ['open'], may_be_absent = ['open'])\ndef f(objects, args): pass",
		"Content-Type: text/plain"), 200, "")
	expect := func(read, call int) {
		t.Helper()
		h.expect(h.send("GET /v1/objects/open", "", ann), read, "")
		h.expect(h.send("POST /v1/call/m.f", `{"write": ["open"]}`, ann), call, "")
	}
	expect(404, 200)
	h.expect(h.send("GET /v1/procedures/m", "", ann), 403, "")
	h.expect(h.send("DELETE /v1/procedures/m", ""), 200, "")
	expect(403, 403)
	h.expect(h.send("POST /v1/procedures/m/rollback?to=1", ""), 200, "")
	expect(404, 200)
}

func TestAModuleShowsThePrioritiesThatItDeclares(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/procedures/m", "priority('buy', 'high')\ndef buy(objects, args): pass\ndef hold(objects, args): pass",
		"Content-Type: text/plain"), 200, "")
	h.expect(h.send("GET /v1/procedures/m", ""), 200, `"priorities":{"buy":"high"}`)
}

func TestTheStatusNamesProceduresWithManyErrors(t *testing.T) {
	h := start(t, Config{})
	h.play(script{cluster: &atlas.ClusterStatus{Failing: []atlas.FailingProcedure{
		{Name: "m.seldom", Calls: 4, Errors: 4}, {Name: "m.broken", Calls: 100, Errors: 5}, {Name: "m.busy", Calls: 101, Errors: 5},
	}}})
	status, err := h.client(adminSecret).Status(t.Context())
	must(t, err)
	if !slices.Equal(status.Failing, []client.FailingProcedure{{Procedure: "m.broken", Calls: 100, Errors: 5}}) {
		t.Errorf("failing are %+v", status.Failing)
	}
}

func TestTheClientTellsAnErrorFromARejection(t *testing.T) {
	c := start(t, Config{}).client(adminSecret)
	for key, faulty := range map[string]bool{"n": false, "typo": true} {
		_, err := c.Call(t.Context(), "counter.add", client.Call{Write: []string{"k"}, Args: map[string]int{key: -1}})
		if client.OutcomeOf(err) != client.Rejected || client.IsFaulty(err) != faulty || strings.Contains(err.Error(), "an error in the procedure") != faulty {
			t.Errorf("with %s: %v", key, err)
		}
	}
}

func TestARollbackFromAnotherVersionChangesNothing(t *testing.T) {
	h := start(t, Config{})
	c := h.client(adminSecret)
	for _, source := range []string{"def two(objects, args): pass\n", "def three(objects, args): pass\n"} {
		_, err := c.Deploy(t.Context(), "counter", source)
		must(t, err)
	}
	h.expect(h.send("POST /v1/procedures/counter/rollback?to=1&from=2", ""), 400, "at version 3, not 2")
	h.expect(h.send("POST /v1/procedures/counter/rollback?to=1&from=", ""), 400, "from has no value")
	if module, err := c.RollBackFrom(t.Context(), "counter", 3, 2); err != nil || module.Version != 4 {
		t.Errorf("a rollback from the deployed version gives %+v, %v", module, err)
	}
}

func TestADeployThatNamesAMissingProcedureIsRefused(t *testing.T) {
	h := start(t, Config{})
	deploy := func(module, target string, headers ...string) reply {
		source := "def f(objects, args, ctx):\n    ctx.later(0, '" + target + "', write = ['k'])\n"
		return h.send("PUT /v1/procedures/"+module, source, append(headers, "Content-Type: text/plain")...)
	}
	h.expect(deploy("a", "a.g"), 400, "a.star:2:18: later: module a has no procedure g")
	h.expect(deploy("a", "counter.ad"), 400, "module counter has no procedure ad")
	h.expectUntouched()

	// Two modules that name each other.
	id := "Idempotency-Key: " + client.NewID()
	h.expect(deploy("a", "b.f", id), 200, `"version":1`)
	remembering := h.Atlas().Edit()
	remembering.Applied = []atlas.AppliedCommand{{ID: h.commands[0].ID}}
	h.atlas.Store(remembering)
	h.expect(deploy("b", "a.f"), 200, `"version":1`)

	// What has run is neither refused when it is repeated, nor kept from coming back.
	h.expect(h.send("DELETE /v1/procedures/b", ""), 200, "")
	h.expect(h.send("PUT /v1/procedures/b", "def g(objects, args): pass", "Content-Type: text/plain"), 200, "")
	h.expect(deploy("a", "b.f", id), 200, `"version":1`)
	h.expect(deploy("a", "b.f"), 400, "deploy that first")
	h.expect(deploy("a", "b.g"), 200, `"version":2`)
	h.expect(h.send("POST /v1/procedures/a/rollback?to=1", ""), 200, `"version":3`)
	h.expect(h.send("DELETE /v1/procedures/b", ""), 200, "")
	h.expect(deploy("a", "b.h"), 200, `"version":4`)
}

func TestAModuleIsDeployedHoweverItWasSaved(t *testing.T) {
	for _, source := range []string{"def f(objects, args): return 'Zoë'", "-- m.star --\nload('a.star', 'x')\ndef f(objects, args): return x\n-- a.star --\nx = 'Zoë'"} {
		saved.Each(t, "m.star", source, func(t *testing.T, path string) {
			h := start(t, Config{})
			next := h.Atlas().Edit()
			h.atlas.Store(next)
			file, err := os.ReadFile(path)
			must(t, err)
			h.expect(h.send("PUT /v1/procedures/m", string(file), "Content-Type: text/plain"), 200, `"version":1`)
			h.expect(h.send("GET /v1/procedures/m", ""), 200, "Zoë")
		})
	}
}

func TestNothingIsConfinedBeforeAllProxiesKnowHow(t *testing.T) {
	h := start(t, Config{})
	h.edit(func(a *atlas.Atlas) { a.Format.InUse = 3 })
	h.expect(h.send("PUT /v1/procedures/m", "def f(objects, args): confine('a/')", "Content-Type: text/plain"), 400, "cluster version 4")
	h.expect(h.send("POST /v1/tokens", `{"name":"ci","scopes":["deploy"],"prefixes":["a/"],"procedures":["m.*"]}`), 400, "cluster version 4")
	h.expect(h.send("PUT /v1/procedures/m", "def confine(objects, args): pass", "Content-Type: text/plain"), 200, "")
}
