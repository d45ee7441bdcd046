package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"fletchaudit/check"
	"fletchaudit/record"
)

// TestShortAudit audits the Fletch of this checkout, in a cluster small enough for two cores.
func TestShortAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts real proxies")
	}
	fletch := filepath.Join(t.TempDir(), "fletch")
	if out, err := exec.Command("go", "build", "-C", "..", "-o", fletch, "./cmd/fletch").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for placement, faults := range map[string]string{"adaptive": "old-disk,isolate", "pull": "pause,kill-all"} {
		t.Run(placement, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "run")
			args := []string{"-fletch", fletch, "-dir", dir, "-rate", "200", "-faults", faults,
				"--", "--regions", "5", "--proxies", "2", "--placement", placement}
			if _, err := onOneMachine(t.Context(), args); err != nil {
				t.Fatal(err)
			}
			rec, err := record.Load(filepath.Join(dir, "record.json.gz"))
			if err != nil {
				t.Fatal(err)
			}
			verdict := check.Record(rec)
			if !verdict.OK() || verdict.Counts["seats sold"] == 0 || verdict.Counts["repeated answers compared"] == 0 {
				t.Fatal(verdict)
			}
			forgetOneSale(t, rec)
		})
	}
}

// forgetOneSale shows that one wrong answer is found among thousands of real ones.
func forgetOneSale(t *testing.T, rec *record.Record) {
	sale := slices.IndexFunc(rec.Ops, func(op *record.Op) bool {
		return op.Name == "shop.checkout" && op.Answer() != nil && op.Answer().Outcome == record.OK
	})
	rec.Ops[sale].Attempts = []record.Attempt{{Outcome: record.Refused}}
	if check.Record(rec).OK() {
		t.Error("a refused checkout took a seat, and the checker missed it")
	}
}
