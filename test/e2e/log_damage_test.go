package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func newestInLog(t *testing.T, p *dev.Process, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(p.Data, "store", "log", pattern))
	check(t, err)
	return slices.Max(paths)
}

// The control for the next two.
func TestUndamagedProxiesRestartWithTheirWrite(t *testing.T) {
	if !restartsAfter(t, func(*dev.Process) {}) {
		t.Error("a proxy is called corrupt")
	}
}

func TestDeletedLogsAreNoticedOrLoseNoWrite(t *testing.T) {
	restartsAfter(t, func(p *dev.Process) { check(t, os.Remove(newestInLog(t, p, "*.log"))) })
}

func TestDamagedManifestsAreNoticedOrLoseNoWrite(t *testing.T) {
	restartsAfter(t, func(p *dev.Process) {
		check(t, p.Start()) // alone, which only moves its log into a table
		check(t, p.WaitUp(within(t)))
		p.Stop()
		path := newestInLog(t, p, "MANIFEST-*")
		manifest, err := os.ReadFile(path)
		check(t, err)
		manifest[len(manifest)-1] ^= 1
		check(t, os.WriteFile(path, manifest, 0o600))
	})
}

// restartsAfter stops a cluster after a write, and damages all three of its proxies alike. That is beyond the
// bound on old disks, but nothing tells the operator so. Either a proxy refuses to start, or the write is there.
func restartsAfter(t *testing.T, damage func(*dev.Process)) bool {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	all := c.Processes()
	api := c.at(all[0].Name, all[1].Name, all[2].Name)
	for _, value := range []string{"free", "sold"} {
		_, err := api.Put(within(t), "seat", value)
		check(t, err)
		for _, p := range all {
			p.Stop()
		}
		for _, p := range all {
			if value == "sold" {
				damage(p)
			}
		}
		for _, p := range all {
			key, err := os.ReadFile(filepath.Join(p.Data, pki.KeyFile))
			check(t, err)
			check(t, p.Start())
			soon, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			err = p.WaitUp(soon)
			cancel()
			if err != nil && strings.Contains(err.Error(), "corrupt") {
				t.Log(err)
				return false
			}
			if now, _ := os.ReadFile(filepath.Join(p.Data, pki.KeyFile)); !bytes.Equal(now, key) {
				t.Fatalf("without a complaint, %s takes its disk for an empty one, and has erased its keys", p.Name)
			}
		}
		c.settle()
	}
	expect(t, api, "seat", `"sold"`)
	return true
}
