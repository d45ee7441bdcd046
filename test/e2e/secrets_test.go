package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// One replacement is the control.
func TestAReplacedSecretSignsOnThoughItsSuccessorIsReplacedToo(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, Dir: t.TempDir(), FirstPort: firstTestPort()})
	admin := c.terminal("osaka-1", c.Token)
	_, err := c.at("osaka-1").Deploy(within(t), "post", "def send(objects, args, ctx):\n    ctx.send('warehouse', 1)\n")
	check(t, err)
	type message struct{ signed, signatures string }
	arrived := make(chan message, 16)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		arrived <- message{fmt.Sprintf("%s.%s.%s", r.Header.Get("webhook-id"), r.Header.Get("webhook-timestamp"), body), r.Header.Get("webhook-signature")}
	}))
	defer server.Close()
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(admin.types("endpoint set warehouse "+server.URL, 0, ""), "whsec_"))
	check(t, err)
	for replacements := 1; replacements <= 2; replacements++ {
		admin.types("endpoint set warehouse "+server.URL+" --new-secret", 0, "")
		_, err = c.at("osaka-1").Call(within(t), "post.send", client.Call{Write: []string{"order"}})
		check(t, err)
		select {
		case m := <-arrived:
			mac := hmac.New(sha256.New, secret)
			mac.Write([]byte(m.signed))
			if !strings.Contains(m.signatures, base64.StdEncoding.EncodeToString(mac.Sum(nil))) {
				t.Errorf("after %d replacements, the secret that was replaced a moment ago no longer signs", replacements)
			}
		case <-time.After(longestWait):
			t.Fatal("no message came")
		}
	}
}
