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
	{summary.P99, goal{text: "**All checkouts, p99 ms**"}},
	{summary.P50, goal{text: "Their median"}},
	{summary.RegionalP99, goal{text: "Regional checkouts, p99"}},
	{summary.RegionalP50, goal{text: "Their median"}},
	{summary.RemoteP99, goal{text: "Remote checkouts, p99"}},
	{summary.ReadP50, goal{text: "Regional reads, median"}},
	{summary.CPU, goal{text: "CPU µs an operation"}},
	{summary.CPUWithApp, goal{text: "With the application"}},
	{summary.SaleWrites, goal{text: "Sales' writes a second", atLeast: true}},
	{summary.Saturated, goal{text: "Operations a second", atLeast: true}},
	{summary.OpsPerCoreS, goal{text: "For each core-second used", atLeast: true}},
	{summary.OpsPerCoreSWithApp, goal{text: "With the application", atLeast: true}},
	{summary.Unanswered, goal{text: "Never answered"}},
	{summary.Stolen, goal{text: "Stolen, %", remark: true}},
	{summary.Warnings, goal{text: "The lab's warnings", remark: true}},
}

// span is the lowest and the highest figure of a system's runs.
type span struct{ low, high report.Figure }

func (s span) String() string {
	words := func(f report.Figure) string { return strings.TrimSuffix(strings.TrimSuffix(number(f), ".00"), ".0") }
	return strings.Join(distinct([]string{words(s.low), words(s.high)}), "–")
}

func (y yardstick) span(runs []Summary) (s span, measured bool) {
	var figures []report.Figure
	for _, r := range runs {
		if figure, has := r.Figures[y.column]; has {
			figures = append(figures, figure)
		}
	}
	if len(figures) == 0 {
		return span{}, false
	}
	return span{slices.Min(figures), slices.Max(figures)}, true
}

func (y yardstick) worst(s span) report.Figure {
	if y.atLeast {
		return s.low
	}
	return s.high
}

func hasVerdict(runs []Summary, verdict summary.Verdict) bool {
	return slices.ContainsFunc(runs, func(r Summary) bool { return r.Verdict == verdict })
}

// cells has each system's span, in bold if its worst is better than Fletch's. It is nil if no figure is above zero.
func (y yardstick) cells(bySystem map[string][]Summary, systems []string) (cells []string) {
	ours, played := y.span(bySystem[baselines.Fletch])
	telling := false
	for _, system := range systems {
		runs := bySystem[system]
		theirs, measured := y.span(runs)
		cell, failed := theirs.String(), hasVerdict(runs, summary.Failed)
		switch {
		case failed:
			cell = "failed"
		case !measured:
			cell = ""
		case y.remark:
		case played && !y.worst(theirs).IsEndless() && y.missedBy(y.worst(ours), y.worst(theirs)):
			cell = "**" + cell + "**"
		}
		if measured && !y.remark && !failed && !hasVerdict(runs, summary.OK) {
			cell += " (not checked)"
		}
		cells = append(cells, cell)
		telling = telling || theirs.high > 0 || failed && y.column == summary.Unanswered
	}
	if !telling {
		return nil
	}
	return cells
}

// Peers has a table for each name among the comparisons and summaries, with a column for each system that played.
func (p *page) Peers() string {
	all := slices.Clone(p.Summaries)
	for _, c := range p.Comparisons {
		all = append(all, summariesIn(c.File, summary.OfComparison(c.Name, c.Comparison, last))...)
	}
	trials := slices.Clone(p.called)
	for _, r := range all {
		trials = append(trials, r.trial())
	}
	var tables []string
	for _, name := range distinct(trials) {
		if runs := slices.DeleteFunc(slices.Clone(all), func(r Summary) bool { return r.trial() != name }); len(runs) > 0 {
			tables = append(tables, besideEachOther(p.title(name), runs))
		}
	}
	return strings.Join(tables, "\n")
}

func besideEachOther(title string, runs []Summary) string {
	bySystem := map[string][]Summary{}
	systems := []string{baselines.Fletch}
	var links []string
	for _, r := range runs {
		bySystem[r.System] = append(bySystem[r.System], r)
		systems = append(systems, r.System)
		links = append(links, r.file.link(r.file.Name))
	}
	systems = distinct(systems)
	var rows [][]string
	for _, y := range yardsticks {
		if cells := y.cells(bySystem, systems); cells != nil {
			rows = append(rows, append([]string{y.text}, cells...))
		}
	}
	title += " (" + strings.Join(distinct(links), ", ") + ")"
	return table(append([]string{title}, systems...), rows)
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
