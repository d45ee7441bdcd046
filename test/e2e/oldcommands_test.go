package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// Scripts outlive an upgrade of the proxies. The cluster is at the newest version, so only a backup needs the new program.
func TestTheLastReleasesCommandLineWorksNewProxies(t *testing.T) {
	old := needsRelease(t)
	c := start(t, dev.Options{Regions: 3, Proxies: 2, TLS: true, NoDelays: true})
	as := func(proxy, token string) terminal {
		operator := c.terminal(proxy, token)
		operator.program = old.program
		return operator
	}
	admin := as("osaka-1", c.Token)

	admin.types(`put a//b@osaka {"n":9223372036854775807} --if-version 0`, 0, "is at version")
	admin.types("put a//b@osaka 2 --if-version 0", 2, "rejected")
	admin.types("where a//b@osaka", 0, "in osaka")
	admin.types("txn --if n=0 --get a//b@osaka --put n=41 --delete a//b@osaka", 0, `a//b@osaka = {"n":9223372036854775807}`)
	admin.types("get a//b@osaka --json", 1, `"code":"absent"`)
	once := "call tally.add -w n --json --id " + client.NewID()
	admin.types(once, 0, `"result":[42]`)
	as("seoul-2", c.Token).types(once, 0, `"result":[42]`)
	admin.types("list n", 0, "n\n")

	source := filepath.Join(t.TempDir(), "greet.star")
	check(t, os.WriteFile(source, []byte("def hello(objects, args, ctx):\n    ctx.later(600, 'tally.add', write = ['n'])\n    return 'hello ' + args\n"), 0o600))
	admin.types("deploy "+source, 0, "greet is at version 1")
	admin.types(`call greet.hello -w n -a "you"`, 0, `"hello you"`)
	admin.types("call greet.hello -w n -a 1", 4, "greet.star:3")
	admin.types("procedures show greet", 0, "def hello")
	eventually(t, func() error { // a listing may miss a follow-up that is moving between shelves
		if list := admin.types("follow-ups list", 0, ""); !strings.Contains(list, "tally.add") {
			return fmt.Errorf("the follow-ups are:\n%s", list)
		}
		return nil
	})
	admin.types("follow-ups drop --all --state pending --for tally.add", 0, "")
	admin.types("endpoint set warehouse http://127.0.0.1:1/unused", 0, "whsec_")
	admin.types("issuer list", 0, "")
	admin.types("cors", 0, "")

	shopper := as("seoul-2", admin.types("token create carts --scope read,write --prefix cart/", 0, ""))
	shopper.types("put cart/1 []", 0, "is at version")
	shopper.types("whoami", 0, "carts")
	shopper.types("put price 0", 1, "outside the token's prefixes")
	admin.types("token list", 0, "read,write")
	admin.types("token revoke carts", 0, "revoked")
	shopper.types("get cart/1", 1, "revoked")
	admin.types("delete cart/1", 0, "absent")

	admin.types("join-token --ttl 5m", 0, "can add a proxy until")
	admin.types("status", 0, "6 of 6 proxies are up")
	admin.types("safe-to-stop", 0, "")
	admin.types("backup "+filepath.Join(t.TempDir(), "refused"), 1, "too old")
	admin.types("leave seoul-2", 0, "handing everything over")
	check(t, c.Process("seoul-2").Wait(within(t)))
}
