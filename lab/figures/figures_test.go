package figures

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"encoding/xml"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/report"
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
		if !strings.HasPrefix(name, path.Dir(AppendixPath)+"/") {
			committed = append(committed, name)
		}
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

func TestTheSummaryHasTheWorstOfTheNewestRuns(t *testing.T) {
	// Each run has a bad phase and then a calm one.
	played := func(day int, commit string, p99 report.Figure, args ...string) *report.Report {
		r := run(400, 1, 1)
		r.Run.Started = time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC)
		r.Run.Commit = commit
		r.Run.Args = append([]string{"node"}, args...)
		r.Phases = []report.Phase{
			{Seconds: 3, CheckoutP99Ms: p99, Timeline: report.Timeline{CheckoutP99Ms: []report.Figure{200, p99, 200}}},
			{Seconds: 2, CheckoutP99Ms: 200},
		}
		r.Faults = []report.Fault{{Do: "kill", Aim: "random:10%", AtMs: 1000, StallMs: p99}}
		return r
	}
	failed := played(2, "new", 300)
	failed.OK = false
	failed.Phases[1].Unanswered = 3000
	collapsed := played(2, "new", report.Never())
	collapsed.Faults[0].AtMs = 15_000
	simulated := played(9, "sim", 111)
	simulated.Run.Simulated = true
	made, err := Make(fstest.MapFS{
		AppendixTemplatePath: {Data: []byte("All")},
		TemplatePath: {Data: []byte(`{{.Row "churn-400" "Churn"}} {{.Row "holder-loss-400" "Loss"}} {{.Plot "churn-400" "Churn"}}` +
			`{{.Row "region-loss-400" "Region"}} {{.Plot "region-loss-400" "Region"}} {{.Row "stutter-400" "Stutter"}} Also {{.Unquoted}}.`)},
		"reports/z-old/churn-400-1.json":       file(t, played(1, "old", 9999)),
		"reports/z-old/holder-loss-400-1.json": file(t, played(1, "old", 900, "--tls=false")),
		"reports/new/churn-400-1.json":         file(t, played(2, "new", 700)),
		"reports/new/churn-400-2.json":         file(t, played(2, "new", 1600)),
		"reports/new/region-loss-400-1.json":   file(t, played(2, "new", 700)),
		"reports/new/region-loss-400-2.json":   file(t, failed),
		"reports/new/region-loss-400-3.json":   file(t, report.Report{Run: report.Run{Commit: "new"}, Phases: []report.Phase{}}),
		"reports/new/stutter-400-1.json":       file(t, collapsed),
		"reports/new/churn-400-before-1.json":  file(t, played(2, "old", 8888)),
		"reports/a-sim/churn-400-1.json":       file(t, simulated),
	})
	check(t, err)
	for name, wanted := range map[string][]string{
		PagePath: {
			"| Churn | 1,600 | 200 | 0 | **Missed:** longest stall, ms: **1,600**, goal 1,500 | new [run 1](../reports/new/churn-400-1.json), ",
			"| Region | failed (700; 300; none) | failed (200; 200; none) | failed (0; 3,000; none) | **Missed:** longest stall, ms: **failed (700; 300; none)**, goal 5,000 |",
			"[run 3](../reports/new/region-loss-400-3.json) (**failed**); new, 5 s |",
			"stutter-400-1.json) (**collapsed 14 s before its first fault**);",
			"| Loss | 900 | 200 | 0 | Met at old: longest stall, ms: 900, goal 1,500 | z-old ", "; old, 5 s, without TLS |",
			"Also [churn-400-before-1](../reports/new/churn-400-before-1.json).",
		},
		PlotsPath + "/newest-region-loss-400.svg": {">new/region-loss-400-2, commit new<"},
		PlotsPath + "/newest-churn-400.svg":       {">new/churn-400-2, commit new<", ">all checkouts<", ">10% of all proxies killed<", `<path d="M348 44V256"`},
	} {
		for _, want := range wanted {
			if !strings.Contains(string(made[name]), want) {
				t.Errorf("%s lacks %q:\n%s", name, want, made[name])
			}
		}
	}
}

func TestEveryReportShowsAndAWrongOneHasNoSpeed(t *testing.T) {
	wrong := run(100, 777, 888)
	wrong.OK = false
	wrong.Violations = []string{"a seat was sold twice"}
	made, err := Make(fstest.MapFS{
		TemplatePath:                           {Data: []byte("Title")},
		AppendixTemplatePath:                   {Data: []byte(`{{.Scaling "m" "peak"}}{{.Show "m"}} Quoted: {{(.Run "m/peak-40").Last.CPUUsPerOp}}`)},
		"reports/m/README.md":                  {Data: []byte("# Title\nSee [that](peak-40.json).")},
		"reports/m/peak-40.json":               file(t, run(40, 100, 31)),
		"reports/m/peak-100.json":              file(t, wrong),
		"reports/m/peak-1000-1.json.gz":        packed(t, file(t, run(1000, 200, report.Never()))),
		"reports/m/peak-1000-2.json":           file(t, run(1000, 300, 1234)),
		"reports/m/peak-1000-no-express-2.txt": {Data: []byte("a summary\n")},
		"reports/m/peak-400-no-express-2.json": file(t, run(400, 150, 50)),
		"reports/m/peak-40-no-express.json":    file(t, run(40, 150, 50)),
		"reports/m/peak-40-pull.json":          file(t, run(40, 900, 50)),
		"reports/forgotten/peak.json": file(t, baselines.Compare([]baselines.Entry{
			{System: baselines.Fletch, Report: run(40, 100, 30)}, {System: "rival", Report: run(40, 50, 60)},
		})),
	})
	check(t, err)
	page := string(made[AppendixPath])
	for _, want := range []string{
		"[that](../reports/m/peak-40.json)", "**31.0**", "**endless**", "**1,234**", "a seat was sold twice", "a summary",
		"Quoted: 100", "## More: reports/forgotten", "**50.0 (0.50×)**", "| 60.0 (2.00×) |",
	} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q:\n%s", want, page)
		}
	}
	if strings.Contains(page, "777") || strings.Contains(page, "888") {
		t.Error("a run that failed has figures")
	}

	// The axis goes up to 300, and the line through the worse of the runs at 1,000.
	plot := made["out/plots/m-cpu-by-size.svg"]
	check(t, xml.Unmarshal(plot, new(struct{})))
	if bytes.Count(plot, []byte("<circle")) != 5 || !bytes.Contains(plot, []byte(`"76,187 620,50"`)) || !bytes.Contains(plot, []byte(">peak no-express<")) {
		t.Errorf("the plot is:\n%s", plot)
	}
}
