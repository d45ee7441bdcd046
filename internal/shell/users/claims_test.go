package users

import (
	"testing"

	standin "github.com/halden-market/fletch/internal/dev/issuer"
)

func TestARuleCanSeeATokensRegisteredClaims(t *testing.T) {
	key := must(standin.NewKey("ES256"))
	shown := token(key, map[string]any{"aud": standin.Audience, "exp": 9_000_000_000, "nbf": 1, "iat": 2, "jti": "j"})
	identity := must(newCluster(t, 1<<20, key).verify(shown))
	for name, want := range map[string]string{"aud": standin.Audience, "exp": "9000000000", "nbf": "1", "iat": "2", "jti": "j"} {
		if got := identity.User.Claim(name); got != want {
			t.Errorf("her %s is %q", name, got)
		}
	}
}
