package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// timeRow is a row of TimeTable, which has a cell for each phase.
type timeRow struct {
	title string
	cell  func(*Phase) string
}

// TimeTable says in Markdown where the time went, with a column for each phase.
func (r *Report) TimeTable() (string, error) {
	if len(r.Phases) == 0 || slices.ContainsFunc(r.Phases, func(p Phase) bool { return p.Time == nil }) {
		return "", errors.New("some phase has no traced checkout: run it with --trace-share")
	}
	var table strings.Builder
	table.WriteString("| Phase |")
	for i := range r.Phases {
		fmt.Fprintf(&table, " %d |", i+1)
	}
	table.WriteString("\n|---|" + strings.Repeat("---|", len(r.Phases)) + "\n")
	for _, row := range slices.Concat(shoppersRows(), stageRows(r.Phases), proxyRows()) {
		fmt.Fprintf(&table, "| %s |", row.title)
		for i := range r.Phases {
			fmt.Fprintf(&table, " %s |", row.cell(&r.Phases[i]))
		}
		table.WriteByte('\n')
	}
	return table.String(), nil
}

func shoppersRows() []timeRow {
	return []timeRow{
		{"Offered; answered, a second", func(p *Phase) string { return fmt.Sprintf("%.0f; %.0f", p.OfferedPerS, p.AnsweredPerS) }},
		{"Never answered", func(p *Phase) string { return fmt.Sprint(p.Unanswered) }},
		{"Shoppers' checkouts: median; p99, ms", func(p *Phase) string { return fmt.Sprintf("%v; %v", p.CheckoutP50Ms, p.CheckoutP99Ms) }},
		{"The generator's lateness: median; p99, ms", func(p *Phase) string { return fmt.Sprintf("%v; %v", p.Lateness.P50, p.Lateness.P99) }},
		{"Processor time for an operation, µs", func(p *Phase) string { return fmt.Sprintf("%.0f", p.CPUUsPerOp) }},
	}
}

func stageRows(phases []Phase) []timeRow {
	rows := []timeRow{
		{"Traced checkouts", func(p *Phase) string { return fmt.Sprint(p.Time.Checkouts) }},
		{"**Their answered attempt: typical; slowest 1%, ms**", func(p *Phase) string { return fmt.Sprintf("%v; %v", p.Time.Typical.Total, p.Time.Slowest.Total) }},
	}
	weight := map[string]Figure{}
	for _, p := range phases {
		for _, stages := range []Stages{p.Time.Typical, p.Time.Slowest} {
			for name, ms := range stages.ByStage {
				weight[name] += ms / stages.Total
			}
		}
	}
	for _, name := range largestFirst(weight) {
		rows = append(rows, timeRow{"`" + name + "`", func(p *Phase) string {
			return fmt.Sprintf("%v; %v", p.Time.Typical.ByStage[name], p.Time.Slowest.ByStage[name])
		}})
	}
	return append(rows, timeRow{"Where the slowest stayed longest, ms", func(p *Phase) string {
		proxy := largestFirst(p.Time.Slowest.ByProxy)[0]
		return fmt.Sprintf("%s, %v", proxy, p.Time.Slowest.ByProxy[proxy])
	}})
}

func proxyRows() []timeRow {
	rows := []timeRow{{"**A proxy's regional p99: half; 90%; last, ms**", func(p *Phase) string {
		all := p.Time.Proxies
		return fmt.Sprintf("%v; %v; %v", all[len(all)/2].RegionalP99Ms, all[len(all)*9/10].RegionalP99Ms, all[len(all)-1].RegionalP99Ms)
	}}}
	for _, use := range []struct {
		title string
		of    func(ProxyTime) Figure
	}{
		{"Cores computing: the first 90%; the last 10%; the highest", func(t ProxyTime) Figure { return t.Computing }},
		{"Cores in the kernel, for sockets and files", func(t ProxyTime) Figure { return t.Kernel }},
		{"Threads that wait for a core", func(t ProxyTime) Figure { return t.Ready }},
		{"The serial thread is busy", func(t ProxyTime) Figure { return t.Serial }},
		{"Rounds are put off", func(t ProxyTime) Figure { return t.Paced }},
		{"A sync is under way", func(t ProxyTime) Figure { return t.Syncing }},
		{"Stolen by the host", func(t ProxyTime) Figure { return t.Stolen }},
	} {
		rows = append(rows, timeRow{use.title, func(p *Phase) string {
			all := p.Time.Proxies
			highest := slices.MaxFunc(all, func(a, b ProxyTime) int { return cmp.Compare(use.of(a), use.of(b)) })
			return fmt.Sprintf("%.2f; %.2f; %.2f at %s", meanOf(all[:len(all)*9/10], use.of), meanOf(all[len(all)*9/10:], use.of), use.of(highest), highest.Name)
		}})
	}
	return rows
}

func meanOf(proxies []ProxyTime, of func(ProxyTime) Figure) (mean Figure) {
	for _, p := range proxies {
		mean += of(p) / Figure(len(proxies))
	}
	return mean
}
