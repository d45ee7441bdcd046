package baselines

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/halden-market/fletch/lab/report"
)

// Fletch is the system that the baselines are compared with.
const Fletch = "fletch"

// Entry is how one system fared. It has either a report or the reason for none.
type Entry struct {
	System string         `json:"system"`
	Leader string         `json:"leader,omitempty"` // its region, if there is only one
	Error  string         `json:"error,omitempty"`
	Report *report.Report `json:"report,omitempty"`
}

// Comparison sets the runs of one workload side by side.
type Comparison struct {
	// OK is whether every system kept every promise.
	OK bool `json:"ok"`
	// Losses are the rows in which a baseline did better than Fletch.
	Losses  []string `json:"fletch_loses"`
	Rows    []Row    `json:"rows"`
	Entries []Entry  `json:"systems"`
}

// Row is one figure of one phase, by system. A run with a wrong answer has none.
type Row struct {
	Phase   int                      `json:"phase"`
	Name    string                   `json:"figure"`
	Figures map[string]report.Figure `json:"values"`
	// Ratios say how many times better Fletch did. Below 1 it lost, and null is
	// against a wait that was endless.
	Ratios map[string]report.Figure `json:"ratios"`
}

// Compare works out the ratios between Fletch and the other entries.
func Compare(entries []Entry) *Comparison {
	c := &Comparison{OK: true, Entries: entries, Losses: []string{}}
	for _, e := range entries {
		if e.Report == nil || !e.Report.OK {
			c.OK = false
		} else {
			c.add(e.System, e.Report)
		}
	}
	slices.SortStableFunc(c.Rows, func(a, b Row) int { return a.Phase - b.Phase })
	for _, row := range c.Rows {
		c.judge(row)
	}
	return c
}

func (c *Comparison) add(system string, r *report.Report) {
	for i, phase := range r.Phases {
		c.row(i+1, "all checkouts p99 ms").Figures[system] = phase.CheckoutP99Ms
		c.row(i+1, "all checkouts p50 ms").Figures[system] = phase.CheckoutP50Ms
		c.row(i+1, "answered/s").Figures[system] = phase.AnsweredPerS
		c.row(i+1, "CPU µs an operation").Figures[system] = phase.CPUUsPerOp
		c.row(i+1, "CPU µs with the application").Figures[system] = phase.CPUUsPerOp + phase.AppCPUUsPerOp
		names := slices.Sorted(maps.Keys(phase.Classes))
		for _, name := range names {
			if strings.HasPrefix(name, "sale_") { // an overloaded sale has no percentiles to compare
				c.row(i+1, "successful sale writes/s").Figures[system] += phase.Classes[name].WritesPerS
			}
		}
		for _, name := range names {
			if class := phase.Classes[name]; class.Count > 0 {
				c.row(i+1, name+" p50 ms").Figures[system] = class.P50Ms
				c.row(i+1, name+" p99 ms").Figures[system] = class.P99Ms
			}
		}
	}
}

func (c *Comparison) row(phase int, name string) Row {
	if i := slices.IndexFunc(c.Rows, func(r Row) bool { return r.Phase == phase && r.Name == name }); i >= 0 {
		return c.Rows[i]
	}
	c.Rows = append(c.Rows, Row{phase, name, map[string]report.Figure{}, map[string]report.Figure{}})
	return c.Rows[len(c.Rows)-1]
}

func (c *Comparison) judge(row Row) {
	ours, played := row.Figures[Fletch]
	for _, system := range slices.Sorted(maps.Keys(row.Figures)) {
		theirs := row.Figures[system]
		ratio := theirs / ours
		if strings.HasSuffix(row.Name, "/s") { // of a rate, more is better
			ratio = ours / theirs
		}
		if !played || system == Fletch || math.IsNaN(float64(ratio)) {
			continue
		}
		const shownAsOne = 0.995
		row.Ratios[system] = ratio
		if ratio < shownAsOne {
			c.Losses = append(c.Losses, fmt.Sprintf("phase %d, %s: %v against %v for %s", row.Phase, row.Name, ours, theirs, system))
		}
	}
}

// String is the comparison for people. Its last line is "ok" or "FAILED".
func (c *Comparison) String() string {
	var out strings.Builder
	for _, e := range c.Entries {
		if e.Report != nil && e.Report.GeneratorLate != "" {
			out.WriteString(e.System + ": " + e.Report.GeneratorLate + "\n")
		}
	}
	columns := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	for i, row := range c.Rows {
		if i == 0 || row.Phase != c.Rows[i-1].Phase {
			c.writeLine(columns, fmt.Sprintf("\nphase %d", row.Phase), Entry.title)
		}
		c.writeLine(columns, "  "+row.Name, func(e Entry) string { return row.cell(e.System) })
	}
	_ = columns.Flush() // a Builder never fails
	out.WriteString("\nIn brackets: how many times better Fletch did.\n")
	out.WriteString("Fletch's CPU includes HTTP, tokens, JSON and the procedures. A baseline's application has no HTTP or tokens, but shares its process with the load.\n")
	for _, loss := range c.Losses {
		out.WriteString("Fletch loses in " + loss + "\n")
	}
	for _, e := range c.Entries {
		out.WriteString(e.System + ": " + e.verdict() + "\n")
	}
	if c.OK {
		return out.String() + "ok\n"
	}
	return out.String() + "FAILED\n"
}

func (c *Comparison) writeLine(columns *tabwriter.Writer, line string, cell func(Entry) string) {
	for _, e := range c.Entries {
		line += "\t" + cell(e)
	}
	_, _ = fmt.Fprintln(columns, line)
}

func (r Row) cell(system string) string {
	figure, measured := r.Figures[system]
	if !measured {
		return "-"
	}
	if ratio, compared := r.Ratios[system]; compared && !ratio.IsEndless() {
		return fmt.Sprintf("%v (%.2fx)", figure, ratio)
	}
	return figure.String()
}

func (e Entry) title() string {
	if e.Leader == "" {
		return e.System
	}
	return e.System + " in " + e.Leader
}

func (e Entry) verdict() string {
	switch {
	case e.Report == nil:
		return e.Error
	case !e.Report.OK:
		return "broke its promises:\n  " + strings.Join(e.Report.Violations, "\n  ")
	}
	unanswered := 0
	for _, phase := range e.Report.Phases {
		unanswered += phase.Unanswered
	}
	return fmt.Sprintf("%d operations checked, %d never answered", e.Report.CheckedOps, unanswered)
}
