package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
)

var olderReleases = flag.String("older-releases", "", "the `folder` that has COMMIT/fletch for each release")

// older is a cluster of a release from which there is no rolling upgrade.
type older struct {
	*cluster
	own, bridge string // the programs of that release, and of the last one that runs at its version
	writes      int
}

// withEachOlderCluster tests the changelog's steps for a cluster below version 3.
func withEachOlderCluster(t *testing.T, test func(*older)) {
	if *olderReleases == "" {
		t.Skip("`make upgrade` runs this")
	}
	for _, commit := range []string{"1261a67a", "4fe11fcb"} {
		t.Run(commit, func(t *testing.T) {
			o := &older{own: filepath.Join(*olderReleases, commit, "fletch"), bridge: filepath.Join(*olderReleases, "86c36ac3", "fletch")}
			o.cluster = releaseOf(t, o.own).found(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
			o.expectServiceAt(o.Processes()...)
			test(o)
		})
	}
}

func TestAnOlderClusterIsStoppedAndStartsOnThisRelease(t *testing.T) {
	withEachOlderCluster(t, func(o *older) {
		all := o.Processes()
		for _, p := range all {
			check(o.t, p.Terminate(within(o.t)))
		}
		for _, p := range all {
			p.Argv[0] = binary
			check(o.t, p.Start())
		}
		o.settle()
		o.expectServiceAt(all...)
		o.expectVersion(format.Oldest)

		o.t.Log("its own release no longer starts, and harms nothing")
		o.expectRefusal(o.own, all[0], "the program is too old")
		o.restart(binary, all[0])
		o.expectServiceAt(all...)
	})
}

func TestAnOlderClusterRefusesARollingUpgradeAndGoesByWayOfTheLastRelease(t *testing.T) {
	withEachOlderCluster(t, func(o *older) {
		all := o.Processes()
		const remedy = "run release 86c36ac3 on all of them"
		o.expectRefusal(binary, all[0], remedy)
		o.expectServiceAt(all[1:]...)
		o.expectRefusal(o.own, all[0], "the program is too old")
		o.restart(o.bridge, all...)

		o.t.Log("the last release is not enough, until the version has risen")
		o.expectRefusal(binary, all[1], remedy)
		o.expectServiceAt(all[0], all[2])
		o.restart(o.bridge, all[1])
		eventually(o.t, func() error {
			_, err := o.at(all[0].Name).RaiseVersion(within(o.t), int(format.Oldest))
			return err
		})
		o.expectVersion(format.Oldest)
		o.restart(binary, all...)
		o.expectServiceAt(all...)
	})
}

// expectServiceAt reads the last write at each of some proxies, and makes the next.
func (o *older) expectServiceAt(proxies ...*dev.Process) {
	o.t.Helper()
	for _, p := range proxies {
		if o.writes > 0 {
			expect(o.t, o.at(p.Name), "count", fmt.Sprint(o.writes))
		}
		o.writes++
		_, err := o.at(p.Name).Put(within(o.t), "count", o.writes)
		check(o.t, err)
	}
}

func (o *older) expectVersion(want format.Version) {
	o.t.Helper()
	for _, p := range o.Processes() {
		eventually(o.t, func() error { return o.says(p, "/metrics", fmt.Sprintf("\nfletch_cluster_version %d\n", want)) })
	}
}

func (o *older) restart(program string, proxies ...*dev.Process) {
	o.t.Helper()
	for _, p := range proxies {
		o.replace(program, p)
		o.settle()
	}
}

func (o *older) expectRefusal(program string, p *dev.Process, saying string) {
	o.t.Helper()
	o.replace(program, p)
	if err := p.Wait(within(o.t)); err == nil || !strings.Contains(err.Error(), saying) {
		o.t.Fatalf("%s should exit with %q, and gave: %v", p.Name, saying, err)
	}
}

// replace begins a new log too, since a process's error quotes that.
func (o *older) replace(program string, p *dev.Process) {
	o.t.Helper()
	if p.Running() {
		check(o.t, p.Terminate(within(o.t)))
	}
	check(o.t, os.Remove(p.Log))
	p.Argv[0] = program
	check(o.t, p.Start())
}
