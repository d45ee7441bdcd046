package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// The first proxy is the hardest case: it must not bootstrap a second cluster.
func TestAProxyReturnsWithItsOwnAnOldOrAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	l, first := c.load(), c.Process("osaka-1")
	returns := func(sameID bool) {
		t.Helper()
		before := c.idOf(first.Name)
		check(t, first.Start())
		c.settle()
		if after := c.idOf(first.Name); (after == before) != sameID {
			t.Fatalf("%s went as proxy %d and came back as %d", first.Name, before, after)
		}
		l.progress()
	}
	check(t, first.CopyData())

	first.Kill()
	l.progress()
	returns(true)

	check(t, first.RollBack())
	returns(true)

	check(t, first.Wipe())
	returns(false)

	// The copy is now of a life that the cluster has ended, and its successor has stopped.
	check(t, first.RollBack())
	returns(false)

	check(t, first.Wipe())
	returns(false)
	l.finish()
}

func TestACorruptDiskTakesItsProxyOutAndSaysWhatToDo(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	l, p := c.load(), c.Process("tokyo-1")
	p.Kill()
	manifests, _ := filepath.Glob(filepath.Join(p.Data, "store", "log", "MANIFEST-*"))
	for _, path := range manifests {
		check(t, os.WriteFile(path, []byte(strings.Repeat("rubbish", 100)), 0o600))
	}
	check(t, p.Start())
	if err := p.Wait(within(t)); err == nil || !strings.Contains(err.Error(), "corrupt") || !strings.Contains(err.Error(), "--join") {
		t.Fatalf("got %v", err)
	}
	l.progress()
	check(t, p.Wipe())
	check(t, p.Start())
	c.settle()
	l.finish()
}

func TestAClusterThatIsKilledWholeResumes(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	l := c.load()
	for _, p := range c.Processes() {
		p.Pause() // so that all die at one instant, with nothing handed over
	}
	for _, p := range c.Processes() {
		p.Kill()
	}
	c.Stop()
	resumed := start(t, c.options)
	if !resumed.Resumed || resumed.Token != c.Token {
		t.Fatal("the same folder gave another cluster")
	}
	l.cluster = resumed
	l.finish()
}

func TestARollingRestartFailsNoOperation(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	l := c.load()
	for _, p := range c.Processes() {
		before := c.handoversBeside(p)
		check(t, p.Terminate(within(t)))
		eventually(t, func() error {
			if log := p.LogTail(); c.handoversBeside(p) == before || strings.Contains(log, "without a full handover") {
				return fmt.Errorf("%s did not hand over its shelf:\n%s", p.Name, log)
			}
			return nil
		})
		check(t, p.Start())
		c.settle()
	}
	l.finish()
}

var handovers = regexp.MustCompile(`(?m)^fletch_handovers_total (\d+)$`)

// handoversBeside counts the leaderships that all other proxies have been handed.
func (c *cluster) handoversBeside(except *dev.Process) (sum int) {
	for _, p := range c.Awake() {
		if p != except {
			count, err := strconv.Atoi(handovers.FindStringSubmatch(send(c.t, c.Token, "GET", p.URL+"/metrics", "").body)[1])
			check(c.t, err)
			sum += count
		}
	}
	return sum
}

func TestAProxyThatWasPausedOrCutOffServesNothingStale(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2, Settings: pulling()})
	p, here, elsewhere := c.Process("osaka-2"), c.at("osaka-2"), c.at("seoul-1")
	put := func(by *client.Client, value int) {
		t.Helper()
		_, err := by.Put(within(t), "k", value)
		check(t, err)
	}

	put(here, 1)
	p.Pause()
	put(elsewhere, 2)
	p.Resume()
	expect(t, here, "k", "2")
	c.settle()

	put(here, 3)
	check(t, c.Isolate(within(t), p))
	put(elsewhere, 4)
	if got := send(t, c.Token, "GET", p.URL+"/v1/objects/k", "", "Fletch-Timeout", "300ms"); got.status < 500 {
		t.Errorf("a proxy that was cut off answered %+v", got)
	}
	check(t, c.Heal(within(t), p))
	expect(t, here, "k", "4")
}

func TestADevClusterThatIsStoppedWhileItIsFoundedResumes(t *testing.T) {
	t.Parallel()
	options := dev.Options{Regions: 3, Proxies: 2, Dir: folder(t), Binary: binary}
	interrupted, err := dev.Launch(options)
	check(t, err)
	interrupted.Stop()
	start(t, options)
}
