//go:build slow

package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// whileFirstProxyIsPaused gives an admin a client with the default settings, whose first proxy is paused.
// Each of her acts is answered with a success by the second. The first then resumes, and has some seconds.
func whileFirstProxyIsPaused(t *testing.T, c *cluster, acts func(admin *client.Client)) {
	first, second := c.Process("tokyo-2"), c.Process("osaka-1")
	admin := connect(t, client.Config{URLs: []string{first.URL, second.URL}, Token: c.Token})
	c.settle()
	_, err := admin.Caller(t.Context())
	check(t, err)
	first.Pause()
	t.Cleanup(first.Resume)
	acts(admin)
	first.Resume()
	time.Sleep(6 * time.Second)
}

func TestADeployThatWasAnsweredIsNotCarriedOutAgainAfterItsRollback(t *testing.T) {
	c := startSmall(t, 3, 2)
	const good, bad = "def price(objects, args):\n    return 12000\n", "def price(objects, args):\n    return 0\n"
	other := c.at("seoul-1")
	_, err := other.Deploy(within(t), "sale", good)
	check(t, err)
	whileFirstProxyIsPaused(t, c, func(admin *client.Client) {
		deployed, err := admin.Deploy(t.Context(), "sale", bad)
		check(t, err)
		rolledBack, err := admin.RollBack(t.Context(), "sale", 1)
		check(t, err)
		t.Logf("the deploy was answered with version %d, and the rollback with %d", deployed.Version, rolledBack.Version)
	})
	module, err := other.Module(within(t), "sale", 0)
	check(t, err)
	result, err := other.Call(within(t), "sale.price", client.Call{Read: []string{"k"}})
	check(t, err)
	if module.Source != good || string(result.Result) != "12000" {
		t.Errorf("after the rollback, the module is at version %d and the price is %s", module.Version, result.Result)
	}
}

func TestAnIssuerThatWasRemovedStaysRemoved(t *testing.T) {
	c := startSmall(t, 3, 2)
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	encode := base64.RawURLEncoding.EncodeToString
	spec := client.IssuerSpec{
		Issuer: "https://login.example.com/", Audiences: []string{"tickets"},
		JWKS: json.RawMessage(fmt.Sprintf(`{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"1","use":"sig","x":%q}]}`, encode(public))),
	}
	jwt := encode([]byte(`{"alg":"EdDSA","kid":"1"}`)) + "." +
		encode(fmt.Appendf(nil, `{"iss":%q,"aud":"tickets","sub":"ann","exp":%d}`, spec.Issuer, time.Now().Add(time.Hour).Unix()))
	jwt += "." + encode(ed25519.Sign(private, []byte(jwt)))
	user := connect(t, client.Config{URLs: []string{c.Process("seoul-1").URL}, Token: jwt})

	whileFirstProxyIsPaused(t, c, func(admin *client.Client) {
		_, err := admin.PutIssuer(t.Context(), "login", spec)
		check(t, err)
		_, err = user.Caller(t.Context())
		check(t, err)
		check(t, admin.RemoveIssuer(t.Context(), "login"))
		if _, err := user.Caller(t.Context()); err == nil {
			t.Fatal("the removal has no effect")
		}
	})
	if caller, err := user.Caller(t.Context()); err == nil {
		t.Errorf("the issuer's removal was answered, and now its token for %q is accepted again", caller.Sub)
	}
}

// This is how a leaked token is replaced.
func TestARevocationThatWasAnsweredSparesALaterTokenOfTheSameName(t *testing.T) {
	c := startSmall(t, 3, 2)
	spec := client.TokenSpec{Name: "backend", Scopes: []string{"read"}}
	_, err := c.at("seoul-1").CreateToken(within(t), spec)
	check(t, err)
	var fresh client.Token
	whileFirstProxyIsPaused(t, c, func(admin *client.Client) {
		check(t, admin.RevokeToken(t.Context(), "backend"))
		fresh, err = c.at("seoul-1").CreateToken(within(t), spec)
		check(t, err)
	})
	backend := connect(t, client.Config{URLs: []string{c.Process("seoul-1").URL}, Token: fresh.Secret})
	if _, err := backend.Caller(t.Context()); err != nil {
		t.Errorf("the token that was made after the revocation: %v", err)
	}
}

// A load balancer breaks the connection of the first attempt, and passes it on much later.
func TestAnAttemptAtADeployThatComesLateChangesNothing(t *testing.T) {
	const good, bad = "def price(objects, args):\n    return 12000\n", "def price(objects, args):\n    return 0\n"
	c := startSmall(t, 3, 1)
	for name, commands := range map[string]int{"at once": 0, "after more commands than the atlas remembers": 1100} {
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
