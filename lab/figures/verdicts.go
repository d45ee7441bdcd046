package figures

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/halden-market/fletch/lab/draw"
	"github.com/halden-market/fletch/lab/report"
)

// A goal is met only by this many runs, each on this many real proxies.
const (
	runsPerGoal = 3
	fullSize    = 400
)

// Goals sets the goals for bad days beside all reports in a folder and its subfolders, as Markdown.
func Goals(folder fs.FS) (string, error) {
	all, err := ReadFolder(folder, ".")
	if err != nil {
		return "", err
	}
	return all.goals(), nil
}

func (f *Folder) goals() string {
	var rows [][]string
	previous := ""
	for _, g := range allGoals() {
		name := "`" + g.workload + "`"
		if g.workload == previous {
			name = ""
		}
		previous = g.workload
		rows = append(rows, append([]string{name, g.text}, g.judge(f.Runs)...))
	}
	parts := []string{
		table([]string{"Workload", "Goal", "Limit", "Worst", "Each run", ""}, rows),
		"Operations may go unanswered in the third phase of `sudden-tenth` and in the sale of `overload`, and those are not counted.\n",
		f.Runs.draws(),
	}
	for _, t := range f.Texts {
		parts = append(parts, t.draws())
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "\n")
}

// judge returns the limit, the worst figure, each run's, and the verdict.
func (g goal) judge(all Runs) []string {
	runs := g.pick(all, false)
	worst, each := g.worst(runs)
	limit, against := g.limit, number(g.limit)
	if g.asBefore {
		limit, _ = g.worst(g.pick(all, true))
		against = number(limit) + ", the worst before"
	}
	verdict := "met"
	switch {
	case g.remark:
		against = ""
		verdict = ""
	case g.asBefore && limit.IsEndless():
		against = ""
		verdict = "no good runs from before"
	case len(runs) == 0:
		verdict = "not run"
	case g.missedBy(worst, limit):
		verdict = "**missed**"
	case slices.ContainsFunc(runs, Run.isReduced):
		verdict = "met, but not at full scale"
	case len(runs) < runsPerGoal:
		verdict = fmt.Sprintf("met, with %d of %d runs made", len(runs), runsPerGoal)
	}
	if g.atLeast {
		against = "at least " + against
	}
	if len(runs) == 0 {
		return []string{against, "", "", verdict}
	}
	return []string{against, number(worst), strings.Join(each, "; "), verdict}
}

func (g goal) missedBy(worst, limit report.Figure) bool {
	return worst.IsEndless() || g.atLeast && worst < limit || !g.atLeast && worst > limit
}

func (g goal) pick(all Runs, before bool) Runs {
	return slices.DeleteFunc(slices.Clone(all), func(r Run) bool {
		return r.Run.Workload != g.workload || (r.variant() == "before") != before
	})
}

// worst is endless if a run has failed, or if there is none.
func (g goal) worst(runs Runs) (worst report.Figure, each []string) {
	var figures []report.Figure
	for _, r := range runs {
		if r.counts() {
			figures = append(figures, g.figure(r.Report))
			each = append(each, number(figures[len(figures)-1]))
		} else {
			each = append(each, "**failed**")
		}
	}
	switch {
	case len(figures) == 0 || len(figures) < len(runs):
		return report.Never(), each
	case g.atLeast:
		return slices.Min(figures), each
	}
	return slices.Max(figures), each
}

func (r Run) isReduced() bool {
	adjusts := func(arg string) bool {
		flag, _, _ := strings.Cut(arg, "=")
		return flag == "--scale" || flag == "--rate" || flag == "--seconds"
	}
	return r.Size() < fullSize || r.Run.Simulated || slices.ContainsFunc(r.Run.Args, adjusts)
}

// draws judges each run of a drawn workload against its undisturbed one.
func (rs Runs) draws() string {
	var verdicts []draw.Verdict
	for _, r := range rs {
		name := r.Run.Workload
		if !strings.HasPrefix(name, "draw-") || strings.HasSuffix(name, draw.UndisturbedSuffix) {
			continue
		}
		verdict := draw.Verdict{Workload: name, Why: "it has no undisturbed run to go with it"}
		for _, calm := range rs {
			if v, err := draw.Judge(r.Report, calm.Report); err == nil {
				verdict = v
			}
		}
		if !r.OK {
			verdict.Why = "the disturbed run failed"
		}
		verdicts = append(verdicts, verdict)
	}
	return drawTable(verdicts)
}

// draws sums up a file that `fletch-lab judge` wrote, and lists the draws that did not pass.
func (t Text) draws() string {
	var missed []draw.Verdict
	lines := strings.Split(t.Text, "\n")
	for _, line := range lines {
		var v draw.Verdict
		if err := json.Unmarshal([]byte(line), &v); err != nil || !strings.HasPrefix(v.Workload, "draw-") {
			return ""
		}
		if !v.Passed {
			missed = append(missed, v)
		}
	}
	return fmt.Sprintf("In `%s`, %d of %d draws passed.\n\n%s", path.Base(t.Path), len(lines)-len(missed), len(lines), drawTable(missed))
}

func drawTable(verdicts []draw.Verdict) string {
	var rows [][]string
	for _, v := range verdicts {
		verdict := "met"
		if !v.Passed {
			verdict = "**missed**: " + v.Why
		}
		rows = append(rows, []string{v.Workload, number(v.P99Ms), number(v.UndisturbedP99Ms), verdict})
	}
	return table([]string{"Drawn workload", "Checkout p99 from 10 s after the trouble, ms", "Undisturbed", fmt.Sprintf("Within %v times", draw.Tolerance)}, rows)
}
