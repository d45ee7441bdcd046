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
	lab, file := filepath.Join(filepath.Dir(binary), "idle-lab"), filepath.Join(t.TempDir(), "idle.json")
	for _, argv := range [][]string{
		{"go", "build", "-C", "../../lab", "-o", lab, "./cmd/fletch-lab"},
		{lab, "idle", "--connections", "1000", "--rate", "20", "--for", "1s", "--report", file},
	} {
		if output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", argv, err, output)
		}
	}
	var r idle.Report
	text, err := os.ReadFile(file)
	check(t, errors.Join(err, json.Unmarshal(text, &r)))
	// A connection that kept its buffers and its stack would weigh about 30 KiB.
	if r.With.Count != 20 || r.LiveBytes < 2<<10 || r.LiveBytes > 16<<10 {
		t.Errorf("the report is %s", text)
	}
}
