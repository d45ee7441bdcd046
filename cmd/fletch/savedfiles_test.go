package main

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/pflag"

	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

// recorder starts a proxy that accepts everything, and returns what the last request had: its token and its body.
func recorder(t *testing.T) (proxy *httptest.Server, last func() string) {
	var got atomic.Value
	proxy = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got.Store(fmt.Sprintf("<%s> %s", r.Header.Get("Authorization"), body))
		_, _ = io.WriteString(w, `{"key":"k","version":1,"versions":{"k":1}}`)
	}))
	t.Cleanup(proxy.Close)
	return proxy, func() string { return fmt.Sprint(got.Swap("")) }
}

func TestFilesAreReadHoweverTheyWereSaved(t *testing.T) {
	proxy, last := recorder(t)
	authority := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}))
	trust := t.TempDir() + "/ca.pem"
	if err := os.WriteFile(trust, []byte(authority), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("FLETCH_URL", proxy.URL)
	t.Setenv("FLETCH_CA", trust)
	t.Setenv("FLETCH_TOKEN", "sesame")
	manifest := fmt.Sprintf(`{"proxies": [{"name": "a", "url": %q}]}`, proxy.URL)
	for _, c := range []struct{ line, text, sent string }{
		{"put k @FILE", "{\n\"name\": \"Zoë 🎫\"\n}", `{"name":"Zoë 🎫"}`},
		{"put k -", `"Zoë"`, `"Zoë"`},
		{"txn --put k=@FILE", `"Zoë"`, `"k":"Zoë"`},
		{"call m.f -w k --args @FILE", `["Zoë"]`, `"args":["Zoë"]`},
		{"deploy FILE", "# Zoë", "> # Zoë"},
		{"put k 1 --token-file FILE", "other", "<Bearer other>"},
		{"put k 1 --ca FILE", authority, "<Bearer sesame>"},
		{"put k 1 --cluster FILE", manifest, "<Bearer sesame>"},
		{"issuer add a --issuer i --audience a --jwks-file FILE", `{"keys": []}`, `"jwks":{"keys":[]}`},
		{"endpoint set a https://a.invalid --secret-file FILE", "whsec_AAAA", `"secret":"whsec_AAAA"`},
		{"endpoint set a https://a.invalid --endpoint-ca FILE", authority, `"ca":"-----BEGIN CERTIFICATE-----`},
	} {
		t.Run(c.line, func(t *testing.T) {
			saved.Each(t, "file", c.text, func(t *testing.T, path string) {
				input, _ := os.ReadFile(path)
				args := strings.Fields(c.line)
				for i := range args {
					args[i] = strings.Replace(args[i], "FILE", path, 1)
				}
				expectRun(t, string(input), args, 0, "")
				if got := last(); !strings.Contains(got, c.sent) {
					t.Errorf("it sent %q, without %q", got, c.sent)
				}
			})
		})
	}

	expectRun(t, "[\n1,\n]", []string{"put", "k", "-"}, 1, "is not JSON: line 3")
	expectRun(t, "", []string{"put", "k", "-"}, 1, "is not JSON: line 1")
	expectRun(t, "", []string{"put", "k", "1", "--token-file", os.DevNull}, 1, "it is empty")

	t.Run("variables that were filled from files", func(t *testing.T) {
		for _, name := range []string{"FLETCH_URL", "FLETCH_CA", "FLETCH_TOKEN"} {
			t.Setenv(name, "\ufeff"+os.Getenv(name)+"\r\n")
		}
		expectRun(t, "", []string{"put", "k", "\ufeff1"}, 0, "")
		if got := last(); !strings.HasPrefix(got, "<Bearer sesame>") {
			t.Errorf("it sent %q", got)
		}
	})
}

func TestAProxyFindsItsJoinTokenHoweverItWasSaved(t *testing.T) {
	expectToken := func(t *testing.T, args ...string) {
		var o serveOptions
		flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
		o.addFlags(flags)
		if err := flags.Parse(args); err != nil {
			t.Fatal(err)
		}
		if err := o.complete(flags); err != nil || o.JoinToken != "sesame" {
			t.Errorf("the token is %q (%v)", o.JoinToken, err)
		}
	}
	saved.Each(t, "token", "sesame", func(t *testing.T, path string) { expectToken(t, "--join-token-file", path) })
	saved.Each(t, "fletch.toml", "# Zoë's\njoin-token = 'sesame'", func(t *testing.T, path string) { expectToken(t, "--config", path) })
	expectToken(t, "--join-token", "sesame\n") // Kubernetes puts variables into arguments
	t.Setenv("FLETCH_JOIN_TOKEN", "sesame\n")
	expectToken(t)
}
