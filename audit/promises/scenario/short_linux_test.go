package scenario

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"promisecheck/rig"
)

func faultNamed(name string) fault {
	all := slices.Concat(faultsOfProcesses, faultsOfDisks)
	return all[slices.IndexFunc(all, func(f fault) bool { return f.name == name })]
}

// TestShortAudit audits the Fletch of this checkout, in a cluster small enough for two cores. It does not time failovers.
func TestShortAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts real proxies")
	}
	fletch := filepath.Join(t.TempDir(), "fletch")
	if out, err := exec.Command("go", "build", "-C", "../../..", "-o", fletch, "./cmd/fletch").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	go rig.Machine.Watch(filepath.Dir(fletch))
	cut := fault{"cut", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		defer c.Cut(p)()
		c.run.sleep(6 * time.Second)
	}}
	pause := fault{"pause", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		p.Pause()
		defer p.Resume()
		c.run.sleep(5 * time.Second)
	}}
	for placement, faults := range map[string][]fault{"adaptive": {faultNamed("old disk"), cut}, "pull": {pause, faultNamed("kill all")}} {
		t.Run(placement, func(t *testing.T) {
			config := Config{Fletch: fletch, Work: t.TempDir(), Out: t.TempDir(), Rounds: 1, Log: func(_, text string) { t.Log(text) }}
			short := Scenario{Play: underLoad(size(5, 2, "--placement", placement), 200, faults)}
			result, unfinished := Play(t.Context(), short, config, placement)
			if unfinished != "" {
				t.Error("no verdict:", unfinished)
			}
			rows := result.Rows()
			for _, id := range result.Broken() {
				if !slices.Contains(aboutTime, id) {
					t.Errorf("%s is broken: %v", id, rows[id].Examples)
				}
			}
			for id := range strings.FieldsSeq(always) {
				if rows[id].Checks == 0 {
					t.Errorf("%s was not checked", id)
				}
			}
		})
	}
}
