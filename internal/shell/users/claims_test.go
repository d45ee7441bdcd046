package users

import (
	"testing"

	standin "github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/internal/knownbug"
)

func TestARuleCanSeeATokensAudience(t *testing.T) {
	if knownbug.Fails(t, 1626, `her audience is ""`) {
		return
	}
	key := must(standin.NewKey("ES256"))
	identity := must(newCluster(t, 1<<20, key).verify(token(key, map[string]any{"aud": standin.Audience})))
	if got := identity.User.Claim("aud"); got != standin.Audience {
		t.Errorf("her audience is %q", got)
	}
}
