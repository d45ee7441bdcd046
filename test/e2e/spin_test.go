//go:build slow

package e2e

import (
	"os/exec"
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

// It has only been seen to fail where the 15 proxies share five cores.
func TestEndlessCallsAtEveryProxyLeaveTimeForOthers(t *testing.T) {
	if knownbug.MayFail(t, 780, `the p99 of the neighbour's \w+ operations went from`) {
		return
	}
	output, err := exec.CommandContext(t.Context(), labBinary(t),
		"attack", "spin-everywhere", "--for", "8s", "--fletch", binary, "--dir", t.TempDir()).CombinedOutput()
	if err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}
