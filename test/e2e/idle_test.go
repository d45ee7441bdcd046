package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/halden-market/fletch/lab/idle"
)

func TestTheLabWeighsIdleConnections(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "idle.json")
	lab := exec.CommandContext(t.Context(), labBinary(t), "idle", "--connections", "1000", "--rate", "20", "--for", "1s", "--report", file)
	if output, err := lab.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", lab, err, output)
	}
	var r idle.Report
	text, err := os.ReadFile(file)
	check(t, errors.Join(err, json.Unmarshal(text, &r)))
	// A connection that kept its buffers and its stack would weigh about 30 KiB.
	if r.With.Count != 20 || r.LiveBytes < 2<<10 || r.LiveBytes > 16<<10 {
		t.Errorf("the report is %s", text)
	}
}
