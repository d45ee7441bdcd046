package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

// Two of five are cut off. The three remove them and serve on. The two cannot do the same, and found a cluster of their own.
func TestAMinorityGoesOnOnlyAsANewCluster(t *testing.T) {
	t.Parallel()
	c := startSmall(t, 5, 1)
	many, few := c.Processes()[:3], c.Processes()[3:]
	office := c.at(many[0].Name)
	keys := []string{"kept@" + many[0].Region, "kept@" + few[0].Region, "kept"}
	for _, key := range keys {
		_, err := office.Put(within(t), key, "before")
		check(t, err)
	}
	_, err := office.Deploy(within(t), "m", "def f(objects, args):\n    return 1\n")
	check(t, err)
	c.settle()
	check(t, c.Isolate(within(t), few...))
	for _, p := range few {
		eventually(t, func() error {
			_, err := office.Remove(within(t), p.Name)
			return err
		})
	}
	_, err = office.Put(within(t), keys[0], "after")
	check(t, err)

	fails := func(saying string, args ...string) error {
		if said, err := exec.CommandContext(within(t), binary, args...).CombinedOutput(); err == nil {
			t.Fatalf("fletch %s succeeds: %s", args[0], said)
		} else if !strings.Contains(string(said), saying) {
			return fmt.Errorf("fletch %s says %s", args[0], said)
		}
		return nil
	}
	named := strings.Join([]string{many[0].Name, many[1].Name, many[2].Name}, ",")
	eventually(t, func() error {
		return fails("fletch salvage", "recover-atlas", "--assume-stopped", named, "--data", few[0].Data)
	})
	c.terminal(few[0].Name, c.Token).types("status", 1, "OUTAGE (minority)")

	salvaged := filepath.Join(t.TempDir(), "salvaged")
	check(t, fails("another process is using it", "salvage", salvaged, few[0].Data))
	check(t, fails("no proxy's data folder", "salvage", salvaged, t.TempDir()))
	for _, p := range few {
		p.Kill()
	}
	if said, err := exec.CommandContext(within(t), binary, "salvage", salvaged, few[0].Data, few[1].Data).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	founded := start(t, dev.Options{Regions: 3, Proxies: 1})
	first := founded.Processes()[0]
	founded.terminal(first.Name, founded.Token).types("restore "+salvaged, 0, "3 objects")
	for _, key := range keys {
		expect(t, founded.at(first.Name), key, `"before"`)
	}
	_, err = founded.at(first.Name).Module(within(t), "m", 0)
	check(t, err)
	_, err = founded.at(first.Name).Put(within(t), keys[1], "new")
	check(t, err)
	if got := send(t, c.Token, "GET", first.URL+"/v1/objects/kept", ""); got.status != http.StatusUnauthorized {
		t.Errorf("the old cluster's token gets %d from the new one", got.status)
	}
	expect(t, office, keys[0], `"after"`)
}
