package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

// withLateReports kills a proxy whose reports arrive again each second, from some delay up to 100 s.
func withLateReports(t *testing.T, begin time.Duration) *trial {
	plan := Plan{Options: Options{Regions: 7, Proxies: 1, Settings: atlas.DefaultSettings()}, Handicap: "slow-clock", Load: Load{Keys: 3, Width: 1}}
	c, err := Start(plan.Options)
	if err != nil {
		t.Fatal(err)
	}
	dead := c.where(func(m *Machine) bool { return !slices.Contains(c.atlas.Voters, m.ID()) })[0]
	end := c.Watch(func(from, to *Machine, m wire.Message) bool {
		if _, reports := m.(*atlas.Report); reports && from == dead {
			for delay := begin; delay < 100*time.Second; delay += time.Second {
				c.deliverCopy(from, to, m, delay)
			}
		}
		return true
	})
	c.Advance(2 * time.Second)
	end()
	dead.Crash()
	return newTrial(c, plan)
}

// Bug 2281.
func TestNoHandicapBeginsBeforeADeadProxysLastLateReport(t *testing.T) {
	t.Parallel()
	c := withLateReports(t, 99*time.Second)
	c.Deploy(c.anyRunning().Name, module, firstEdition.source())
	c.Advance(5 * time.Second)
	if err := inTurn(c.settle, c.limp); err != nil {
		t.Fatal(err)
	}
	if dead := c.where(func(m *Machine) bool { return !m.Running() })[0]; c.now < dead.lastLateReport || c.atlas.Proxy(dead.ID()).State != atlas.Absent {
		t.Errorf("it is over at %v, with a report at %v", c.now, dead.lastLateReport)
	}
}

// Bug 2600. With one of four dead in each region, the loss of any region would take half of the roll.
func TestAHandicapWaitsOnlyIfItWouldTakeHalfOfTheRoll(t *testing.T) {
	t.Parallel()
	plan := Plan{
		Options:  Options{Regions: 3, Proxies: 4, Settings: atlas.DefaultSettings()},
		Handicap: "crashed", Regional: true, Load: Load{Keys: 3, Width: 1, FollowUps: 50},
	}
	cluster, err := Start(plan.Options)
	if err != nil {
		t.Fatal(err)
	}
	c := newTrial(cluster, plan)
	c.Deploy(c.anyRunning().Name, module, firstEdition.source())
	c.Deploy(c.anyRunning().Name, jobsModule, jobsSource+findSource)
	for _, name := range []string{"osaka-4", "tokyo-4", "seoul-4"} {
		c.Machine(name).Crash()
		c.Advance(2 * time.Second)
	}
	if err := c.settle(); err != nil || len(c.atlas.Roll.Present) != 12 {
		t.Fatalf("the story needs a cluster that settles with the dead on its roll, which is %v: %v", c.atlas.Roll, err)
	}
	before := c.now
	if err := c.awaitMostWithout(c.In("osaka")[:2]); err != nil || c.now != before {
		t.Errorf("with seven of twelve spared, a handicap waits %v: %v", c.now-before, err)
	}
	if err := c.limp(); err != nil {
		t.Error(err)
	}
}

// Each copy makes the dead proxy seem alive, so nothing takes its place until the last has come.
func TestTheTimeToSettleCountsFromADeadProxysLastLateReport(t *testing.T) {
	t.Parallel()
	c := withLateReports(t, time.Second)
	died := c.now
	c.Advance(5 * time.Second)
	if err := c.settle(); err != nil {
		t.Fatal(err)
	}
	if c.now-died < settleLimit+5*time.Second {
		t.Fatalf("the story needs a cluster that settles late, and not after %v", c.now-died)
	}
}

// Bug 2283.
func TestAnUpgradeWithoutFaultsHasItsRebootsConfirmed(t *testing.T) {
	t.Parallel()
	plan := Draw(3)
	plan.Faults, plan.First, plan.Upgrade = nil, "", true
	if result := Run(plan); result.Err != nil {
		t.Error(result.Err)
	}
}
