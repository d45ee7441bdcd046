package e2e

import (
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

func TestALostAdminTokenIsReplacedFromAProxysMachine(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, TLS: true, NoDelays: true})
	first, last := c.Processes()[0], c.Processes()[2]
	tokenless := terminal{t: t}
	tokenless.types("token recover --data "+t.TempDir(), 1, "not a proxy's data folder")
	tokenless.types("token recover admin --data "+last.Data, 1, "already a token named")
	secret := tokenless.types("token recover ann --data "+last.Data, 0, "fletch_")

	c.terminal(first.Name, secret).types("token revoke admin", 0, "revoked")
	c.terminal(last.Name, c.Token).types("status", 1, "revoked")
	logs := c.logs()
	for _, word := range []string{"recover admin token", "this machine"} {
		if !strings.Contains(logs, word) {
			t.Errorf("no log has %q", word)
		}
	}
	if strings.Contains(logs, secret) {
		t.Error("a log has the secret")
	}
}
