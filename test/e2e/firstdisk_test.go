package e2e

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/knownbug"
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

// returnCutOff grows the cluster, and then has the first proxy return with its copy while the others are silent.
func (c *cluster) returnCutOff(first *dev.Process) {
	others := c.grow()
	c.settle()
	for _, p := range others {
		p.Pause()
	}
	check(c.t, first.RollBack())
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
	c.returnCutOff(first)
}

func TestADiskFromBeforeTheFirstStartFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, 136, "has founded a second cluster") {
		return
	}
	c, first := alone(t)
	check(t, first.Wipe())
	check(t, first.Bootstrap())
	check(t, first.CopyData())
	check(t, first.Start())
	c.returnCutOff(first)
}

func TestAFirstProxyThatHasRestartedAloneAdmitsOthersOnceItsDiskIsConfirmed(t *testing.T) {
	t.Parallel()
	c, first := alone(t)
	c.copyAlone(first)
	first.Kill()
	check(t, first.Start())
	newcomer := c.grow()[0]
	eventually(t, func() error {
		if log := newcomer.LogTail(); !strings.Contains(log, "confirm-disk") {
			return errors.New("the newcomer is not told what to do: " + log)
		}
		return nil
	})
	c.terminal(first.Name, c.Token).types("confirm-disk "+first.Name, 0, "")
	c.settle()
}
