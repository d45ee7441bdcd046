package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/sim"
)

func start(t *testing.T, options sim.Options) *sim.Cluster {
	t.Helper()
	c, err := sim.Start(options)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// follower finds a proxy of a region that does not lead the atlas.
func follower(c *sim.Cluster, region string) *sim.Machine {
	machines := c.In(region)
	if machines[0].ID() == c.Status(machines[0].Name).Leader {
		return machines[1]
	}
	return machines[0]
}

func TestAClusterIsUnsettledFromTheInstantOfAFault(t *testing.T) {
	for name, fault := range map[string]func(*sim.Machine){
		"crash":   (*sim.Machine).Crash,
		"restart": func(m *sim.Machine) { m.Crash(); m.SetDiskDelay(time.Second); m.Restart() },
	} {
		c := start(t, sim.Options{Regions: 3})
		fault(follower(c, "tokyo"))
		if status := c.Status("osaka-1"); status == nil || status.Settled {
			t.Errorf("just after a %s, the status is %+v", name, status)
		}
	}
}

func TestDeploysDoNotUnsettleACluster(t *testing.T) {
	c := start(t, sim.Options{})
	for i := range 100 {
		if i%10 == 0 {
			module := &atlas.Module{Name: "m", Source: fmt.Sprintf("def f(objects, args):\n    return %d\n", i)}
			c.Machine("seoul-1").Command(atlas.Command{Deploy: module}, sim.Timeout, func(node.CommandResult) {})
		}
		c.Machine("osaka-1").Status(sim.Timeout, func(status *atlas.ClusterStatus) {
			if status == nil || !status.Settled {
				t.Fatalf("status %d is unsettled", i)
			}
		})
		c.Advance(100 * time.Millisecond)
	}
	if deployed := c.Atlas().Module("m"); deployed == nil || deployed.Version != 10 {
		t.Errorf("the module is %+v", deployed)
	}
}
