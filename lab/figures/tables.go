package figures

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/lab/report"
)

// endlessMs is where a plot shows a wait that had no end.
var endlessMs = float64(report.Timeout.Milliseconds())

// table is Markdown, or nothing without rows.
func table(header []string, rows [][]string) string {
	if len(rows) == 0 {
		return ""
	}
	var out strings.Builder
	for _, row := range slices.Concat([][]string{header, slices.Repeat([]string{"---"}, len(header))}, rows) {
		out.WriteString("| " + strings.Join(row, " | ") + " |" + strings.Repeat(" |", len(header)-len(row)) + "\n")
	}
	return out.String()
}

// number keeps about three digits.
func number(f report.Figure) string {
	switch {
	case f.IsEndless():
		return "endless"
	case f == 0 || f >= 100:
		return whole(int(f + 0.5))
	case f >= 10:
		return fmt.Sprintf("%.1f", float64(f))
	}
	return fmt.Sprintf("%.2f", float64(f))
}

func whole(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", whole(n/1000), n%1000)
}

func pair(a, b report.Figure) string { return number(a) + " / " + number(b) }

// byPhase has a row for each phase of each run.
func (rs Runs) byPhase(header []string, cells func(*report.Phase) []string) string {
	var rows [][]string
	for _, r := range rs {
		if !r.counts() {
			rows = append(rows, []string{r.Link(), "**failed**"})
			continue
		}
		for i := range r.Phases {
			row := append([]string{"", strconv.Itoa(i + 1)}, cells(&r.Phases[i])...)
			rows = append(rows, row)
			if i == 0 {
				row[0] = r.Link()
			}
		}
	}
	return table(append([]string{"Run", "Phase"}, header...), rows)
}

// classes lists those of the classes worth a column that occur in the runs.
func (rs Runs) classes() []string {
	all := []string{"regional_checkout", "regional_hold", "regional_read", "remote_checkout", "sale_checkout", "sale_hold", "sale_read"}
	return slices.DeleteFunc(all, func(class string) bool {
		return !slices.ContainsFunc(rs, func(r Run) bool {
			return slices.ContainsFunc(r.Phases, func(p report.Phase) bool { return p.Classes[class].Count > 0 })
		})
	})
}

func (rs Runs) waits() string {
	classes := rs.classes()
	header := []string{"all checkouts, p99"}
	for _, class := range classes {
		header = append(header, strings.ReplaceAll(class, "_", " "))
	}
	return "Waits in ms: p50 / **p99** / p99 of the worst 10 s. Below that, p50 / p99 in floors.\n\n" +
		rs.byPhase(append(header, "longest checkout"), func(p *report.Phase) []string {
			cells := []string{""}
			if p.CheckoutP99Ms != 0 { // the oldest reports lack it
				cells[0] = "**" + number(p.CheckoutP99Ms) + "**"
			}
			for _, class := range classes {
				cells = append(cells, waitCell(class, p.Classes[class]))
			}
			return append(cells, number(p.CheckoutMaxMs))
		})
}

func waitCell(name string, c report.Class) string {
	if c.Count == 0 {
		return ""
	}
	cell := fmt.Sprintf("%s / **%s** / %s", number(c.P50Ms), number(c.P99Ms), number(c.Worst10sP99Ms))
	if strings.HasPrefix(name, "regional_") && c.P99Floors > 0 {
		cell += "<br>" + pair(c.P50Floors, c.P99Floors)
	}
	return cell
}

func (rs Runs) costs() string {
	header := []string{
		"offered/s", "answered/s", "never answered", "sale writes/s", "CPU µs an operation",
		"cores: median / busiest", "MiB: median / busiest", "wide-area bytes an operation", "elections", "generator late, p99 ms",
	}
	return rs.byPhase(header, func(p *report.Phase) []string {
		sale := p.Classes["sale_checkout"].WritesPerS + p.Classes["sale_hold"].WritesPerS + p.Classes["sale_other"].WritesPerS
		return []string{
			number(p.OfferedPerS), number(p.AnsweredPerS), whole(p.Unanswered), number(sale), number(p.CPUUsPerOp),
			pair(p.ProxyCores.Median, p.ProxyCores.Max), pair(p.ProxyRSSMB.Median, p.ProxyRSSMB.Max),
			number(p.WANBytesPerOp), whole(p.Elections), number(p.Lateness.P99),
		}
	})
}

func (rs Runs) faults() string {
	var rows [][]string
	for _, r := range rs {
		name := r.Link()
		for i := 0; r.counts() && i < len(r.Faults); i++ {
			f := &r.Faults[i]
			hit := whole(strings.Count(f.Target, ",") + 1)
			rows = append(rows, []string{name, number(f.AtMs / 1000), f.Do + " " + f.Aim, hit, number(f.StallMs), number(f.RedundancyRestoredMs)})
			name = ""
		}
	}
	return table([]string{"Run", "At s", "Fault", "Proxies", "Stall ms", "Redundancy back after ms"}, rows)
}

func (rs Runs) provenance() string {
	var rows [][]string
	for _, r := range rs {
		var machines []string
		for _, fleet := range r.Run.ProxyMachines {
			machines = append(machines, fmt.Sprintf("%d × %d cores", fleet.Count, fleet.Cores))
		}
		rows = append(rows, []string{
			r.Link(), commit(r.Run.Commit), fmt.Sprintf("%d × %d", r.Run.Regions, r.Run.Proxies), strings.Join(machines, ", "),
			whole(r.Run.Objects), whole(r.CheckedOps), verdict(r.Report),
		})
	}
	return table([]string{"Run", "Commit", "Regions × proxies", "Their machines", "Objects", "Operations checked", "Verdict"}, rows)
}

func commit(recorded string) string {
	hash, _, changed := strings.Cut(recorded, "+")
	hash = hash[:min(len(hash), 7)]
	if changed {
		return hash + " with changes"
	}
	return hash
}

func verdict(r *report.Report) string {
	text := "ok"
	if !r.OK {
		text = "**failed**"
	}
	remarks := slices.Concat(r.Violations, r.Warnings)
	if len(remarks) > 0 {
		first, _, _ := strings.Cut(remarks[0], "\n")
		text += ": " + strings.ReplaceAll(first, "|", `\|`)
	}
	if len(remarks) > 1 {
		text += fmt.Sprintf(" (and %d more)", len(remarks)-1)
	}
	return text
}

func (c Comparison) describe() string {
	header, remarks := []string{"Phase", "Figure"}, ""
	for _, e := range c.Entries {
		header = append(header, strings.TrimSuffix(e.System+" in "+e.Leader, " in "))
		if e.Report == nil {
			remarks += fmt.Sprintf("- %s: %s\n", e.System, e.Error)
			continue
		}
		unanswered := 0
		for i := range e.Report.Phases {
			unanswered += e.Report.Phases[i].Unanswered
		}
		remarks += fmt.Sprintf("- %s: %s operations checked, %s never answered; %s\n", e.System, whole(e.Report.CheckedOps), whole(unanswered), verdict(e.Report))
	}
	var rows [][]string
	for _, row := range c.Rows {
		cells := []string{strconv.Itoa(row.Phase), row.Name}
		for _, e := range c.Entries {
			cells = append(cells, peerCell(e.System, row.Figures, row.Ratios))
		}
		rows = append(rows, cells)
	}
	return table(header, rows) + "\n" + remarks
}

// peerCell is bold where Fletch lost.
func peerCell(system string, figures, ratios map[string]report.Figure) string {
	figure, measured := figures[system]
	switch ratio, compared := ratios[system]; {
	case !measured:
		return ""
	case !compared || ratio.IsEndless():
		return number(figure)
	case ratio < 0.995:
		return fmt.Sprintf("**%s (%s×)**", number(figure), number(ratio))
	default:
		return fmt.Sprintf("%s (%s×)", number(figure), number(ratio))
	}
}

func (a Attacks) table() string {
	var rows [][]string
	for _, r := range a.Attacks {
		verdict := "yes"
		if len(r.Violations) > 0 {
			first, _, _ := strings.Cut(r.Violations[0], ";")
			verdict = "**no**: " + first
		}
		rows = append(rows, []string{
			r.Name, whole(r.Size), whole(r.Elections), whole(r.During.Failed), pair(r.Before.Local.P99, r.During.Local.P99),
			pair(r.Before.Remote.P99, r.During.Remote.P99), whole(int(r.PeakRSSMiB)) + " / " + whole(int(r.BudgetMiB)), verdict,
		})
	}
	return table([]string{"Attack", "Size", "Elections", "Failed", "Local p99 ms: alone / attacked", "Remote p99 ms", "MiB: RSS / budget", "Withstood"}, rows)
}

func idleTable(idles []Idle) string {
	const kib, mib = 1 << 10, 1 << 20
	var rows [][]string
	for _, r := range idles {
		rows = append(rows, []string{
			r.Link(), commit(r.Commit), whole(r.Connections), pair(r.Without.P50, r.With.P50), pair(r.Without.P99, r.With.P99),
			pair(report.Figure(r.Without.RSS)/mib, report.Figure(r.With.RSS)/mib), number(report.Figure(r.ResidentBytes) / kib),
		})
	}
	return table([]string{"Run", "Commit", "Connections", "p50 ms: without / with", "p99 ms", "MiB", "KiB a connection"}, rows)
}
