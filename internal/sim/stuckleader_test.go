package sim

import (
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

// Any change to the core may make this another seed in effect. So its passing proves no fix, until a story shows the cause.
func TestAHolderWhoseDiskIsStuckHandsOverWhileProxiesLeave(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	if knownbug.MayFail(t, 373, `unfinished after the faults`) {
		return
	}
	if result := Run(Draw(571961045395)); result.Err != nil {
		t.Error(result.Err)
	}
}
