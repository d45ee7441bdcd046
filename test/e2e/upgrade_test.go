package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
)

var (
	upgrades    = flag.Bool("upgrade", false, "run the tests that build other releases, which take minutes")
	upgradeFrom = flag.String("upgrade-from", "", "the `program` of an earlier release, to upgrade from in place of this one")
)

func needsFlag(t *testing.T) {
	if !*upgrades {
		t.Skip("`make upgrade` runs this")
	}
}

// release is a fletch program.
type release struct {
	program string
	Newest  format.Version `json:"newest_cluster_version"`
}

func releaseOf(t *testing.T, program string) release {
	t.Helper()
	r := release{program: program}
	output, err := exec.CommandContext(within(t), program, "version", "--json").Output()
	check(t, err)
	check(t, json.Unmarshal(output, &r))
	return r
}

// upgrade is a cluster under load, and its operator's two releases.
type upgrade struct {
	*load
	old, new release
}

func TestUpgradeUnderLoadAndBackFailsNoOperation(t *testing.T) {
	needsFlag(t)
	u := &upgrade{}
	if *upgradeFrom == "" {
		u.old, u.new = releaseOf(t, binary), releaseOf(t, newTree(t, nextRelease...).build(t))
	} else {
		u.old, u.new = releaseOf(t, *upgradeFrom), releaseOf(t, binary)
	}
	if u.new.Newest <= u.old.Newest {
		t.Fatalf("the releases have the versions %d and %d", u.old.Newest, u.new.Newest)
	}
	c := start(t, dev.Options{Regions: 3, Proxies: 3, Binary: u.old.program, ClusterVersion: u.old.Newest})
	u.load = c.load()
	payments, all := c.ledger(), c.Processes()
	raise := fmt.Sprint("raise-version ", u.new.Newest)

	t.Log("half of the proxies are upgraded; one of each release crashes, and one of each starts empty")
	u.roll(u.new, all[0], all[2], all[4], all[6], all[8])
	u.types(u.new, "status", 0, "5 of 9 proxies support version")
	u.types(u.new, raise, 1, "cannot follow")
	for _, p := range all[:2] {
		p.Kill()
		u.progress()
		u.startWith(p.Argv[0], p)
	}
	for _, p := range all[4:6] {
		check(t, p.Wipe())
		u.startWith(p.Argv[0], p)
	}
	oldBackup := filepath.Join(t.TempDir(), "old")
	u.types(u.old, "backup "+oldBackup, 0, "")

	t.Log("all are upgraded, all go back, and all are upgraded again")
	u.roll(u.new, all[1], all[3], all[5], all[7])
	u.roll(u.old, all...)
	u.roll(u.new, all...)

	t.Log("the version rises, but not while a proxy is down")
	p := all[7]
	check(t, p.CopyData())
	check(t, p.Terminate(within(t)))
	eventually(t, func() error { return u.says("not heard: " + p.Name) })
	u.types(u.new, raise, 1, "start or remove them first: "+p.Name)
	u.startWith(u.new.program, p)
	u.types(u.old, "status", 0, raise)
	u.types(u.new, raise, 0, fmt.Sprintf("The cluster is at version %d.", u.new.Newest))
	u.progress()

	t.Log("the old release is refused: on the proxy's disk, on an older copy of that, and on an empty one")
	u.types(u.old, "backup "+filepath.Join(t.TempDir(), "refused"), 1, "too old")
	for _, disk := range []func() error{func() error { return p.Terminate(within(t)) }, p.RollBack, p.Wipe} {
		check(t, disk())
		u.expectExit(u.old.program, p, "the program is too old")
		u.startWith(u.new.program, p)
	}

	t.Log("every proxy restarts from a disk of the new formats")
	u.roll(u.new, all...)
	payments.finish()
	u.finish()

	if *upgradeFrom == "" {
		t.Log("old code that claims the new version can read neither the disk nor the wire")
		u.proveThatFormatsDiffer(all[0])
	}
	c.Stop()

	t.Log("the old release's backup is restored by the new one")
	u.cluster = start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, Binary: u.new.program, ClusterVersion: u.old.Newest})
	u.types(u.new, raise, 0, "")
	u.types(u.new, "restore "+oldBackup, 0, "restored")
	u.types(u.new, "get "+total, 0, "")
}

// roll restarts proxies as docs/operations.md says.
func (u *upgrade) roll(to release, proxies ...*dev.Process) {
	u.t.Helper()
	for _, p := range proxies {
		check(u.t, p.Terminate(within(u.t)))
		u.startWith(to.program, p)
	}
}

func (u *upgrade) startWith(program string, p *dev.Process) {
	u.t.Helper()
	p.Argv[0] = program
	check(u.t, p.Start())
	u.settle()
	u.progress()
}

func (u *upgrade) expectExit(program string, p *dev.Process, saying string) {
	u.t.Helper()
	check(u.t, os.Rename(p.Log, fmt.Sprintf("%s.%d.log", p.Log, len(u.logs(p)))))
	p.Argv[0] = program
	check(u.t, p.Start())
	if err := p.Wait(within(u.t)); err == nil || !strings.Contains(err.Error(), saying) {
		u.t.Fatalf("%s should exit with %q, and gave: %v", p.Name, saying, err)
	}
}

func (u *upgrade) logs(p *dev.Process) []string {
	paths, _ := filepath.Glob(p.Log + "*")
	return paths
}

func (u *upgrade) types(r release, line string, code int, says string) string {
	u.t.Helper()
	admin := u.admin()
	admin.program = r.program
	return admin.types(line, code, says)
}

func (u *upgrade) says(text string) error {
	if status := u.types(u.new, "status", 0, ""); !strings.Contains(status, text) {
		return fmt.Errorf("the status lacks %q:\n%s", text, status)
	}
	return nil
}

// proveThatFormatsDiffer is the control. Without it, the two releases might differ only in a number.
func (u *upgrade) proveThatFormatsDiffer(p *dev.Process) {
	impostor := newTree(u.t, nextVersion).build(u.t)
	check(u.t, p.Terminate(within(u.t)))
	u.expectExit(impostor, p, "msgp: wanted array of size")
	check(u.t, p.Wipe())
	check(u.t, p.Start())
	eventually(u.t, func() error {
		if log := p.LogTail(); !strings.Contains(log, "wire: decoding") {
			return fmt.Errorf("%s says:\n%s", p.Name, log)
		}
		return nil
	})
}
