//go:build slow

package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/loopback"
)

// Two of five are cut off. The three remove them and serve on, and the two recover the atlas without the three.
// They can at cluster version 1. For later ones, see TestAMinorityGoesOnOnlyAsANewCluster.
func TestNoShelfIsRecoveredBesideASecondCluster(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 5, Proxies: 1, NoDelays: true, FirstPort: firstTestPort(), ClusterVersion: 1})
	many, few := c.Processes()[:3], c.Processes()[3:]
	office, island := c.at(many[0].Name), c.at(few[0].Name)
	_, err := office.Put(within(t), "kept@osaka", "before")
	check(t, err)
	check(t, c.Isolate(within(t), few...))
	for _, p := range few {
		eventually(t, func() error {
			_, err := office.Remove(within(t), p.Name)
			return err
		})
	}
	_, err = office.Put(within(t), "kept@osaka", "after")
	check(t, err)
	named := strings.Join([]string{many[0].Name, many[1].Name, many[2].Name}, ",")
	eventually(t, func() error {
		said, err := exec.CommandContext(within(t), binary, "recover-atlas", "--assume-stopped", named, "--data", few[0].Data).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, said)
		}
		return nil
	})
	// A proxy that still has the old atlas when the cut ends believes that it is removed, and exits.
	eventually(t, func() error {
		status, err := c.at(few[1].Name).Status(within(t))
		if err == nil && len(status.Proxies) != len(few) {
			return fmt.Errorf("%s still counts %d proxies", few[1].Name, len(status.Proxies))
		}
		return err
	})
	check(t, c.Heal(within(t), few...))

	// A recovery needs a third region.
	third := exec.CommandContext(t.Context(), binary, "serve", "--data", t.TempDir(), "--name", "third", "--region", "third", "--plain-http",
		"--listen", loopback.ForTest(t), "--peer-listen", loopback.ForTest(t), "--join", few[0].PeerAddr(), "--join-token", c.Site.Bundle.JoinToken)
	check(t, third.Start())
	t.Cleanup(func() { _ = third.Wait() })

	var line string
	eventually(t, func() error {
		status, err := island.Status(within(t))
		ready := status.Complete && len(status.Proxies) == 3
		line = "recover --accept-data-loss"
		for _, shelf := range status.Shelves {
			if shelf.Home != "third" {
				ready = ready && shelf.Stranded
				line += fmt.Sprint(" ", shelf.ID)
			}
		}
		if !ready {
			return fmt.Errorf("the shelves are %+v: %w", status.Shelves, err)
		}
		return nil
	})
	eventually(t, func() error { return c.says(few[0], "/v1/status", "second_cluster") })
	admin := c.terminal(few[0].Name, c.Token)
	if said := admin.types("status", 1, "OUTAGE (second_cluster)"); strings.Contains(said, "    fletch recover") {
		t.Errorf("the status offers a recovery:\n%s", said)
	}
	admin.types("raise-version 2", 0, "version 2") // or the recovery would be refused for that
	admin.types(line, 1, "SECOND CLUSTER")
	expect(t, office, "kept@osaka", `"after"`)
}
