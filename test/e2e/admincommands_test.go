package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

func TestACommandGoesOnToItsSecondURLWhenTheFirstIsSilent(t *testing.T) {
	c := startSmall(t, 3, 2)
	first, second := c.Process("tokyo-2"), c.Process("osaka-1")
	admin := c.terminal(second.Name, c.Token)
	c.settle()
	first.Pause()
	defer first.Resume()
	urls := " --url " + first.URL + "," + second.URL
	admin.types("put k 1"+urls, 0, "is at version")
	admin.types("status"+urls, 0, "proxies are up")
	admin.types("deploy --library allot"+urls, 0, "is at version")
	admin.types("token create reader --scope read"+urls, 0, "")
}

// A load balancer may pass on a request twice. The first copy is told the secret.
func TestARepeatedRequestForATokenMakesNoOther(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	id := client.NewID()
	create := func(proxy string) int {
		return send(t, c.Token, "POST", c.Process(proxy).URL+"/v1/tokens", `{"name": "job", "scopes": ["read"]}`, "Idempotency-Key", id).status
	}
	first := create("osaka-1")
	check(t, c.at("osaka-1").RevokeToken(within(t), "job"))
	if second := create("tokyo-1"); first != http.StatusOK || second != http.StatusGone {
		t.Errorf("the answers are %d and %d", first, second)
	}
}

func TestARepeatedDeployIsToldItsOwnVersion(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	deploy := func(proxy, result, id string) string {
		return send(t, c.Token, "PUT", c.Process(proxy).URL+"/v1/procedures/m", "def f(objects, args): return "+result, "Idempotency-Key", id).body
	}
	id := client.NewID()
	first, next := deploy("osaka-1", "1", id), deploy("osaka-1", "2", client.NewID())
	if repeat := deploy("tokyo-1", "1", id); repeat != first || next == first {
		t.Errorf("the deploy was told %s, the next %s, and the first one's repeat %s", first, next, repeat)
	}
}

func TestARepeatedRegistrationIsToldItsOwnEndpoint(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	register := func(url, id string) string {
		return send(t, c.Token, "PUT", c.Process("osaka-1").URL+"/v1/endpoints/e", `{"url": "`+url+`"}`, "Idempotency-Key", id).body
	}
	id := client.NewID()
	first, next := register("https://example.com/a", id), register("https://example.com/b", client.NewID())
	if repeat := register("https://example.com/a", id); repeat != first || next == first {
		t.Errorf("it was told %s, the next %s, and the first one's repeat %s", first, next, repeat)
	}
	check(t, c.at("osaka-1").RemoveEndpoint(within(t), "e"))
	if repeat := register("https://example.com/a", id); !strings.Contains(repeat, `"outcome":"unknown"`) {
		t.Errorf("after the removal, the repeat is told %s", repeat)
	}
}

// "in-turn" is the control.
func TestADeployIsToldTheVersionOfItsOwnSource(t *testing.T) {
	t.Parallel()
	for _, manner := range []string{"in-turn", "together"} {
		t.Run(manner, func(t *testing.T) {
			c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Dir: t.TempDir(), FirstPort: firstTestPort()})
			admins := []*client.Client{c.at("osaka-1"), c.at("tokyo-1")}
			both := func(act func(i int, admin *client.Client)) {
				var group sync.WaitGroup
				for i, admin := range admins {
					group.Go(func() { act(i, admin) })
					if manner == "in-turn" {
						group.Wait()
					}
				}
				group.Wait()
			}
			for round := range 5 {
				both(func(i int, admin *client.Client) {
					source := fmt.Sprintf("def say(objects, args):\n    return %d\n", 10*round+i)
					told, err := admin.Deploy(within(t), "m", source)
					if err != nil {
						t.Error(err)
					} else if kept, err := admin.Module(within(t), "m", told.Version); err != nil || kept.Source != source {
						t.Errorf("the deploy of %q was told version %d, which is %q: %v", source, told.Version, kept.Source, err)
					}
				})
				both(func(i int, admin *client.Client) {
					asked := client.Endpoint{Name: "warehouse", URL: fmt.Sprintf("https://example.com/%d/%d", round, i)}
					if told, err := admin.PutEndpoint(within(t), asked); err != nil || told.URL != asked.URL {
						t.Errorf("%s was registered, and the answer has %s: %v", asked.URL, told.URL, err)
					}
				})
			}
		})
	}
}

// The rollback's own new version pushes the one that it names out of those that are kept.
func TestARepeatSucceedsThoughTheSetupIsFullAndTheIssuerDown(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	key, err := issuer.NewKey("EdDSA")
	check(t, err)
	login := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(issuer.Publish(key)) }))
	defer login.Close()
	put := func(path, body, id string) (a answer) {
		eventually(t, func() error {
			a = send(t, c.Token, "PUT", c.Process("osaka-1").URL+path, body, "Idempotency-Key", id)
			if a.status >= http.StatusInternalServerError || a.status == http.StatusTooManyRequests {
				return errors.New(a.body)
			}
			return nil
		})
		return a
	}
	commands := map[string]string{
		"/v1/endpoints/e": `{"url": "http://127.0.0.1:1/longer"}`,
		"/v1/issuers/i":   `{"issuer": "i", "audiences": ["a/longer"], "jwks_url": "` + login.URL + `"}`,
	}
	id, first := client.NewID(), map[string]answer{}
	for path, body := range commands {
		first[path] = put(path, body, id)
		// After this, the first command would add to the setup again.
		if shorter := put(path, strings.Replace(body, "longer", "", 1), client.NewID()); shorter.status != http.StatusOK {
			t.Fatal(shorter.body)
		}
	}
	source := "def f(objects, args): pass\n#" + strings.Repeat("x", 245_000)
	for n := 0; put(fmt.Sprint("/v1/procedures/m", n), source, client.NewID()).status == http.StatusOK; n++ {
		if n > 2*atlas.FullSetup/len(source) {
			t.Fatal("the setup does not fill")
		}
	}
	login.Close()
	for path, body := range commands {
		if repeat := put(path, body, id); first[path].status != http.StatusOK || repeat.body != first[path].body {
			t.Errorf("%s was told %s, and its repeat %s", path, first[path].body, repeat.body)
		}
		if other := put(path, body, client.NewID()); other.status != http.StatusBadRequest {
			t.Errorf("%s with another ID is told %s", path, other.body)
		}
	}
}

func TestARegistrationWhoseOtherAttemptCameFirstNamesTheStoredKeys(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	stored, err := issuer.NewKey("EdDSA")
	check(t, err)
	other, err := issuer.NewKey("EdDSA")
	check(t, err)
	var register func() answer
	var fetches atomic.Int32
	first := make(chan answer, 1)
	login := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if fetches.Add(1) > 1 {
			_, _ = w.Write(issuer.Publish(stored))
			return
		}
		first <- register()
		_, _ = w.Write(issuer.Publish(other))
	}))
	defer login.Close()
	id, spec := client.NewID(), `{"issuer": "i", "audiences": ["a"], "jwks_url": "`+login.URL+`"}`
	register = func() answer {
		return send(t, c.Token, "PUT", c.Process("osaka-1").URL+"/v1/issuers/i", spec, "Idempotency-Key", id)
	}
	c.settle()
	if second, first := register(), <-first; first.status != http.StatusOK || second.body != first.body {
		t.Errorf("the attempt that took effect was told %s, and the other %s", first.body, second.body)
	}
}

func TestARepeatedRollbackToTheOldestVersionGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	deploy := func(result int) {
		_, err := c.at("osaka-1").Deploy(within(t), "m", fmt.Sprint("def f(objects, args): return ", result))
		check(t, err)
	}
	for result := range atlas.MaxEarlier + 1 {
		deploy(result)
	}
	rollBack := func(id string) (a answer) {
		eventually(t, func() error {
			a = send(t, c.Token, "POST", c.Process("osaka-1").URL+"/v1/procedures/m/rollback?to=1", "", "Idempotency-Key", id)
			if a.status >= http.StatusInternalServerError {
				return errors.New(a.body)
			}
			return nil
		})
		return a
	}
	id := client.NewID()
	first := rollBack(id)
	deploy(100)
	if repeat := rollBack(id); first.status != http.StatusOK || repeat.body != first.body {
		t.Errorf("the rollback was told %s, and its repeat %s", first.body, repeat.body)
	}
	if other := rollBack(client.NewID()); other.status != http.StatusNotFound {
		t.Errorf("another rollback to that version is told %s", other.body)
	}
	if module, err := c.at("osaka-1").Module(within(t), "m", 0); err != nil || !strings.HasSuffix(module.Source, "100") {
		t.Errorf("at the end there is %+v, %v", module, err)
	}
}

func TestARepeatedBulkDropTakesNoNewerFollowUp(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 3, 1)
	osaka, id := c.at("osaka-1"), client.NewID()
	_, err := osaka.Deploy(within(t), "jobs", "def plan(objects, args, ctx):\n    ctx.later(3600, 'jobs.plan', write=['job'])\n")
	check(t, err)
	planAndDrop := func(proxy, id string, status int, says string) {
		t.Helper()
		_, err := osaka.Call(within(t), "jobs.plan", client.Call{Write: []string{"job"}})
		check(t, err)
		got := send(t, c.Token, "DELETE", c.Process(proxy).URL+"/v1/follow-ups?state=pending", "", "Idempotency-Key", id)
		if got.status != status || !strings.Contains(got.body, says) {
			t.Errorf("%s answers %d: %s", proxy, got.status, got.body)
		}
	}
	planAndDrop("osaka-1", id, http.StatusOK, `"dropped":1`)
	planAndDrop("osaka-1", id, http.StatusGone, "another attempt")
	planAndDrop("tokyo-1", id, http.StatusGone, "another attempt")
	planAndDrop("tokyo-1", client.NewID(), http.StatusOK, `"dropped":3`)
}
