package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func TestASecretIsNeverCalledRevoked(t *testing.T) {
	t.Setenv("FLETCH_TOKEN", "t")
	service, _ := pki.NewToken("shop", atlas.ScopeRead, nil, 0)
	join, _ := pki.NewJoinToken("join", atlas.Authority{}, 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer server.Close()
	for _, secret := range []string{service, service + "\n", join} {
		expectRun(t, "", []string{"token", "revoke", secret, "--if-exists", "--url", server.URL}, 1, "a token's secret")
	}
}

func TestInitCanKeepItsTokensOutOfALog(t *testing.T) {
	for _, asJSON := range []string{"--json=false", "--json"} {
		var out strings.Builder
		root := newRoot()
		root.SetArgs([]string{"init", "--no-tokens", asJSON, "--data", t.TempDir(), "--name", "a-1", "--region", "a", "--advertise-addr", "localhost:7200"})
		root.SetOut(&out)
		root.SetErr(&out)
		if err := root.ExecuteContext(t.Context()); err != nil || out.Len() == 0 || pki.HasSecret(out.String()) {
			t.Errorf("it ends with %v, and prints %s", err, &out)
		}
	}
}
