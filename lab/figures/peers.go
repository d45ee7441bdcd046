package figures

import (
	"regexp"
	"slices"
	"strings"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/summary"
)

var repeatSuffix = regexp.MustCompile(`-\d+$`)

// trial is the name that a run shares with its repeats.
func (s Summary) trial() string { return repeatSuffix.ReplaceAllString(s.Name, "") }

// yardstick is a figure by which the page sets Fletch beside other systems.
type yardstick struct {
	column summary.Column
	goal
}

var yardsticks = []yardstick{
	{summary.P99, goal{text: "**all checkouts, p99 ms**"}},
	{summary.P50, goal{text: "their median"}},
	{summary.RegionalP99, goal{text: "regional checkouts, p99"}},
	{summary.RemoteP99, goal{text: "remote checkouts, p99"}},
	{summary.ReadP50, goal{text: "regional reads, median"}},
	{summary.CPU, goal{text: "processor time for an operation, µs"}},
	{summary.SaleWrites, goal{text: "sales' writes a second", atLeast: true}},
	{summary.Saturated, goal{text: "operations a second", atLeast: true}},
	{summary.OpsPerCoreS, goal{text: "for each core-second used", atLeast: true}},
	{summary.Unanswered, goal{text: "never answered"}},
	{summary.Stolen, goal{text: "time stolen by the host, %", remark: true}},
	{summary.Warnings, goal{text: "warnings about the measurement", remark: true}},
}

// worst is a system's worst figure, if any of its runs has one.
func (y yardstick) worst(runs []Summary) (worst report.Figure, measured bool) {
	for _, r := range runs {
		if figure, has := r.Figures[y.column]; has && (!measured || y.missedBy(figure, worst)) {
			worst, measured = figure, true
		}
	}
	return worst, measured
}

func hasVerdict(runs []Summary, verdict summary.Verdict) bool {
	return slices.ContainsFunc(runs, func(r Summary) bool { return r.Verdict == verdict })
}

// cells has each system's worst figure, in bold if that is better than Fletch's. It is nil if none is above zero.
func (y yardstick) cells(bySystem map[string][]Summary, systems []string) (cells []string) {
	ours, played := y.worst(bySystem[baselines.Fletch])
	telling := false
	for _, system := range systems {
		runs := bySystem[system]
		theirs, measured := y.worst(runs)
		cell, failed := number(theirs), hasVerdict(runs, summary.Failed)
		switch {
		case failed:
			cell = "failed"
		case !measured:
			cell = ""
		case y.remark:
		case played && !theirs.IsEndless() && y.missedBy(ours, theirs):
			cell = "**" + cell + "**"
		}
		if measured && !y.remark && !failed && !hasVerdict(runs, summary.OK) {
			cell += " (not checked)"
		}
		cells = append(cells, cell)
		telling = telling || theirs > 0 || failed && y.column == summary.Unanswered
	}
	if !telling {
		return nil
	}
	return cells
}

// Peers is a table of all comparisons and summaries, with a column for each system.
func (p *page) Peers() string {
	all := slices.Clone(p.Summaries)
	for _, c := range p.Comparisons {
		all = append(all, summariesIn(c.File, summary.OfComparison(c.Name, c.Comparison, last))...)
	}
	systems, trials := []string{baselines.Fletch}, slices.Clone(p.called)
	for _, r := range all {
		systems, trials = append(systems, r.System), append(trials, r.trial())
	}
	systems = distinct(systems)
	var rows [][]string
	for _, name := range distinct(trials) {
		runs := slices.DeleteFunc(slices.Clone(all), func(r Summary) bool { return r.trial() != name })
		rows = append(rows, besideEachOther(p.title(name), runs, systems)...)
	}
	return table(append([]string{"What is played", ""}, systems...), rows)
}

func besideEachOther(title string, runs []Summary, systems []string) (rows [][]string) {
	bySystem := map[string][]Summary{}
	var links []string
	for _, r := range runs {
		bySystem[r.System] = append(bySystem[r.System], r)
		links = append(links, r.file.link(r.file.Name))
	}
	title += " (" + strings.Join(distinct(links), ", ") + ")"
	for _, y := range yardsticks {
		if cells := y.cells(bySystem, systems); cells != nil {
			rows = append(rows, append([]string{title, y.text}, cells...))
			title = ""
		}
	}
	return rows
}

// Capacity is a table of all searches for a core's capacity. One whose check failed has no speed.
func (p *page) Capacity() string {
	var rows [][]string
	for _, c := range p.Capacities {
		figure, remarks := number(c.Saturated.OpsPerCoreS), []string{"not checked"}
		if c.Check != nil {
			remarks = []string{commit(c.Check.Run.Commit)}
			if !c.Check.OK {
				figure = "**failed**"
			}
		}
		rows = append(rows, []string{c.link(c.Name), figure, strings.Join(append(remarks, c.Doubts...), "; ")})
	}
	return table([]string{"Run", "Operations a second", ""}, rows)
}
