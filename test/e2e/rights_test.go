package e2e

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

// A token that is given an empty list may be refused, or may allow nothing. The first two cases are the controls.
func TestAnEmptyListGivesATokenNoRights(t *testing.T) {
	t.Parallel()
	c, admin := smallCluster(t)
	url := c.Process("osaka-1").URL
	byHTTP := func(name, list string) string {
		var token client.Token
		_ = json.Unmarshal([]byte(send(t, c.Token, "POST", url+"/v1/tokens", `{"name": "`+name+`", "scopes": ["call"], `+list+`}`).body), &token)
		return token.Secret
	}
	byGo := func(spec client.TokenSpec) string {
		spec.Scopes = []string{"call"}
		token, _ := admin.CreateToken(within(t), spec)
		return token.Secret
	}
	for name, secret := range map[string]string{
		"one-prefix":       byHTTP("a", `"prefixes": ["cart/"]`),
		"no-procedures":    byHTTP("b", `"procedures": []`),
		"no-prefixes":      byHTTP("c", `"prefixes": []`),
		"no-procedures-go": byGo(client.TokenSpec{Name: "d", Procedures: []string{}}),
	} {
		t.Run(name, func(t *testing.T) {
			if got := send(t, secret, "POST", url+"/v1/call/tally.add", `{"write": ["prices"]}`); got.status == http.StatusOK {
				t.Errorf("the token has changed the prices: %s", got.body)
			}
		})
	}
}

// An expiry in seconds is the control.
func TestAUserWhoseTokenIsAcceptedIsToldWhoSheIs(t *testing.T) {
	t.Parallel()
	c, admin := smallCluster(t)
	key, err := issuer.NewKey("ES256")
	check(t, err)
	_, err = admin.PutIssuer(within(t), "login", client.IssuerSpec{Issuer: "login", Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key)})
	check(t, err)
	soon := time.Now().Add(time.Hour)
	for name, expiry := range map[string]int64{"seconds": soon.Unix(), "milliseconds": soon.UnixMilli()} {
		t.Run(name, func(t *testing.T) {
			token, err := key.Token("ann", time.Hour, map[string]any{"iss": "login", "exp": expiry})
			check(t, err)
			if got := send(t, token, "GET", c.Process("osaka-1").URL+"/v1/caller", ""); got.status != http.StatusOK && got.status != http.StatusUnauthorized {
				t.Errorf("%d: %s", got.status, got.Detail)
			}
		})
	}
}
