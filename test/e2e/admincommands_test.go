package e2e

import (
	"net/http"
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

func TestARepeatedDeployIsToldItsOwnVersion(t *testing.T) {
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
