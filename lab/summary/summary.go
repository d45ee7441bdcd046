// Package summary reduces a run to one row of a CSV file, so that a series of many systems, rounds and
// commits can be read at a glance. A row keeps what could cast doubt on its figures: the checker's
// verdict, the generator's lateness, the time that the machine's host stole, and the count of warnings.
package summary

import (
	"strings"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/capacity"
	"github.com/halden-market/fletch/lab/report"
)

// Verdict is what the checker said of a run's history.
type Verdict string

// A run that ended without a report has failed too.
const (
	OK        Verdict = "ok"
	Failed    Verdict = "failed"
	Unchecked Verdict = "unchecked"
)

// Column names a figure. Those up to Warnings are of the whole run, and the rest of one phase.
type Column string

// Waits are in milliseconds, and those of all checkouts unless a class is named.
// A peer's processor time is that of its servers, unless its application is named.
const (
	Checked     Column = "checked"
	Unanswered  Column = "unanswered"
	Warnings    Column = "warnings"
	Answered    Column = "answered_per_s"
	P50         Column = "p50"
	P99         Column = "p99"
	Longest     Column = "max"
	RegionalP50 Column = "regional_p50"
	RegionalP99 Column = "regional_p99"
	RemoteP99   Column = "remote_p99"
	SaleP99     Column = "sale_p99"
	ReadP50     Column = "regional_read_p50"
	CPU         Column = "cpu_us_per_op"
	CPUWithApp  Column = "cpu_us_with_app"
	SaleWrites  Column = "sale_writes_per_s"
	Throttled   Column = "throttled_429"
	LateP99     Column = "generator_late_p99"
	Stolen      Column = "stolen_percent"
	// Only a search for capacity has these three.
	Saturated          Column = "saturated_per_s"
	OpsPerCoreS        Column = "ops_per_core_s"
	OpsPerCoreSWithApp Column = "ops_per_core_s_with_app"
)

var columns = []Column{
	Checked, Unanswered, Warnings, Answered, P50, P99, Longest, RegionalP50, RegionalP99, RemoteP99, SaleP99, ReadP50,
	CPU, CPUWithApp, SaleWrites, Throttled, LateP99, Stolen, Saturated, OpsPerCoreS, OpsPerCoreSWithApp,
}

// Row is one run of one system.
type Row struct {
	// Name is that of its report, such as peak-40x2-1.
	Name, System string
	Verdict      Verdict
	// Figures lacks what was not measured.
	Figures map[Column]report.Figure
}

// OfRun sums up a phase of a run, counted from 1, or with 0 its last. The report may be nil.
func OfRun(name, system string, r *report.Report, phase int) Row {
	row := Row{name, system, Failed, map[Column]report.Figure{}}
	if r == nil || len(r.Phases) < max(phase, 1) {
		return row
	}
	if phase < 1 {
		phase = len(r.Phases)
	}
	row.addCheck(r)
	row.addPhase(&r.Phases[phase-1])
	return row
}

// OfComparison has a row for each system.
func OfComparison(name string, c *baselines.Comparison, phase int) (rows []Row) {
	for _, e := range c.Entries {
		rows = append(rows, OfRun(name, e.System, e.Report, phase))
	}
	return rows
}

// OfCapacity has the last step that held, and the verdict on another run at its rate.
func OfCapacity(name, system string, c *capacity.Result) Row {
	row := Row{name, system, Unchecked, map[Column]report.Figure{
		Warnings: report.Figure(len(c.Doubts)), Stolen: 100 * c.Saturated.Stolen,
		Saturated: report.Figure(c.Saturated.Rate), OpsPerCoreS: c.Saturated.OpsPerCoreS, OpsPerCoreSWithApp: c.Saturated.OpsPerCoreSWithApp,
	}}
	if c.Check != nil {
		row.addCheck(c.Check)
	}
	return row
}

func (row *Row) addCheck(r *report.Report) {
	row.Verdict = Failed
	if r.OK {
		row.Verdict = OK
	}
	row.Figures[Checked] = report.Figure(r.CheckedOps)
	row.Figures[Warnings] += report.Figure(len(r.Warnings))
	if r.GeneratorLate != "" {
		row.Figures[Warnings]++
	}
	for i := range r.Phases {
		row.Figures[Unanswered] += report.Figure(r.Phases[i].Unanswered)
	}
}

func (row *Row) addPhase(p *report.Phase) {
	f := row.Figures
	f[Answered], f[Throttled] = p.AnsweredPerS, report.Figure(p.Throttled)
	f[CPU], f[CPUWithApp] = p.CPUUsPerOp, p.CPUUsPerOp+p.AppCPUUsPerOp
	f[P50], f[P99], f[Longest] = p.CheckoutP50Ms, p.CheckoutP99Ms, p.CheckoutMaxMs
	f[LateP99], f[Stolen] = p.Lateness.P99, 100*p.StolenShare.Max
	checkouts := map[string]Column{"regional_checkout": RegionalP99, "remote_checkout": RemoteP99, "sale_checkout": SaleP99}
	for name, class := range p.Classes {
		if column, found := checkouts[name]; found {
			f[column] = class.P99Ms
		}
		switch name {
		case "regional_checkout":
			f[RegionalP50] = class.P50Ms
		case "regional_read":
			f[ReadP50] = class.P50Ms
		}
		if strings.HasPrefix(name, "sale_") {
			f[SaleWrites] += class.WritesPerS
		}
	}
}
