package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// terminal is where someone types fletch commands.
type terminal struct {
	t       *testing.T
	env     []string
	program string // if it is not this tree's
}

// terminal has the environment that fletch init suggests.
func (c *cluster) terminal(proxy, token string) terminal {
	p := c.Process(proxy)
	return terminal{t: c.t, env: []string{"FLETCH_URL=" + p.URL, "FLETCH_TOKEN=" + token, "FLETCH_CA=" + filepath.Join(p.Data, "ca.pem")}}
}

// types runs a line, checks its exit code and a part of what it says, and
// returns its standard output.
func (u terminal) types(line string, code int, says string) string {
	u.t.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(within(u.t), cmp.Or(u.program, binary), strings.Fields(line)...)
	cmd.Env = append(os.Environ(), u.env...)
	cmd.Stderr = &complaints
	output, _ := cmd.Output()
	if all := string(output) + complaints.String(); cmd.ProcessState.ExitCode() != code || !strings.Contains(all, says) {
		u.t.Errorf("fletch %s: %v with\n%s\nwant %d with %q", line, cmd.ProcessState, all, code, says)
	}
	return strings.TrimSpace(string(output))
}

func TestAnEngineerAtTheCommandLine(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 4, Proxies: 2, TLS: true, NoDelays: true})
	first, last := c.Processes()[0], c.Processes()[7]
	admin := c.terminal(first.Name, c.Token)

	admin.types(`put a//b@osaka {"n":9223372036854775807} --if-version 0`, 0, "is at version")
	admin.types("put a//b@osaka 2 --if-version 0", 2, "rejected")
	admin.types("get a//b@osaka --via "+last.Name+" --cluster "+c.ManifestPath(), 0, `{"n":9223372036854775807}`)
	admin.types("where a//b@osaka", 0, "in osaka")
	admin.types("txn --if n=0 --get a//b@osaka --put n=41 --delete a//b@osaka", 0, `a//b@osaka = {"n":9223372036854775807}`)
	admin.types("get a//b@osaka --json", 1, `"code":"absent"`)
	admin.types("put k@atlantis 1", 1, "region")
	once := "call tally.add -w n --json --id " + client.NewID()
	admin.types(once, 0, `"result":[42]`)
	c.terminal(last.Name, c.Token).types(once, 0, `"result":[42]`)
	admin.types("__complete get n", 0, "n\n")
	admin.types("delete n", 0, "absent")

	source := filepath.Join(t.TempDir(), "greet.star")
	check(t, os.WriteFile(source, []byte("def hello(objects, args):\n    return 'hello ' + args\n"), 0o600))
	admin.types("call greet.hello -r n", 1, "fletch deploy")
	admin.types("deploy "+source, 0, "greet is at version 1")
	c.terminal(last.Name, c.Token).types(`call greet.hello -r n -a "you"`, 0, `"hello you"`)
	admin.types("call greet.hello -r n -a 1", 4, "greet.star:2")

	// A token works at once on every proxy, and stops as promptly.
	secret := admin.types("token create carts --scope read,write --prefix cart/", 0, "")
	shopper := c.terminal(last.Name, secret)
	shopper.types("put cart/1 []", 0, "is at version")
	shopper.types("list cart/", 0, "cart/1\n")
	shopper.types("put price 0", 1, "outside the token's prefixes")
	shopper.types("call tally.add -w cart/1", 1, "scope call")
	shopper.types("join-token", 1, "scope admin")
	admin.types("token list", 0, "read,write")
	admin.types("token revoke cart", 1, "no token has that name")
	admin.types("token revoke carts", 0, "revoked")
	shopper.types("get cart/1", 1, "revoked")
	joiner := admin.types("join-token --ttl 5m", 0, "can add a proxy until")
	c.terminal(first.Name, joiner).types("status", 1, "unknown")

	admin.types("status", 0, "8 of 8 proxies are up")
	admin.types("recover 1 --accept-data-loss", 1, "needs no recovery")
	admin.types("remove "+last.Name, 1, "ask it to leave instead")
	admin.types("leave "+last.Name, 0, "handing everything over")
	admin.types("drain "+last.Region, 0, "handing everything over")
	admin.types("drain osaka", 1, "2 regions")
	for _, p := range c.Processes()[6:] {
		check(t, p.Wait(within(t)))
	}
	admin.types("get cart/1", 0, "[]")
	for _, p := range c.Processes() {
		log, err := os.ReadFile(p.Log)
		check(t, err)
		if slices.ContainsFunc([]string{c.Token, secret, joiner}, func(s string) bool { return strings.Contains(string(log), s) }) {
			t.Errorf("%s has logged a token", p.Name)
		}
	}
}

func TestAListingHasEveryKeyThatStaysWhileObjectsMove(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, Settings: pulling()})
	var clients []*client.Client
	for _, p := range c.Processes() {
		clients = append(clients, c.at(p.Name))
	}
	var staying []string
	for i := range 60 {
		key := fmt.Sprintf("l/%02d%s", i, []string{"", "@osaka"}[i%2])
		_, err := clients[i%6].Txn(within(t), client.Txn{Put: map[string]any{key: 0, key[:4] + "-gone": 0, "m" + key: 0}})
		check(t, err)
		check(t, clients[(i+1)%6].Delete(within(t), key[:4]+"-gone"))
		staying = append(staying, key)
	}

	done := make(chan struct{})
	var movers sync.WaitGroup
	defer movers.Wait()
	defer close(done)
	for n, mover := range clients {
		movers.Go(func() {
			for i := 10 * n; ; i++ {
				if _, err := mover.Txn(t.Context(), client.Txn{Put: map[string]any{staying[i%60]: i, staying[(i+7)%60]: i}}); err != nil {
					t.Error(err)
				}
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	for round := range 12 {
		var listed []string
		for page := (client.Page{}); ; {
			var err error
			page, err = clients[round%6].List(within(t), "l/", page.Next, 1+2*round)
			check(t, err)
			listed = append(listed, page.Keys...)
			if page.Next == "" {
				break
			}
		}
		if !slices.Equal(listed, staying) {
			t.Fatalf("round %d listed %v", round, listed)
		}
	}
}
