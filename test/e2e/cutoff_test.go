//go:build slow

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

func sourceSaying(n int) string { return fmt.Sprintf("def say(objects, args):\n    return %d\n", n) }

// withAndWithoutACut gives a test a cluster whose osaka-1 it may cut off, and as the control one where that does nothing.
func withAndWithoutACut(t *testing.T, test func(t *testing.T, c *cluster, cut func())) {
	for _, name := range []string{"control", "cut"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, Dir: t.TempDir()})
			test(t, c, func() {
				if name == "cut" {
					check(t, c.Isolate(within(t), c.Process("osaka-1")))
					time.Sleep(3 * time.Second)
				}
			})
		})
	}
}

func TestARollbackGoesBackOneVersionThoughTheFirstProxyIsCutOff(t *testing.T) {
	withAndWithoutACut(t, func(t *testing.T, c *cluster, cut func()) {
		healthy := c.at("tokyo-1")
		for n := 1; n <= 3; n++ {
			if n == 3 {
				cut()
			}
			_, err := healthy.Deploy(within(t), "m", sourceSaying(n))
			check(t, err)
		}
		if shown, err := c.at("osaka-1", "tokyo-1").Module(within(t), "m", 0); err != nil || shown.Source != sourceSaying(3) {
			t.Errorf("after the third deploy was answered, the module is shown as %q: %v", shown.Source, err)
		}
		urls := c.Process("osaka-1").URL + "," + c.Process("tokyo-1").URL
		said := c.terminal("tokyo-1", c.Token).types("procedures rollback m --timeout 30s --url "+urls, 0, "")
		got, err := healthy.Call(within(t), "m.say", client.Call{Read: []string{"k@tokyo"}})
		check(t, err)
		if string(got.Result) != "2" {
			t.Errorf("the rollback of deploy 3 said %q, and the code of deploy %s runs", said, got.Result)
		}
	})
}

func TestATokenCanBeRevokedThoughTheFirstProxyIsCutOff(t *testing.T) {
	withAndWithoutACut(t, func(t *testing.T, c *cluster, cut func()) {
		cut()
		_, err := c.at("tokyo-1").CreateToken(within(t), client.TokenSpec{Name: "leaked", Scopes: []string{"write"}})
		check(t, err)
		urls := c.Process("osaka-1").URL + "," + c.Process("tokyo-1").URL
		c.terminal("tokyo-1", c.Token).types("token revoke leaked --timeout 30s --url "+urls, 0, "is revoked")
	})
}

func TestAGoodTokenWorksThoughTheFirstProxyIsCutOff(t *testing.T) {
	withAndWithoutACut(t, func(t *testing.T, c *cluster, cut func()) {
		cut()
		token, err := c.at("tokyo-1").CreateToken(within(t), client.TokenSpec{Name: "new", Scopes: []string{"read", "write"}})
		check(t, err)
		_, err = c.at("tokyo-1").Deploy(within(t), "m", sourceSaying(1))
		check(t, err)
		service := connect(t, client.Config{Token: token.Secret, URLs: []string{c.Process("osaka-1").URL, c.Process("tokyo-1").URL}})
		for range 3 {
			if _, err := service.Put(within(t), "k@tokyo", 1); err != nil {
				t.Errorf("a put: %v", err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for _, err := range service.Watch(ctx, "k@tokyo") {
			if err != nil {
				t.Errorf("a watch has ended for good: %v", err)
			}
			break
		}
		if _, err := c.at("osaka-1", "tokyo-1").Call(within(t), "m.say", client.Call{Read: []string{"k@tokyo"}}); err != nil {
			t.Errorf("a call: %v", err)
		}
		if got := send(t, token.Secret, "GET", c.Process("osaka-1").URL+"/v1/objects/k@tokyo", ""); got.status == http.StatusUnauthorized {
			t.Errorf("osaka-1 answers 401: %s", got.Detail)
		}
	})
}
