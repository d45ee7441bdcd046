package figures

import (
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/halden-market/fletch/lab/report"
	plan "github.com/halden-market/fletch/lab/series"
	"github.com/halden-market/fletch/lab/workload"
)

func TestAGoalGoesByTheWorstRun(t *testing.T) {
	stalled := func(name string, proxies int, ms report.Figure) *fstest.MapFile {
		r := run(proxies, 1, 1)
		r.Run.Workload = name
		r.Faults = []report.Fault{{StallMs: 1}, {StallMs: ms}}
		return file(t, r)
	}
	failed := func(name string) *fstest.MapFile { return file(t, report.Report{Run: report.Run{Workload: name}}) }
	text, err := Goals(fstest.MapFS{
		"b/churn-400-1.json": stalled("churn", 400, 900), "a/churn-400-2.json": stalled("churn", 400, 1600),
		"holder-loss-400-1.json": stalled("holder-loss", 400, 900), "holder-loss-400-2.json": failed("holder-loss"),
		"flapping-region-40.json": stalled("flapping-region", 40, 900),
		"peak-400-1.json":         file(t, run(400, 500, 60)), "peak-400-before-1.json": file(t, run(400, 510, 50)),
		"draw-7.json": failed("draw-7"), "a/churn-400-2.log": {Data: []byte("no report")},
	})
	check(t, err)
	for _, want := range []string{
		"| `churn` | longest stall, ms | 1,500 | 1,600 | 900; 1,600 | **missed** |",
		"| 1,500 | endless | 900; **failed** | **missed** |",
		"| 5,000 | 900 | 900 | met, but not at full scale |",
		"| 50.0, the worst before | 60.0 | 60.0 | **missed** |",
		"| 510, the worst before | 500 | 500 | met, with 1 of 3 runs made |",
		"| `gridlock` | longest checkout, ms | 750 |  |  | not run |",
		"**missed**: the disturbed run failed",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in\n%s", want, text)
		}
	}
}

func TestThePlanHasTheRunsOfEveryGoal(t *testing.T) {
	list, err := os.ReadFile("../plans/bad-days.txt")
	check(t, err)
	runs, err := plan.Parse(string(list))
	check(t, err)
	counts := map[string]int{}
	for _, r := range slices.DeleteFunc(runs, func(r plan.Run) bool { return strings.Contains(r.Workload, ":") }) {
		w, err := workload.Read("../../" + r.Workload)
		check(t, err)
		counts[w.Name]++
	}
	for _, g := range goals {
		if counts[g.workload] < runsPerGoal {
			t.Errorf("%s is played %d times", g.workload, counts[g.workload])
		}
	}
}
