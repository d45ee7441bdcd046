package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/halden-market/fletch/client"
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

// A load balancer breaks the connection of the first attempt, and passes it on much later.
func TestAnAttemptAtADeployThatComesLateChangesNothing(t *testing.T) {
	const good, bad = "def price(objects, args):\n    return 12000\n", "def price(objects, args):\n    return 0\n"
	c := startSmall(t, 3, 1)
	for name, commands := range map[string]int{"at once": 0, "after more commands than the atlas remembers": 300} {
		t.Run(name, func(t *testing.T) {
			held := make(chan *http.Request, 1)
			balancer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				late, _ := http.NewRequestWithContext(t.Context(), r.Method, c.Process("tokyo-1").URL+r.RequestURI, bytes.NewReader(body))
				late.Header = r.Header.Clone()
				select {
				case held <- late:
				default:
				}
				panic(http.ErrAbortHandler)
			}))
			defer balancer.Close()
			other := c.at("osaka-1")
			first, err := other.Deploy(within(t), "sale", good)
			check(t, err)
			_, err = connect(t, client.Config{URLs: []string{balancer.URL, c.Process("osaka-1").URL}, Token: c.Token}).Deploy(within(t), "sale", bad)
			check(t, err)
			_, err = other.RollBack(within(t), "sale", first.Version)
			check(t, err)
			for range commands {
				check(t, other.RemoveEndpoint(within(t), "none"))
			}
			response, err := http.DefaultClient.Do(<-held)
			check(t, err)
			check(t, response.Body.Close())
			if module, err := other.Module(within(t), "sale", 0); err != nil || module.Source != good {
				t.Errorf("after the rollback, the module is at version %d with %q: %v", module.Version, module.Source, err)
			}
		})
	}
}

// A load balancer may pass on a request twice. The first copy is told the secret.
func TestARepeatedRequestForATokenMakesNoOther(t *testing.T) {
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
