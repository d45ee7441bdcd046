package api

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/admin"
)

func TestACutTellsOfSecretsOnlyIfAsked(t *testing.T) {
	h := start(t, Config{})
	h.edit(func(a *atlas.Atlas) {
		a.Endpoints = []atlas.Endpoint{{Name: "bank", URL: "https://bank.example", Secret: []byte("secret")}}
		a.Tokens = append(a.Tokens, atlas.Token{Name: "join-1", Scopes: atlas.ScopeJoin})
		a.Shelves = []atlas.Shelf{{ID: 1, State: atlas.Open, Voters: []object.ProxyID{1, 2}}}
		a.Proxies[0].URL, a.Proxies[1].URL = "http://holder", "http://follower"
	})
	plain := h.expect(h.send("PUT /v1/cuts/a", ""), 200, `"urls":["http://follower","http://holder"]`)
	if strings.Contains(plain.body, "whsec_") || strings.Contains(plain.body, "join-1") {
		t.Errorf("the cut is %s", plain.body)
	}
	h.expect(h.send("PUT /v1/cuts/a?secrets=true", ""), 200, "whsec_c2VjcmV0")
	h.expect(h.send("GET /v1/parts?cut=2&shelf=1", ""), 503, "no part")
	h.expect(h.send("DELETE /v1/cuts/a", ""), 200, "no cut")
}

func TestARestoreIsCheckedBeforeItClosesTheCluster(t *testing.T) {
	h := start(t, Config{})
	for body, want := range map[string]string{
		`{"cluster_version":60000}`:                                                     "upgrade it first",
		`{"regions":["a b"]}`:                                                           "regions",
		`{"highest_version":9007199254740992}`:                                          "version",
		`{"setup":{"modules":[{"module":"m","source":"def ("}]}}`:                       "m.star",
		`{"setup":{"tokens":[{"name":"t","scopes":["read"],"sha256":"AA=="}]}}`:         "SHA-256",
		`{"setup":{"origins":["null"]}}`:                                                "origins",
		`{"setup":{"endpoints":[{"name":"e","url":"file:///etc/passwd"}]}}`:             "invalid",
		`{"setup":{"issuers":[{"name":"i","issuer":"i","audiences":["a"],"jwks":{}}]}}`: "keys",
	} {
		h.expect(h.send("PUT /v1/restores/r", body), 400, want)
	}
	h.expectUntouched()
}

func TestARestoreReplacesModulesAndKeepsTheClustersOwnTokens(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/restores/r", `{"highest_version":7,"regions":["osaka","atlantis"]}`), 200, `"absent_regions":["atlantis"]`)
	h.expect(h.send("POST /v1/restores/r/finish", "{}"), 400, "not loading")
	h.edit(func(a *atlas.Atlas) { a.BeginLoading(1) })
	lines := "Content-Type: application/jsonl"
	h.expect(h.send("POST /v1/restores/r/objects", `{"key":"a","value":1}`+"\n"+`{"key":"b"}`, lines), 400, "line 2")
	h.expect(h.send("POST /v1/restores/r/objects", `{"key":"a","value":[1, 2]}`, lines), 200, `"objects":1`)
	setup := `{"modules":[{"module":"counter","source":"x = 1"},{"module":"blank","source":""}],"tokens":[{"name":"admin","scopes":["admin"],"sha256":"` + strings.Repeat("A", 43) + `="}]}`
	h.expect(h.send("POST /v1/restores/r/finish", setup), 200, `"kept":["token admin"]`)
	if m := h.Atlas().Module("counter"); m.Source != "x = 1" || m.Version != 2 {
		t.Errorf("the module is %+v", m)
	}
	h.expect(h.send("GET /v1/objects/a", ""), 200, `[1,2]`)
}

func TestEachRestoreHasVersionsOfItsOwn(t *testing.T) {
	var versions []uint64
	for range 2 {
		h := start(t, Config{})
		var first, again client.Restore
		must(t, json.Unmarshal([]byte(h.expect(h.send("PUT /v1/restores/r", `{"highest_version":7}`), 200, `"stage":"closing"`).body), &first))
		must(t, json.Unmarshal([]byte(h.expect(h.send("PUT /v1/restores/r", `{"highest_version":7}`), 200, `"stage":"closing"`).body), &again))
		if first.Version <= 7+1<<32 || again.Version != first.Version || first.Version != uint64(h.Atlas().Restore.Floor)+1 {
			t.Errorf("it begins at version %d, and then at %d", first.Version, again.Version)
		}
		if epoch := atlas.RestoredEpoch(h.Atlas().Restore.Floor); epoch != 2<<32 {
			t.Errorf("its epoch is %d, and must not depend on chance", epoch)
		}
		versions = append(versions, first.Version)
	}
	if versions[0] == versions[1] {
		t.Errorf("both begin at version %d", versions[0])
	}
}

func TestAModuleThatJSONCannotCarryIsRefused(t *testing.T) {
	h := start(t, Config{})
	h.expect(h.send("PUT /v1/procedures/m", "def f(objects, args):\n    pass # caf\xe9", "Content-Type: text/plain"), 400, "not UTF-8")
	h.expectUntouched()
}

func TestASetupStopsGrowingWhileARestoreStillTakesIt(t *testing.T) {
	h := start(t, Config{})
	const small = "def f(objects, args):\n    pass #"
	large := small + strings.Repeat("<", procedure.MaxSourceBytes-len(small)) // six bytes each, in JSON
	for _, name := range []string{"a", "b", "c"} {
		h.expect(h.send("PUT /v1/procedures/"+name, large, "Content-Type: text/plain"), 200, "")
	}
	h.expect(h.send("PUT /v1/procedures/d", small, "Content-Type: text/plain"), 400, "could not be restored")
	h.expect(h.send("POST /v1/tokens", `{"name":"t","scopes":["read"]}`), 400, "could not be restored")
	must(t, admin.CheckRestore(&client.RestoreSpec{Setup: client.Setup{Modules: admin.DescribeSetup(h.Atlas().Setup(), true).Modules}}))
	h.expect(h.send("PUT /v1/procedures/c", small, "Content-Type: text/plain"), 200, "")
	h.expect(h.send("PUT /v1/procedures/d", small, "Content-Type: text/plain"), 200, "")
}

func TestASetupThatCannotBeAddedWholeIsRefused(t *testing.T) {
	source := "#" + strings.Repeat("<", procedure.MaxSourceBytes-1) // six bytes each, in JSON
	var large client.Setup
	for _, name := range []string{"d", "e", "f"} {
		large.Modules = append(large.Modules, client.ModuleSource{Module: client.Module{Name: name}, Source: source})
	}
	for want, c := range map[string]struct {
		own    func(*atlas.Atlas)
		backup client.Setup
	}{
		"bytes of JSON": {func(a *atlas.Atlas) {
			a.Modules = []atlas.Module{{Name: "a", Source: source}, {Name: "b", Source: source}, {Name: "c", Source: source}}
		}, large},
		"65 endpoints": {func(a *atlas.Atlas) {
			a.Endpoints = make([]atlas.Endpoint, atlas.MaxEndpoints)
		}, client.Setup{Endpoints: []client.StoredEndpoint{{Endpoint: client.Endpoint{Name: "bank", URL: "https://bank.example"}}}}},
	} {
		h := start(t, Config{})
		h.edit(c.own)
		setup, err := json.Marshal(c.backup)
		must(t, err)
		h.expect(h.send("PUT /v1/restores/r", `{"setup":`+string(setup)+"}"), 400, want)
		h.expectUntouched()
		h.expect(h.send("PUT /v1/restores/r", "{}"), 200, "closing")
		h.edit(func(a *atlas.Atlas) { a.BeginLoading(1) })
		h.expect(h.send("POST /v1/restores/r/finish", string(setup)), 400, want)
	}
}

// A proxy of the last release could not read the field, and may still be a replica.
func TestARestoreKeepsByUserOnlyFromItsClusterVersion(t *testing.T) {
	const line = `{"key":"a","value":1,"follow_ups":[{"id":"019b8c1e-7a40-7c3e-9d52-6f1b0c8e4a77","procedure":"m.f","write":["a"],"allowance":8,"caller":9,"by_user":true}]}`
	for version, want := range map[format.Version]bool{object.ByUserSince - 1: false, object.ByUserSince: true} {
		h := start(t, Config{})
		h.expect(h.send("PUT /v1/restores/r", `{"highest_version":7}`), 200, "")
		h.edit(func(a *atlas.Atlas) { a.Format = format.At(version); a.BeginLoading(1) })
		h.expect(h.send("POST /v1/restores/r/objects", line, "Content-Type: application/jsonl"), 200, `"objects":1`)
		h.mu.Lock()
		if f := h.restored[0].FollowUps[0]; f.ByUser != want || f.Caller != 9 {
			t.Errorf("at version %d the core gets %+v", version, f)
		}
		h.mu.Unlock()
	}
}
