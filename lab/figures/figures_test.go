package figures

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"encoding/xml"
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/capacity"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/summary"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestThePageIsUpToDate(t *testing.T) {
	repository := os.DirFS("../..")
	made, err := Make(repository)
	check(t, err)
	committed, err := fs.Glob(repository, PlotsPath+"/*")
	check(t, err)
	for name := range made {
		committed = append(committed, name)
	}
	for _, name := range committed {
		if text, _ := fs.ReadFile(repository, name); !bytes.Equal(text, made[name]) {
			t.Fatalf("%s is out of date: run `make figures`", name)
		}
	}
}

func run(proxies int, cpu, p99 report.Figure) *report.Report {
	return &report.Report{OK: true, Run: report.Run{Workload: "peak", Regions: 10, Proxies: proxies / 10}, Phases: []report.Phase{{
		CPUUsPerOp: cpu, Classes: map[string]report.Class{"regional_checkout": {Count: 1, P99Ms: p99}},
	}}}
}

func file(t *testing.T, content any) *fstest.MapFile {
	data, err := json.Marshal(content)
	check(t, err)
	return &fstest.MapFile{Data: data}
}

func packed(t *testing.T, f *fstest.MapFile) *fstest.MapFile {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write(f.Data)
	check(t, err)
	check(t, w.Close())
	return &fstest.MapFile{Data: out.Bytes()}
}

// expectMade fills in the real template from some reports.
func expectMade(t *testing.T, reports fstest.MapFS, wanted map[string][]string) map[string][]byte {
	t.Helper()
	prose, err := os.ReadFile("../../" + TemplatePath)
	check(t, err)
	reports[TemplatePath] = &fstest.MapFile{Data: prose}
	made, err := Make(reports)
	check(t, err)
	for name, parts := range wanted {
		for _, want := range parts {
			if !strings.Contains(string(made[name]), want) {
				t.Errorf("%s lacks %q:\n%s", name, want, made[name])
			}
		}
	}
	return made
}

// played has a bad phase and then a calm one.
func played(p99 report.Figure, args ...string) *report.Report {
	r := run(400, 1, 1)
	r.Run.Commit = "new"
	r.Run.Args = append([]string{"node"}, args...)
	r.Phases = []report.Phase{
		{Seconds: 3, CheckoutP99Ms: p99, Timeline: report.Timeline{CheckoutP99Ms: []report.Figure{200, p99, 200}}},
		{Seconds: 2, CheckoutP99Ms: 200, StolenShare: report.Spread{Median: 0.07, Max: 0.4}},
	}
	r.Faults = []report.Fault{{Do: "kill", Aim: "random:10%", AtMs: 1000, StallMs: p99}}
	return r
}

func TestThePageHasTheWorstOfEveryRun(t *testing.T) {
	failed := played(300)
	failed.OK = false
	failed.Phases[1].Unanswered = 3000
	collapsed := played(report.Never())
	collapsed.Faults[0].AtMs = 15_000
	simulated := played(111, "--scale=0.1")
	simulated.Run.Simulated = true
	made := expectMade(t, fstest.MapFS{
		"reports/holder-loss-400-1.json":  file(t, played(900, "--tls=false")),
		"reports/churn-400-1.json":        file(t, played(700)),
		"reports/churn-400-2.json.gz":     packed(t, file(t, played(1600))),
		"reports/churn-400-before-1.json": file(t, played(8888)),
		"reports/churn-40.json":           file(t, simulated),
		"reports/record-sale-400-1.json":  file(t, played(700)),
		"reports/record-sale-400-2.json":  file(t, played(1600)),
		"reports/brownout-400-1.json":     file(t, played(700)),
		"reports/brownout-400-2.json":     file(t, failed),
		"reports/brownout-400-3.json":     file(t, report.Report{Run: report.Run{Commit: "new"}, Phases: []report.Phase{}}),
		"reports/stutter-400-1.json":      file(t, collapsed),
		"reports/peak-400-1.json":         file(t, played(250)),
		"reports/notes.txt":               {Data: []byte("a summary")},
	}, map[string][]string{
		PagePath: {
			"| churn-400 | 1,600 | 200 | 0 | 7; 40 | **Missed:** longest stall, ms: **1,600**, goal 1,500 | [run 1](../reports/churn-400-1.json), ",
			"paused | failed (700; 300; none) | failed (200; 200; none) | failed (0; 3,000; none) | 7; 40 | **Missed:** ",
			"[run 3](../reports/brownout-400-3.json) (**failed**); new, 5 s |",
			"stutter-400-1.json) (**collapsed 14 s before its first fault**);",
			"| holder-loss-400 | 900 | 200 | 0 | 7; 40 | Met: longest stall, ms: 900, goal 1,500 | ", "; new, 5 s, without TLS |",
			"without faults, ms: 200, goal 500<br>checkout p99 in a phase with faults, ms: 1,600, goal 3,000",
			"| churn-400-before | 8,888 |", "**simulated**, --scale 0.1 |", "| 200 ms | 250 ms |", "[notes](../reports/notes.txt)",
		},
		PlotsPath + "/brownout-400.svg":    {">brownout-400-2, commit new<"},
		PlotsPath + "/record-sale-400.svg": {">record-sale-400-2, commit new<", ">all checkouts<", ">10% of all proxies killed<", `<path d="M348 44V256"`},
	})
	check(t, xml.Unmarshal(made[PlotsPath+"/record-sale-400.svg"], new(struct{})))
}

func TestAPeerThatWinsIsBoldAndAWrongSystemHasNoSpeed(t *testing.T) {
	wrong := run(40, 777, 1)
	wrong.OK = false
	round := func(ours, rivals report.Figure, third *report.Report) *fstest.MapFile {
		return file(t, baselines.Compare([]baselines.Entry{
			{System: baselines.Fletch, Report: run(40, ours, 1)}, {System: "rival", Report: run(40, rivals, 1)},
			{System: "slow", Report: run(40, 900, 1)}, {System: "wrong", Report: third}, {System: "absent", Error: "not installed"},
		}))
	}
	expectMade(t, fstest.MapFS{
		"reports/peak-10x4-1.json": round(100, 150, run(40, 1, 1)),
		"reports/peak-10x4-2.json": round(200, 120, wrong),
		"reports/capacity-1.json":  file(t, capacity.Result{Saturated: capacity.Step{OpsPerCoreS: 5000}, Check: played(1), Doubts: []string{"late"}}),
		"reports/capacity-2.json":  file(t, capacity.Result{Saturated: capacity.Step{OpsPerCoreS: 777}, Check: wrong}),
	}, map[string][]string{PagePath: {
		"µs an operation | 100–200 | **120–150** | 900 | failed | failed |", "capacity-1.json) | 5,000 | new; late |", "capacity-2.json) | **failed** |",
	}})
}

func TestSummariesShowEachSystemsWorstRunAndWhatWasNotChecked(t *testing.T) {
	row := func(name, system string, verdict summary.Verdict, rate, stolen report.Figure) summary.Row {
		return summary.Row{Name: name, System: system, Verdict: verdict, Figures: map[summary.Column]report.Figure{summary.Saturated: rate, summary.Stolen: stolen}}
	}
	var text bytes.Buffer
	check(t, summary.Write(&text, []summary.Row{
		row("trial-1", baselines.Fletch, summary.OK, 900, 0), row("trial-2", baselines.Fletch, summary.OK, 500, 15),
		row("trial-1", "rival", summary.Unchecked, 600, 1), row("trial-1", "wrong", summary.Failed, 999, 0),
	}))
	expectMade(t, fstest.MapFS{"reports/series.csv": {Data: text.Bytes()}, "reports/seats.csv": {Data: []byte("seat\n1\n")}}, map[string][]string{PagePath: {
		"(../reports/series.csv)) | fletch | rival | wrong |", "| Operations a second | 500–900 | **600** (not checked) | failed |",
		"Stolen, % | 0–15 | 1 | failed |", "[seats](../reports/seats.csv)",
	}})
}
