package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/halden-market/fletch/lab/crowd"
)

func TestTheShoppersOfADeadProxyAllGetInAtAnother(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "crowd.json")
	lab := exec.CommandContext(t.Context(), labBinary(t), "crowd", "--shoppers", "1000", "--failover", "--rate", "50", "--blocks", "4", "--report", file)
	if output, err := lab.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", lab, err, output)
	}
	var r crowd.Report
	text, err := os.ReadFile(file)
	check(t, errors.Join(err, json.Unmarshal(text, &r)))
	if r.Arrival.Admitted != 1000 || r.Quiet.Checkouts.Count == 0 {
		t.Errorf("the report is %s", text)
	}
}
