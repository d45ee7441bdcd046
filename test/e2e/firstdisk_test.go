package e2e

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/server"
)

// alone starts the first proxy of a cluster, and no other.
func alone(t *testing.T) (*cluster, *dev.Process) {
	c, err := dev.Launch(dev.Options{Regions: 1, Proxies: 1, NoDelays: true, Dir: folder(t), Binary: binary})
	check(t, err)
	t.Cleanup(c.Stop)
	check(t, c.WaitUp(within(t)))
	return &cluster{Cluster: c, t: t}, c.Processes()[0]
}

// grow has a proxy join in each of two more regions.
func (c *cluster) grow() (newcomers []*dev.Process) {
	for _, region := range []string{"tokyo", "seoul"} {
		p, err := c.Join(region)
		check(c.t, err)
		newcomers = append(newcomers, p)
	}
	return newcomers
}

// copyAlone copies the first proxy's disk once that has begun its log.
func (c *cluster) copyAlone(first *dev.Process) {
	eventually(c.t, func() error {
		_, err := first.Status(within(c.t))
		return err
	})
	check(c.t, first.CopyData())
}

// copyUnstarted gives the first proxy a folder as fletch init leaves it, and copies that.
func (c *cluster) copyUnstarted(first *dev.Process) {
	check(c.t, first.Wipe())
	check(c.t, first.Bootstrap())
	check(c.t, first.CopyData())
}

// returnCutOff grows the cluster, and then has the first proxy return with an old disk while the others are silent.
func (c *cluster) returnCutOff(first *dev.Process, rollBack func() error) {
	others := c.grow()
	c.settle()
	for _, p := range others {
		p.Pause()
	}
	check(c.t, rollBack())
	check(c.t, first.Start())
	check(c.t, first.WaitUp(within(c.t)))
	made := send(c.t, c.Token, "POST", first.URL+"/v1/tokens", `{"name":"lost","scopes":["read"]}`)
	wait, cancel := context.WithTimeout(c.t.Context(), 15*time.Second)
	defer cancel()
	if c.grow()[0].WaitReady(wait) == nil {
		c.t.Fatal("the old disk has founded a second cluster")
	}
	if made.status != http.StatusServiceUnavailable {
		c.t.Errorf("the old disk answers a command with %d %s", made.status, made.body)
	}
}

func TestTheFirstProxyCatchesUpThoughItsDiskKnowsNobodyElse(t *testing.T) {
	t.Parallel()
	c, first := alone(t)
	c.copyAlone(first)
	c.grow()
	c.settle()
	_, err := c.at("tokyo-1").Put(within(t), "seat", "sold")
	check(t, err)
	check(t, first.RollBack())
	check(t, first.Start())
	check(t, first.WaitReady(within(t)))
	expect(t, c.at(first.Name), "seat", `"sold"`)
}

func TestAnOldDiskOfTheFirstProxyFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c, first := alone(t)
	c.copyAlone(first)
	c.returnCutOff(first, first.RollBack)
}

func TestADiskFromBeforeTheFirstStartFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c, first := alone(t)
	c.copyUnstarted(first)
	check(t, first.Start())
	check(t, first.Found(within(t)))
	c.returnCutOff(first, first.RollBack)
}

// A snapshot brings back the very files that fletch init made, in the same boot.
// So does a rename, while a copy founds the real cluster.
func TestASnapshotOfTheRunningMachineFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c, first := alone(t)
	c.copyUnstarted(first)
	snapshot := first.Data + ".snapshot"
	check(t, os.Rename(first.Data, snapshot))
	check(t, first.RollBack())
	check(t, first.Start())
	check(t, first.WaitUp(within(t)))
	check(t, server.RequestDiskConfirmation(within(t), first.Data, first.Name))
	c.returnCutOff(first, func() error { return errors.Join(first.Wipe(), os.Rename(snapshot, first.Data)) })
}

func TestAFirstProxyThatHasRestartedAloneAdmitsOthersOnceItsDiskIsConfirmed(t *testing.T) {
	t.Parallel()
	c, first := alone(t)
	c.copyAlone(first)
	first.Kill()
	c.foundOnceConfirmed(first)
}

func TestACopyOfANewFolderAdmitsOthersOnceItsDiskIsConfirmed(t *testing.T) {
	t.Parallel()
	c, first := alone(t)
	c.copyUnstarted(first)
	check(t, first.RollBack())
	c.foundOnceConfirmed(first)
}

// foundOnceConfirmed starts a first proxy that must wait for an operator, and then does as it says.
func (c *cluster) foundOnceConfirmed(first *dev.Process) {
	t := c.t
	check(t, first.Start())
	newcomer := c.grow()[0]
	eventually(t, func() error {
		if log := newcomer.LogTail(); !strings.Contains(log, "confirm-disk") {
			return errors.New("the newcomer is not told what to do: " + log)
		}
		return nil
	})
	admin := c.terminal(first.Name, c.Token)
	admin.types("status", 1, "fletch confirm-disk "+first.Name)
	admin.types("confirm-disk "+first.Name, 0, "")
	c.settle()
}
