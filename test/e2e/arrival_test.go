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
	lab, file := filepath.Join(filepath.Dir(binary), "crowd-lab"), filepath.Join(t.TempDir(), "crowd.json")
	for _, argv := range [][]string{
		{"go", "build", "-C", "../../lab", "-o", lab, "./cmd/fletch-lab"},
		{lab, "crowd", "--shoppers", "1000", "--failover", "--rate", "50", "--blocks", "4", "--report", file},
	} {
		if output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", argv, err, output)
		}
	}
	var r crowd.Report
	text, err := os.ReadFile(file)
	check(t, errors.Join(err, json.Unmarshal(text, &r)))
	if r.Arrival.Admitted != 1000 || r.Quiet.Checkouts.Count == 0 {
		t.Errorf("the report is %s", text)
	}
}
