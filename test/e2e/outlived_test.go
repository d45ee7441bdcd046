package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

// outlive copies a proxy's disk, and then has it join again empty.
func (c *cluster) outlive(p *dev.Process) {
	c.t.Helper()
	check(c.t, p.CopyData())
	check(c.t, p.Wipe())
	check(c.t, p.Start())
	c.settle()
}

func TestAProxyThatWasWipedReturnsOnACopyFromBeforeThat(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	l, p := c.load(), c.Process("tokyo-1")
	oldKey, err := os.ReadFile(filepath.Join(p.Data, "proxy.key"))
	check(t, err)
	c.outlive(p)
	for range 2 {
		before := c.idOf(p.Name)
		check(t, p.RollBack())
		check(t, p.Start())
		c.settle()
		if after := c.idOf(p.Name); after <= before {
			t.Fatalf("%s went as proxy %d and came back as %d", p.Name, before, after)
		}
		l.progress()
		if kept, _ := os.ReadFile(filepath.Join(p.Data, "outlived", "proxy.key")); !slices.Equal(kept, oldKey) {
			t.Error("the old key was not kept")
		}
		_, err = os.Stat(filepath.Join(p.Data, "outlived", "store", "log"))
		check(t, err)
	}
	before := c.idOf(p.Name)
	p.Kill()
	check(t, p.Start())
	c.settle()
	if after := c.idOf(p.Name); after != before {
		t.Errorf("a restart has turned proxy %d into %d", before, after)
	}
	l.finish()
}

// The copy runs on another machine, which claims the same address.
func TestAnOutlivedDiskPutsOutNoSuccessorThatAnswers(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	p := c.Process("tokyo-1")
	c.outlive(p)
	successor, copied := c.idOf(p.Name), p.Data+".copy"
	argv := append(slices.Clone(p.Argv[1:]), "--data", copied, "--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0")
	for range 2 { // a refusal leaves the folder as it was
		said, err := exec.CommandContext(within(t), p.Argv[0], argv...).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "has replaced it is running") {
			t.Fatalf("the copy ended with %v:\n%s", err, said)
		}
	}
	if now := c.idOf(p.Name); now != successor || !p.Running() {
		t.Errorf("the copy has replaced proxy %d with %d", successor, now)
	}
}

func TestAnOutlivedDiskStaysOutOnceAnOperatorHasRemovedItsName(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 2})
	p := c.Process("tokyo-1")
	c.outlive(p)
	p.Kill()
	eventually(t, func() error {
		_, err := c.at("osaka-1").Remove(within(t), p.Name)
		return err
	})
	check(t, p.RollBack())
	check(t, p.Start())
	if err := p.Wait(within(t)); err == nil || !strings.Contains(err.Error(), "an operator has removed") {
		t.Fatalf("a start on a removed proxy's disk ended with %v", err)
	}
	if _, err := os.Stat(filepath.Join(p.Data, "outlived")); err == nil {
		t.Error("its files were moved")
	}
}
