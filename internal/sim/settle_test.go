//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Each copy makes the dead proxy seem alive, so nothing takes its place until the last has come.
func TestTheTimeToSettleCountsFromADeadProxysLastLateReport(t *testing.T) {
	t.Parallel()
	plan := Plan{Options: Options{Regions: 7, Proxies: 1, Settings: atlas.DefaultSettings()}}
	c, err := Start(plan.Options)
	if err != nil {
		t.Fatal(err)
	}
	dead := c.where(func(m *Machine) bool { return !slices.Contains(c.atlas.Voters, m.ID()) })[0]
	end := c.Watch(func(from, to *Machine, m wire.Message) bool {
		if _, reports := m.(*atlas.Report); reports && from == dead {
			for delay := time.Second; delay < 100*time.Second; delay += time.Second {
				c.deliverCopy(from, to, m, delay)
			}
		}
		return true
	})
	c.Advance(2 * time.Second)
	end()
	dead.Crash()
	died := c.now
	c.Advance(5 * time.Second)
	if err := newTrial(c, plan).settle(); err != nil {
		t.Fatal(err)
	}
	if c.now-died < settleLimit+5*time.Second {
		t.Fatalf("the story needs a cluster that settles late, and not after %v", c.now-died)
	}
}
