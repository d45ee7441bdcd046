package figures

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/report"
)

var repeatSuffix = regexp.MustCompile(`-\d+$`)

// unrepeated is the name that a file shares with its repeats.
func (f File) unrepeated() string { return repeatSuffix.ReplaceAllString(f.Name, "") }

// compared are the figures by which the page sets Fletch beside its peers.
var compared = []goal{
	{text: "checkouts' p99, ms", figure: in(last, checkoutP99)},
	{text: "their median, ms", figure: in(last, func(p *report.Phase) report.Figure { return p.CheckoutP50Ms })},
	{text: "processor time for an operation, µs", figure: in(last, func(p *report.Phase) report.Figure { return p.CPUUsPerOp })},
	{text: "the sale's writes a second", figure: in(last, saleWrites), atLeast: true},
	{text: "never answered", figure: neverAnswered},
}

// match is the repeats of one comparison.
type match struct {
	links []string
	runs  map[string]Runs // by system
}

func (m *match) add(c Comparison) {
	link := c.link("run " + strconv.Itoa(len(m.links)+1))
	for _, e := range c.Entries {
		if e.Report == nil {
			e.Report = &report.Report{} // which counts as failed
		}
		if e.Report.GeneratorLate != "" {
			link += " (the load came late to " + e.System + ")"
		}
		m.runs[e.System] = append(m.runs[e.System], Run{c.File, e.Report})
	}
	m.links = append(m.links, link)
}

// cells has each system's worst figure, in bold if that is better than Fletch's. It is nil if all are zero.
func (m *match) cells(g goal, systems []string) (cells []string) {
	ours, _ := g.worst(m.runs[baselines.Fletch])
	for _, system := range systems {
		runs := m.runs[system]
		switch theirs, _ := g.worst(runs); {
		case len(runs) == 0:
			cells = append(cells, "")
		case runs.failed():
			cells = append(cells, "failed")
		case len(m.runs[baselines.Fletch]) > 0 && !theirs.IsEndless() && g.missedBy(ours, theirs):
			cells = append(cells, "**"+number(theirs)+"**")
		default:
			cells = append(cells, number(theirs))
		}
	}
	if !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && cell != "0" }) {
		return nil
	}
	return cells
}

// Peers is a table of all comparisons.
func (p *page) Peers() string {
	matches, systems := map[string]*match{}, []string{baselines.Fletch}
	for _, c := range p.Comparisons {
		name := c.unrepeated()
		if matches[name] == nil {
			matches[name] = &match{runs: map[string]Runs{}}
		}
		matches[name].add(c)
		for _, e := range c.Entries {
			systems = append(systems, e.System)
		}
	}
	systems = distinct(systems)
	var rows [][]string
	for _, name := range slices.Sorted(maps.Keys(matches)) {
		m := matches[name]
		title := p.title(name) + ": " + strings.Join(slices.Concat(m.links, m.runs[baselines.Fletch].commits()), ", ")
		for _, g := range compared {
			if cells := m.cells(g, systems); cells != nil {
				rows = append(rows, append([]string{title, g.text}, cells...))
				title = ""
			}
		}
	}
	return table(append([]string{"What is played", ""}, systems...), rows)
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
