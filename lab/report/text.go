package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String is the report in short, for people. Its first line says so if the generator was late, and its last is "ok" or "FAILED".
func (r *Report) String() string {
	var out strings.Builder
	if r.GeneratorLate != "" {
		out.WriteString(r.GeneratorLate + "\n")
	}
	for i := range r.Phases {
		fmt.Fprintf(&out, "\nphase %d: %s", i+1, r.Phases[i].String())
	}
	if len(r.Faults) > 0 {
		rows := []string{"fault\tat s\ttarget\tstall ms\tredundancy ms"}
		for _, f := range r.Faults {
			rows = append(rows, fmt.Sprintf("%s\t%v\t%s\t%v\t%v", f.Do, f.AtMs/1000, brief(f.Target), f.StallMs, f.RedundancyRestoredMs))
		}
		out.WriteString("\n" + table(rows))
	}
	out.WriteString("\n")
	if r.FollowUps != nil {
		out.WriteString(r.FollowUps.String())
	}
	if r.Backup != nil {
		out.WriteString(r.Backup.String())
	}
	if r.Idle != nil {
		fmt.Fprintln(&out, r.Idle)
	}
	for _, s := range r.Sales {
		fmt.Fprintf(&out, "the sale of event %d, by the %s shop: %d of %d seats sold and %d held; \"sold out\" said %d times; the oldest price charged was %v ms old\n",
			s.Event, r.Run.Shop, s.Sold, s.Seats, s.Held, s.SoldOutAnswers, s.OldestPriceMs)
	}
	for _, f := range r.Failures {
		fmt.Fprintf(&out, "%d attempts failed as %s, such as: %s\n", f.Count, f.Kind, f.Example)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(&out, "warning:", warning)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(&out, "violation:", violation)
	}
	fmt.Fprintf(&out, "checked %d operations, %d of them with an unknown outcome\n", r.CheckedOps, r.UnknownOps)
	if r.OK {
		return out.String() + "ok\n"
	}
	return out.String() + "FAILED\n"
}

func (p *Phase) String() string {
	rows := []string{"class\tcount\trejected\twrites/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tp50 floors\tp99 floors\tworst 10 s p99\tregional floors\tasked again\trejected p99"}
	for _, name := range slices.Sorted(maps.Keys(p.Classes)) {
		c := p.Classes[name]
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%.0f\t%v\t%v\t%v\t%v\t%.2f\t%.2f\t%v\t%.2f, %.2f\t%d\t%v",
			name, c.Count, c.Rejected, c.WritesPerS, c.P50Ms, c.P99Ms, c.P999Ms, c.MaxMs, c.P50Floors, c.P99Floors, c.Worst10sP99Ms,
			c.P50RegionalFloors, c.P99RegionalFloors, c.AskedAgain, c.RejectedP99Ms))
	}
	return fmt.Sprintf("%g s, offered %.0f/s, answered %.0f/s, %d unanswered, %.2f%% over 1 s, %d retries, %d throttled\n",
		p.Seconds, p.OfferedPerS, p.AnsweredPerS, p.Unanswered, 100*p.Over1sShare, p.Retries, p.Throttled) +
		fmt.Sprintf("  all checkouts: p50 %v ms, p99 %v ms, max %v ms\n", p.CheckoutP50Ms, p.CheckoutP99Ms, p.CheckoutMaxMs) +
		fmt.Sprintf("  the longest attempt: %v ms; %d operations had one of over %v\n", p.LongestAttemptMs, p.LongAttempts, LongAttempt) +
		table(rows) + p.errorsLine() + p.Watch.line() +
		fmt.Sprintf("  an operation: %v µs of CPU, %.0f wide-area bytes; %.0f moves/s, %.0f visits/s, %d migrations, %d elections, %d handovers\n",
			p.CPUUsPerOp, p.WANBytesPerOp, p.MovesPerS, p.VisitsPerS, p.Migrations, p.Elections, p.Handovers) +
		fmt.Sprintf("  a proxy: %.2f cores (%s %.2f), %.0f MiB (%s %.0f); the generator was late by %.2f ms at p99, %.2f at most\n",
			p.ProxyCores.Median, p.ProxyCores.Busiest, p.ProxyCores.Max,
			p.ProxyRSSMB.Median, p.ProxyRSSMB.Busiest, p.ProxyRSSMB.Max, p.Lateness.P99, p.Lateness.Max) + p.coreLine() + p.stolenLine()
}

func (p *Phase) coreLine() string {
	if p.CoreBusyShare.Max == 0 {
		return ""
	}
	return fmt.Sprintf("  its core's thread: %.0f%% busy (%s %.0f%%)\n", 100*p.CoreBusyShare.Median, p.CoreBusyShare.Busiest, 100*p.CoreBusyShare.Max)
}

func (p *Phase) errorsLine() string {
	if p.ProcedureErrors == 0 {
		return ""
	}
	return fmt.Sprintf("  %d of the rejections were ERRORS in procedures\n", p.ProcedureErrors)
}

func (p *Phase) stolenLine() string {
	if p.StolenShare.Max < 0.01 {
		return ""
	}
	return fmt.Sprintf("  the machines' hosts took %.0f%% of their time (%s %.0f%%)\n", 100*p.StolenShare.Median, p.StolenShare.Busiest, 100*p.StolenShare.Max)
}

func (w *Watch) line() string {
	if w == nil {
		return ""
	}
	line := fmt.Sprintf("  %d watchers: lag p50 %v ms, p99 %v ms, p99.9 %v ms, max %v ms; %d missed, %d stales",
		w.Watchers, w.LagP50Ms, w.LagP99Ms, w.LagP999Ms, w.LagMaxMs, w.Missed, w.Stales)
	if w.OldestLiveMs != 0 {
		line += fmt.Sprintf("; the oldest live state %v ms", w.OldestLiveMs)
	}
	if w.FirstStatesP99Ms != 0 {
		line += fmt.Sprintf("; first states p50 %v ms, p99 %v ms", w.FirstStatesP50Ms, w.FirstStatesP99Ms)
	}
	return line + "\n"
}

func table(rows []string) string {
	var out strings.Builder
	columns := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintln(columns, "  "+row) // a Builder never fails
	}
	_ = columns.Flush()
	return out.String()
}

func brief(names string) string {
	if list := strings.Split(names, ","); len(list) > 3 {
		return fmt.Sprintf("%s and %d more", strings.Join(list[:2], ","), len(list)-2)
	}
	return names
}
