package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
)

var lastRelease = flag.String("release", "", "the `program` of the last release, for the tests that upgrade from it")

func needsRelease(t *testing.T) release {
	if *lastRelease == "" {
		t.Skip("`make upgrade` runs this")
	}
	return releaseOf(t, *lastRelease)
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

// found has a release's own `fletch dev` create a cluster, so that no other code has written to its folders, and resumes that.
func (r release) found(t *testing.T, options dev.Options, flags ...string) *cluster {
	t.Helper()
	options.Dir, options.Binary = folder(t), r.program
	line := fmt.Sprintf("dev --regions %d --proxies %d --port %d --dir %s", options.Regions, options.Proxies, options.FirstPort, options.Dir)
	founder := exec.CommandContext(within(t), r.program, append(strings.Fields(line), flags...)...)
	founder.Stderr, founder.SysProcAttr = os.Stderr, dev.Tether()
	check(t, founder.Start())
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(options.Dir, "cluster.json"))
		return err
	})
	check(t, errors.Join(founder.Process.Signal(os.Interrupt), founder.Wait()))
	return start(t, options)
}

// upgrade is a cluster under load, and its operator's two releases.
type upgrade struct {
	*load
	old, new release
}

func TestUpgradeUnderLoadAndBackFailsNoOperation(t *testing.T) {
	u := &upgrade{old: needsRelease(t), new: releaseOf(t, binary)}
	u.play(t, func() {})
}

func TestTheLastReleasesClusterTakesARestoreOnceItIsRaised(t *testing.T) {
	old, current := needsRelease(t), releaseOf(t, binary)
	c := old.found(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	admin := c.admin()
	for _, p := range c.Processes() {
		check(t, p.Terminate(within(t)))
		p.Argv[0] = current.program
		check(t, p.Start())
		c.settle()
	}
	eventually(t, func() error { // the cluster may have settled by a report from before the last restart
		if status := admin.types("status", 0, ""); !strings.Contains(status, fmt.Sprint("Every proxy supports version ", current.Newest)) {
			return errors.New(status)
		}
		return nil
	})
	admin.types(fmt.Sprint("raise-version ", current.Newest), 0, fmt.Sprintf("The cluster is at version %d.", current.Newest))
	admin.types("restore "+writeFile(t, "items.jsonl", `{"key":"seat","value":"sold"}`), 0, "are restored")
	admin.types("get seat", 0, `"sold"`)
	admin.types("put seat 1", 0, "")
}

// play follows docs/operations.md, with faults on the way. It calls atTheEnd while the upgraded cluster still runs.
func (u *upgrade) play(t *testing.T, atTheEnd func()) {
	if u.new.Newest <= u.old.Newest {
		t.Fatalf("the releases have the versions %d and %d", u.old.Newest, u.new.Newest)
	}
	c := u.old.found(t, dev.Options{Regions: 3, Proxies: 3})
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
	lastBackup := filepath.Join(t.TempDir(), "last")
	u.types(u.new, "backup "+lastBackup, 0, "")
	u.types(u.new, "status", 0, fmt.Sprint("Every proxy supports version ", u.new.Newest))

	t.Log("the version rises, but not while a proxy is down")
	p := all[7]
	check(t, p.CopyData())
	check(t, p.Terminate(within(t)))
	eventually(t, func() error { return u.says("not heard: " + p.Name) })
	u.types(u.new, raise, 1, "start or remove them first: "+p.Name)
	u.startWith(u.new.program, p)
	u.types(u.old, "status", 0, fmt.Sprint("raise-version ", u.old.Newest+1))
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

	u.expectNothingUnreadable()
	atTheEnd()
	c.Stop()

	t.Log("the old release's backup is restored by the new one, and the backup from before the rise by the old one")
	u.restore(u.new, oldBackup)
	u.restore(u.old, lastBackup)
}

var unreadable = regexp.MustCompile(`(?m)^.*(wire: |msgp: |malformed frame).*$`)

// expectNothingUnreadable finds a frame or a message that was used too early. That only ends a link, so no client need notice.
func (u *upgrade) expectNothingUnreadable() {
	for _, p := range u.Processes() {
		for _, path := range u.logs(p) {
			log, err := os.ReadFile(path)
			check(u.t, err)
			if line := unreadable.Find(log); line != nil {
				u.t.Errorf("%s was sent what it cannot read: %s", p.Name, line)
			}
		}
	}
}

// restore fills a new cluster of a release, and finds in it a moment of the load: its counts add up to its total.
func (u *upgrade) restore(r release, backup string) {
	u.cluster = r.found(u.t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	defer u.Stop()
	u.types(r, "restore "+backup, 0, "restored")
	var sum int64
	for _, w := range u.workers {
		count, err := strconv.ParseInt(u.types(r, "get "+w.key, 0, ""), 10, 64)
		check(u.t, err)
		sum += count
	}
	if got := u.types(r, "get "+total, 0, ""); got != fmt.Sprint(sum) {
		u.t.Errorf("the restored counts add up to %d, and their total is %s", sum, got)
	}
}

// roll restarts proxies by the three steps of docs/operations.md.
func (u *upgrade) roll(to release, proxies ...*dev.Process) {
	u.t.Helper()
	for _, p := range proxies {
		operator := u.terminal(p.Name, u.Token)
		operator.program = p.Argv[0]
		operator.types("safe-to-stop", 0, "")
		check(u.t, p.Terminate(within(u.t)))
		p.Argv[0] = to.program
		check(u.t, p.Start())
		eventually(u.t, func() error { return u.isWhole(to, p) })
		u.progress()
	}
}

// isWhole asks a proxy for the words that the operator waits for.
func (u *upgrade) isWhole(r release, p *dev.Process) error {
	status := exec.CommandContext(within(u.t), r.program, "status")
	status.Env = append(os.Environ(), u.terminal(p.Name, u.Token).env...)
	output, err := status.CombinedOutput()
	if err != nil || !strings.HasSuffix(string(output), "Every shelf has its holder and all its voters.\n") {
		return fmt.Errorf("the status at %s is (%v):\n%s", p.Name, err, output)
	}
	return nil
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
