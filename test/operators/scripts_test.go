//go:build root

package operators_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// TestScripts runs the demanding case of each script, four at a time and the longest first. frozen_holder.py is left out, since it needs a recent CRIU.
func TestScripts(t *testing.T) {
	program, err := filepath.Abs("../../bin/fletch")
	if err != nil {
		t.Fatal(err)
	}
	// Parallel subtests start in no order, and a long one that starts last would add minutes.
	var running sync.WaitGroup
	places := make(chan struct{}, 4)
	for _, c := range []struct{ name, command string }{
		{"memory at a start", "memory_at_start.py"},
		{"a slow rebuild", "slow_rebuild.py"},
		{"an ID after a recovery", "id_runs_twice.py 120"},
		{"network faults of a proxy", "network_faults.py hole:10 deaf:10 mute:10 loss:10 large-in:10 jumbo-in:10 jumbo-out:10"},
		{"memory at a start with one shelf", "memory_at_start.py 1024 0.95 one-shelf half"},
		{"network faults of a region", "network_faults.py region-hole:10 region-deaf:10 region-loss:10 region-large:10 two-regions:10"},
		{"network faults of all", "network_faults.py all-hole:10 all-loss:10 move:10 restart-moved:10 restart-swapped:10"},
		{"a leave on Kubernetes", "leave_on_kubernetes.py"},
		{"old machines return", "old_machines_return.py"},
		{"a closed peer port", "undialable_proxy.py firewall"},
		{"a misspelt address", "undialable_proxy.py address"},
		{"a dead name server", "dead_name_server.py"},
		{"the removal of a needed voter", "remove_stranded_voter.py"},
	} {
		places <- struct{}{}
		running.Go(func() {
			defer func() { <-places }()
			var output []byte
			if !t.Run(c.name, func(t *testing.T) { output = run(t, program, c.command) }) {
				// Once more beside the verdict, which comes minutes later, and is all that a shortened log keeps.
				t.Cleanup(func() { t.Logf("%s failed:\n%s", c.command, output) })
			}
		})
	}
	running.Wait()
}

func run(t *testing.T, program, command string) []byte {
	script := exec.CommandContext(t.Context(), "python3", strings.Fields(command)...)
	script.Env = append(os.Environ(), "FLETCH_BIN="+program, "PYTHONDONTWRITEBYTECODE=1")
	script.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // on which it stops its proxies
	script.WaitDelay = 10 * time.Second
	output, err := script.CombinedOutput()
	t.Logf("%s:\n%s", command, output)
	if err != nil {
		t.Error(err)
	}
	return output
}
